# A default or advised scope hid part of a complete answer

**Found by.** An independent tester (a model).

## Accesses under a member's earlier name

**How it showed.** A ban is lifted by replacing the member under a new name. Its accounting then showed 1 of a patient's 4 accesses as complete.

**Cause.** A gateway's searches covered only the newest name of its member.

**Fix.** They also cover the earlier names of the same member number, as far as the gateway's identities open those entries
(`LookupQuery.withOwnMember`). The configurations do not say whether a replacement is the same organization, but a seal does. Searching the
whole number was rejected: a newcomer's answers would be incomplete for good, and a reinstated member's patients ambiguous between its names.

**Test.** `LookupTest.theOwnMemberIncludesWhatItsIdentitiesOpenUnderAnEarlierName`.

**Cost.** An unsealed match under an earlier name is `ambiguous`, and needs a search with `member`. A newcomer's verdict names its
predecessor's gap entries for the periods that they cover.

## A gap entry after the save period

**How it showed.** With `--until` and `--saved-until`, a lookup was complete although the gateway had been down across the end of the period.

**Cause.** A gap entry is saved when its outage is over, and the save period applied to it too.

**Fix.** Such a lookup also searches the later entries of the shard of `auditlog:gap`, for gap entries only.

**Test.** `LookupMatchingTest.namesAGapOfThePeriodThatWasSavedAfterTheSavePeriod`.

**Cost.** A member's client reads them through the index. An auditor or an archive scans the rest of that shard.
