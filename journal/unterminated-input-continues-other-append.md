# An unterminated input is refused after an interrupted append (open)

**Found by** an independent tester (a model). With receipts on a pipe, an input that first differs in a last line without a newline exits with 2.

**Cause.** That line is not compared, since it may be the start of a submitted one whose producer died.

**Fix.** None yet. The journal holds only digests, so it cannot tell a fragment from another line, and treating the input as new would store a fragment and repeat the lines before it.

**Test.** `PipeStateTest.inputThatDiffersInAnUnterminatedLineIsNew`, an expected failure.
