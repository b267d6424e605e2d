# A plaintext file record with the prefix of a sealed entry was unreadable

- **Found by:** A model that searched for the same mistake as in the HTTP endpoints.
- **Symptom:** With `plaintext = true`, such a record was stored unchanged, and readers take it for an invalid seal.
- **Cause:** Only the HTTP endpoints checked for the prefix.
- **Fix:** Its first byte becomes a separate entry, as in an HTTP batch, and the gateway counts a problem.
- **Test:** `FileRecordsIT.keepsAPlaintextRecordWithTheSealedPrefixReadable`.
- **Cost:** Such a record, which is not UTF-8, is two entries.

RELP had the same mistake. All sources now share `SourceContext.sealRecord`, and `GatewaySourcesIT.savesAnOversizeRelpMessageOnceAndKeepsTheSealedPrefixReadable` tests it.
