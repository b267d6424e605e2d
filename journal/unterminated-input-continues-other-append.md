# An unterminated input was refused after an interrupted append

- **Found by:** an independent tester (a model).
- **Symptom:** With receipts on a pipe, an input that first differed in a last line without a newline exited with 2.
- **Cause:** That line was not compared, since it may be the start of a submitted one whose producer died, and a digest cannot tell.
- **Fix:** `InputSample` keeps the first 64 KiB of submitted entries, sealed as they were sent. A line that is no prefix of the submitted one makes the input new. Beyond the sample, the input is still refused.
- **Not chosen:** Comparing the line as a whole would repeat every line before a fragment. Digests of all prefixes would reveal the text byte by byte.
- **Follow-up:** A second tester found that a pause between the CR and LF of an empty line then made a resumed input new, and stored it twice. A lone CR now counts as no difference.
- **Test:** `PipeStateTest.inputThatDiffersInAnUnterminatedLineIsNew`, and the same in `ClientCommandsIT`.
- **Cost:** One more file while such an append is unfinished.
