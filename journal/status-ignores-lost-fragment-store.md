# `status` tolerated a failure although fragment stores were gone

An independent tester (a model) found it on real processes.

- **Symptom:** With the stores of two of four members gone for good, `status` tolerated one more failure. The disk replacement that this
  allowed destroyed all coded entries.
- **Cause:** An outage rightly makes no suspect, and only suspects counted as missing. After an emptied store, a node also looked healthy
  between the finds of its scrubber.
- **Fix:** From a failed request until the next successful read, a node reports all its coded heights as missing. Before its last repair
  ends, it lists its files and makes a suspect of each absent one.
- **Test:** `FragmentStoreTest.aNodeLacksItsHistoryWhileItsStoreIsGoneAndUntilItHasRefilledAnEmptyOne`.
- **Cost:** A short outage lowers `tolerated_failures` for some seconds. Each repair ends with one listing for each 4,096 ranges.
