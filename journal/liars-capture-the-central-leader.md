# Liars captured the leadership by appearing central

- **Found by** the simulator runs in [central-leaders.md](central-leaders.md). With `tuning.prefer_central_leader`, fourteen members with forged timestamps got the leadership in 8 of 8 runs.
  A faulty leader could name such a successor with the option off, too.
- **Cause.** A member chooses the timestamps from which its peers compute its round trip, so honest reports named liars as central.
- **Fix.** The option and the `REMOTE` handover are gone from the node, which ignores the setting. Honest nodes report no round trips, and overwrite their row of an earlier release with the maximum.
  A distance is the `(q - 1)`-th smallest report, so `f` liars cannot lower it, no leader is remote, and the ledger rejects the flag.
- **Not chosen:** a ledger version that forbids the flag. It activates up to a day after the upgrade, and both verifiers keep the old rules for stored logs anyway.
- **Test.** `CentralLeaderScenarioTest`, whose first case fails without the fix, and `NodeSettingsTest`.
- **Cost.** A shard that used the option loses up to 20 ms of p50 (148 against 168 ms from the worst site, measured on 45 machines before). The old rows last until the first reports after the upgrade are logged.
