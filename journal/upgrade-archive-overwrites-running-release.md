# The new archive overwrote the running release

An independent tester (a model) found it on real processes.

- **Symptom:** The runbook unpacks the new archive before the agreed time. It had the directory name of 95175ef4, so a node that restarted
  early spoke the new protocol, and two such nodes of four stopped the shard.
- **Cause:** Both builds had the version 0.3.0-SNAPSHOT.
- **Fix:** The version is 0.4.0-SNAPSHOT.
- **Test:** `DemoIT.versionDiffersFromEveryRelease`.
- **Cost:** Maven users of the client change the version.
