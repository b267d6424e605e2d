# Replacements in turn could remove the last holder of the history

**Found by** an independent tester (a model), from the source.

**Symptom.** A newcomer votes as soon as it has a snapshot, long before it has fetched the history. `configuration submit` counted it as an intact disk,
so each holder could be replaced in turn during one slow backfill.

**Fix.** `submit` also waits until `f + 1` of the remaining voters lack no history that a node may hold. One of them is honest.
A quorum of holders was rejected: a dead member "may hold" anything, so one other node's gap would block the dead member's replacement.

**Test.** `ReplacementsTest`.

**Cost.** With four members, a third replacement waits for the first one's backfill. `status --json` has the new field `fetching_history`.
