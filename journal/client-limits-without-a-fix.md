# Client cases that stay open

These come from the project's own records. The arguments are on paper; no alternative was built.

| Case | Why it stays | Test |
|---|---|---|
| Two copies of one process or unfinished spool append identical plaintext, and get one entry | The second copy has the same state, and sends the same bytes, as a replay after a crash, which must store nothing. No node or client can treat the two differently | `AppendTest.identicalEntriesOfTwoCopiesOfASpoolStayTwo`, expected to fail |
| The same for two machines on one stream, until an upgraded shard reaches ledger version 3 | Earlier versions have no room for a nonce, and [the other options](client-exactly-once.md#two-machines-with-one-credential) are unsafe or add entries. Refusing plaintext until then would stop every such producer for up to a day | The same test: without a nonce, both have one state |
| After an interrupted `append`, a new input that repeats a submitted line is refused | An edited input and a new one with an equal line are the same bytes. Accepting them stores the first's lines twice, for good; refusing them loses nothing, and names the way to continue | `ClientCommandsIT.changedCommandCannotContinueAnInterruptedAppend` holds the refusal |
| A default `lookup` omits what the index omits | The index is not under the Merkle tree, and a second node's index would show that member the key or tag. The verdict never claims completeness; `--complete` does not use the index | `LookupTest.indexCannotOmitAMatch`, expected to fail |
| A read that presents a receipt covers only that receipt | It must answer without a quorum, and then no node can know of later receipts | `ClientCommandsIT.withoutAQuorumOnlyAPresentedReceiptIsServed` holds that promise |
