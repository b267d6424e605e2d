# `audit` could accuse honest members

The project's own documents listed it; an independent reviewer (a model) collected it as a bug.

- **Symptom:** `double_signers` listed every member that signed both of two conflicting checkpoints.
- **Cause:** More than `f` liars can make an honest member sign both, even in one term, so filtering by term does not help.
- **Fix:** `double_signers` holds only leaders with two conflicting signed headers. The former list is `common_signers`, and the text says that it proves no lie.
- **Test:** `AuditTest.twoCopiesThatForkNameTheMembersThatSignedBoth`.
- **Cost:** A conflict with a receipt or anchor, which has no header, accuses nobody.
