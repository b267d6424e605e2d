# A long configuration chain stops the shard (open)

**Found by** an independent tester (a model). After 44 configurations of 0.77 MiB, a returning node's snapshot request failed every peer's replica, and a
restarted node refused its own `configurations.json`. With 45 members an estimated 750 epochs reach the first limit.

**Cause.** Every snapshot holds the whole chain. It is copied into messages (33 MiB), segment and index records (64 MiB), and one JSON file (128 MiB).

**Not fixed; no fix was tried yet.** The options:

- Encode each configuration as a difference from its predecessor. An epoch then costs about 3 KB instead of 45 KB, but a bound remains.
- Send configurations between nodes one by one, and snapshots without them. The hello already carries each side's epoch. That fixes the messages only.
- Store them once per data directory and archive. That removes the bound, but a segment no longer verifies from genesis alone, so it is a new segment format in three readers.

**Test.** `LongChainTest`, an expected failure.
