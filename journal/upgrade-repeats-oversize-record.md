# A retry after the upgrade repeated an oversize record

**Found by.** An independent tester (a model).

**How it showed.** A batch with `id_pointer` and `on_invalid=save` held a record over 256 KiB. Its retry after the upgrade saved that record's parts, and the malformed record after it, a second time.

**Cause.** `BatchParser.addRecord` identifies the first part by the record's id. The earlier release identified it by its predecessor, and that identity is not looked up.

**Fix.** None yet. The upgrade steps let such retries finish first.

**Test.** `AppenderIT.recognizesAnOversizeRecordThatAnEarlierReleaseStored`.
