# True headers of two epochs made a disclosure fail

- **Found by:** an independent tester (a model), from the source.
- **Symptom:** A node that certified an old entry's headers in a later epoch made `Disclosure.format` fail, with no failover. It was shown against mock nodes only.
- **Cause:** `PageVerifier` accepted such headers, and `Disclosure` does not.
- **Fix:** `PageVerifier` refuses them too, so the reader asks another node.
- **Test:** `RetiredKeyTest.headersOfTwoEpochsCostOnlyAFailover`.
- **Cost:** None.
