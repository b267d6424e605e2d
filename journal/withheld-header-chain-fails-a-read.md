# A withheld or long header chain failed a read

- **Found by:** the project's own review (a model).
- **Symptom:** One honest node held an entry that only retired keys certify. A faulty node that served the page and then ignored or refused `GetHeaders` made the read time out. A chain that took longer than the timeout started again at every read.
- **Cause:** After a failed chain the client waited its whole timeout for f+1 confirmations, which too few holders cannot give. The links read so far were local to one attempt.
- **Fix:** It waits 8 s more after a refusal, and not at all after an unanswered call, and then asks another node. Confirmations that arrive during a call end it. `HeaderChain` keeps each node's unfinished proof.
- **Test:** `RetiredKeyTest.nodeThatWithholdsItsChainCostsOnlyAFailover`, `HeaderChainTest`.
- **Cost:** One hash per answer of an unfinished proof, until the next proof with that node. A command still starts from nothing, so a long chain needs a longer `--timeout` or an archive.
