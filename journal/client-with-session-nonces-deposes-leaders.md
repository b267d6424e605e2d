# One client's session nonces deposed healthy leaders

- **Found by** an independent tester (a model). With a new session nonce in each of 100 bundles a second per node, 17 leaders were deposed in 40 s.
- **Cause:** a nonce ends a run, and a block takes one run per producer. Home nodes counted the wait behind earlier runs against the leader.
- **Fix:** `Forwarder` times a bundle from when it was last behind a gap or an earlier run.
- **Test:** `HostileBundleTest.backlogOfSessionNoncesCausesNoElection`. In one run of the tester's script, no leader was deposed.
- **Cost:** a leader may delay each run of such a producer by a turnaround before it is escalated.
