# A copy of a sealed entry opened as the copier's

- **Found by:** an independent tester (a model).
- **Symptom:** An auditor's disclosure of member 3's entry showed member 0's text and patient.
- **Cause:** Nothing in a sealed entry named its member.
- **Fix:** Seal version 2 ends the content with the cluster and member number, which readers and `verify content` compare with the leaf. Two cases stay open. Stored version 1 entries name no author and must still open. And a successor has its predecessor's number: binding the name too would make a spool unreadable once its organization rejoins under a new name.
- **Tried later:** Refusing version 1 entries stops the copy, but no entry of an earlier release then opens; two other cases of `LookupTest` failed. Such an entry holds nothing by which a reader could tell its sealer from a copier.
- **Why version 1 has no fix:** HPKE's base mode does not authenticate its sender, so the sealed bytes have the same distribution whichever member produces them. The tag is outside them, and a copier can choose it.
- **Not built for successors:** Binding the name, and having a rejoined gateway add a MAC of its new name under a key derived from the session key, would separate the two cases. It needs a third seal version and that key in the spool, where it would open every spooled entry of a gateway that has no identity. Stored version 2 entries would stay copyable. It has not been tried.
- **Test:** `LookupTest.copyOfAnotherMembersSealedEntryDoesNotOpen`; `copyOfAnEntryOfSealVersion1DoesNotOpen` and `copyOfAPredecessorsSealedEntryDoesNotOpen` are expected to fail.
- **Cost:** 10 bytes per entry. Earlier releases show version 2 entries as `invalid`, so readers are upgraded first.
