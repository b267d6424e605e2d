# An interrupted `append` of 0.2.0 could not continue after a change of recipients

- **Found by:** an independent tester (a model).
- **Symptom:** With saved lines that lacked receipts, every unchanged rerun exited with 2 and said that the input may differ.
- **Cause:** That release kept no journal, so the rerun sealed every line without a receipt for the new recipients, which conflicted with the saved ones.
- **Fix:** It asks where the producer's sequence ends, and reseals only from there, keeping the earlier sessions as for [journaled lines](journaled-lines-keep-old-recipients.md).
- **Test:** `ClientCommandsIT.appendWithoutAJournalContinuesAfterARotation`.
- **Cost:** One query in such a rerun.
