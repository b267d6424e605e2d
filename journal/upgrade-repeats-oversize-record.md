# A retry after the upgrade repeated an oversize record

**Found by.** An independent tester (a model).

**How it showed.** A batch with `id_pointer` and `on_invalid=save` held a record over 256 KiB. Its retry after the upgrade saved that record's parts, and the malformed record after it, a second time.

**Cause.** `BatchParser.addRecord` identifies the first part by the record's id. The earlier release identified it by its predecessor, and that identity is not looked up.

**Fix.** Before it parses or splits such a record, `BatchParser` asks the spool for the earlier identity of its last part. If that is stored, the record is
treated as it was then. The same mistake affected array lines, which the earlier release kept whole, and Boolean ids, which it accepted. The Boolean case has no test of its own.
A second tester found it for malformed JSON bodies too, in 6 of 76 retries: those are now split by lines if every such line is stored.

**Cost.** One disk read per oversize record, array line or Boolean id of a batch with `id_pointer` and `on_invalid=save`.

**Test.** `AppenderIT.recognizesAnOversizeRecordThatAnEarlierReleaseStored`.
