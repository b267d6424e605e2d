# An entry that f+1 nodes confirm leaves the spool without its receipt

**Problem.** If an entry expired before the gateway had stored its receipt, the spool could [wait for every node](spool-repeats-entry-while-index-holder-is-down.md), which
[one liar](gateway-stalls-after-history-is-dropped.md) or one dead node prolonged without limit. Or it could save the entry again, as it did under an ended credential.

| Option | Result |
|---|---|
| Wait for the missing node under an ended credential too | No duplicate, but one more way for a single node to stop a member's gateway |
| Demand a proof from the node that claims the index | Ends the stall of a node that lies, but not of one that is silent |
| Separate "saved" from "has a receipt" | Chosen |

The wrong assumption was that the spool needs the receipt in order to continue. The producer's state, on which f+1 nodes agree, ends with the hash of its last leaf, and leaves form a chain.
If the leaves that the spool rebuilds lead to that hash, the log holds exactly those entries. They leave the queue, and `MissingReceipts` keeps their leaves and asks for the receipts in the background, and
whenever a caller retries. One routine, `SavedEntryRecovery`, now serves an ended credential and a stall, and `isEntryIndexed` is gone with its unit test.

**Cost.** An HTTP retry of such entries gets 410 while no node gives the receipt. RELP acknowledges them on the word of f+1 nodes. If the log has left the spool's chain at a pruned entry, as after a restore, nothing shows
which entries are saved, and they are saved again with `possible_duplicate`.

**Test.** `CredentialChangeIT.repeatsNoExpiredEntryAndContinuesWhileTheOnlyNodeWithItsIndexIsDown`, under both credentials. It replaces a test that expected the duplicates. No test has a node that lies about its index: the decision
to continue no longer uses any single node's answer.
