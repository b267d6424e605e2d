# `check` could blame a correct clock after an outage

- **Found by:** an independent tester (a model), in the source. One try on real processes, on an overloaded machine, missed the few seconds in which it shows.
- **Symptom:** A shard is available again before its log time has passed the outage, and `check` then reports that the clock is ahead.
- **Cause:** Log time is a lower bound that trails by two scoring windows, however long those took.
- **Fix:** A clock counts as ahead only if it still is after three advances of the log time. If those do not come within 60 s, the result is a warning.
- **Test:** `CheckCommandTest`.
- **Cost:** `check` takes about 6 s longer on a machine whose clock is ahead.
