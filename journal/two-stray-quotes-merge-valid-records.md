# Two unescaped quotes merged the valid records between them

**Found by.** An independent tester (a model).

**How it showed.** Of 100 JSON lines, sent as `application/json` with `on_invalid=save`, two had an unescaped quote. The response had 20 receipts. The 79 valid records between the two became part of one entry under the caller's name, and no lookup of their keys found them. The verdict was qualified.

**Cause.** `MalformedJsonSplitter.skipValue` lets a string span lines, so the second quote balances the first. The earlier parser split such a body by lines.

**Fix.** A newline inside a string ends the split by brackets, so the rest is split by lines.

**Test.** `BatchParserTest.keepsTheLinesBetweenTwoUnescapedQuotesSeparate`.
