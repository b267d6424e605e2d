# A member's copy of its predecessor's sealed entry opened as its own

- **Found by:** a developer (a model), as the rest of [an earlier bug](copied-ciphertext-opens-as-other-member.md).
- **Symptom:** After a replacement, the newcomer appended its predecessor's sealed bytes, and a disclosure showed that content under the newcomer's name.
- **Cause:** The author in seal version 2 was the member number, which a replacement keeps.
- **Fix:** The author also covers the member's TLS authority, and readers compare it with the configuration of the entry's block. Version 2 was unreleased, so it changed in place.
- **Why not the name:** A quorum can rename a member and keep its keys. Its running clients would stay valid, and seal unreadable entries under the old name. A credential is valid under exactly one authority. A descriptor with the predecessor's authority leaves the predecessor's certificates valid and admits no node of the newcomer, so it counts as the same author.
- **Spools:** A banned organization rejoins and delivers what it sealed before, which looks like a copy. A gateway may have no identity, and session keys in its spool would open every entry there. So the spool keeps a one-way derivative of each entry key, and the gateway adds a MAC of the new author under it (version 3). The bytes then depend on the author, so it is stored with the numbering. After a change the gateway waits for the shard to activate the replacement, recovers the receipts of what was saved, and renumbers the rest.
- **Test:** `LookupTest.copyOfAPredecessorsSealedEntryDoesNotOpen`, which was an expected failure, and `CredentialChangeIT.rejoinedMemberDeliversItsSpoolOnceAndItOpens`.
- **Cost:** 6 more bytes per entry, 59 per spooled entry, and 38 per transferred one. Two more HMACs for each entry of a gateway, and a SHA-256 of the certificate for each opened entry. A disclosure without headers has no epoch and names no member, so it verifies for any occupant of the number.
