# One ATNA message made every search fail

**Found by.** An independent tester (a model).

**How it showed.** After a message with a `RoleIDCode` inside a participant object, each search by agent or date was a 503, for good.

**Cause.** `AtnaConverter` kept one variable for the current agent or entity, whose `role` is an array in one and an object in the other.
`EventTree.parse` caught only two exception types.

**Fix.** Agents and entities have separate variables. Since an entry cannot be removed, any failure of the extractor or the conversion makes
that entry unreadable, which is an omission.

**Test.** `EventSearchTest.aMisplacedAtnaElementFailsNoSearch`.

**Cost.** None.
