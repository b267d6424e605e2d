# `id_pointer` took a Boolean for an id

**Found by.** An independent tester (a model).

**How it showed.** Two equal records with `"id": false` became one entry.

**Cause.** `JsonNode.asString` converts a Boolean.

**Fix.** An id must be a number or a string that is not empty.

**Test.** `BatchParserTest.refusesABooleanId`.

**Cost.** Such a record is now invalid.
