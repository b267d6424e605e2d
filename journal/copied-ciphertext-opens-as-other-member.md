# A copy of a sealed entry opened as the copier's

- **Found by:** an independent tester (a model).
- **Symptom:** An auditor's disclosure of member 3's entry showed member 0's text and patient.
- **Cause:** Nothing in a sealed entry named its member.
- **Fix:** Seal version 2 ends the content with its author, which readers and `verify content` compare with the leaf. At first that was the cluster and the member number; [a successor](successor-copy-opens-as-its-own.md) needed more.
- **Test:** `LookupTest.copyOfAnotherMembersSealedEntryDoesNotOpen`; `copyOfAnEntryOfSealVersion1DoesNotOpen` is expected to fail.
- **Cost:** 16 bytes per entry. Earlier releases show version 2 entries as `invalid`, so readers are upgraded first.

## Version 1 has no fix

Stored version 1 entries name no author, and must still open. Take members A and B, an auditor that both name, and two histories:

1. A seals a record to the bytes `c` and appends them. B reads `c` in the log and appends it.
2. B seals the same record to `c` and submits it. A's node receives that bundle before it is ordered, and A appends `c` first.

Sealing uses only public keys and randomness, since HPKE's base mode does not authenticate its sender, so `c` has the same distribution in both. The tags are outside `c`:
a copier that guesses the routing key, such as a known patient, attaches its own true tag. The logs, the configurations and all of the auditor's keys are then equal.
B's entry must be refused in the first history and must open in the second, so no reader can be right in both.

| Rule considered | Why it fails |
|---|---|
| Refuse version 1 (built) | No entry of an earlier release opens; two other cases of `LookupTest` failed |
| Only the first member that used a session's header owns it | History 2: a liar makes an honest member's entries unreadable. A disclosure could not prove it either |
| Refuse version 1 after some ledger version or date | Spools and resumed appends of an earlier release deliver version 1 at any later time, and earlier copies stay |
| Require the appender's own tag | The copier chooses the tag, and an escrow identity must open entries without any tag secret |
