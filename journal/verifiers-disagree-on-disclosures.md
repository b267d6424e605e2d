# The three verifiers accepted different disclosures

Independent testers (models) found it on real processes.

- **Symptom:** Python's `verify_disclosure` accepted a document whose `entry` or `key` was replaced, and returned it as `Disclosure.json`. All three verifiers accepted a changed top-level `shard`, `index` or `leaf` in an accounting's proof. `verify content` refused a valid proof of over 128 MiB. A receipts file with a line of spaces, CR line ends or a JSON array was reported as a failed verification.
- **Cause:** Each verifier had its own tests, and read only the fields that it needed. Python had no decoder for headers. Java read the whole proof with the limit for small documents.
- **Fix:** Every documented field is verified in all three, and they split a file into lines by one rule. Java and Go read the file as a stream, and Java compares its receipts for forks, as Go did. Python's `verify_file` refuses a receipt in a range that a disaster recovery could not rebuild, as the other two do. A JSON array is bad input, with a message that gives the conversion.
- **Test:** `vectors/edits.json`, run by `EditedVectorsTest`, Go's `TestEditedVectors` and Python's `test_edited_vectors_get_their_verdicts`. Of its 66 cases, release 4850d3b2 gives a wrong verdict on 16 in Java; the earlier Go verifier failed 15, and the earlier Python package 32. `test_a_receipt_in_a_lost_range_does_not_verify` covers the lost ranges.
- **Cost:** Python checks a second set of signatures if a disclosure has headers; those of an append have none. It no longer takes configurations from a plain receipt's note, which the other two never did. Java and Go keep the entries' bytes until the last line is verified, because a failure must print nothing.
