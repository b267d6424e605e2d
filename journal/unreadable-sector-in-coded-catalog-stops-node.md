# A bad sector in the catalog stopped a node for good

An independent tester (a model) found it on real processes.

- **Symptom:** With one unreadable page in `coded/catalog`, every start failed. One in `coded/pending` stopped the coding of the shard.
- **Cause:** Both readers treated only a wrong checksum and an absent file as damage.
- **Fix:** A failed read of an open file is damage too, so the rows are fetched again and the pending file is coded again.
- **Test:** `CustodyCatalogTest.unreadableRowsAndAnUnreadablePendingFileAreDamage`.
- **Cost:** None.
