# A running gateway refused every disclosure after a configuration change

**Found by** an independent tester (a model). After any change, each append with `disclose=true`, and so each Python append, got 503 although it was saved.

**Cause.** The spools and the readers have separate clients. The first learned the epoch with its receipts. The second was given the receipt's checkpoint, and verified it against its own old chain.

**Fix.** `DisclosureWriter` fetches the shard's checkpoint, and with it the epochs, if a receipt's epoch is unknown. That costs one query per epoch. The gateway's other reads with a checkpoint use one that the same client has fetched.

**Test.** `DisclosedAppendIT` now changes the configuration after its gateway has started.
