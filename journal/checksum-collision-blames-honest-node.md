# A lookup blamed an honest node for a checksum collision

- **Found by:** an independent tester (a model).
- **Symptom:** Two plaintext keys shared a CRC32C, and three of four nodes had pruned. Each lookup warned that the fourth had sent a false answer. The matches were right.
- **Cause:** A pruned node compares only the key's checksum, so it also reports the other key's entries. `IndexCheck` took any extra index from f+1 nodes for an omission.
- **Fix:** The client reads the disputed entries from the node that left them out. Only a verified match is an omission. Otherwise it repeats the check without those indexes.
- **Not chosen:** A failover without a warning would also hide real omissions. Reading the whole range fails on a pruned log.
- **Test:** `LookupTest.checksumCollisionOnPrunedNodesCausesAFailoverOnlyWithAnOmission`.
- **Cost:** Only after f+1 nodes disagree: the reads of the disputed entries, and another round of the check. A node that omits a match and refuses that read causes a failover without a warning.
