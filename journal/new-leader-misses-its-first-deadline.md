# A healthy new leader misses its first deadline

- **Found by:** A campaign of 100,000 simulator seeds, in which two replaced a healthy leader.

| Seed | Trace | Fix |
|---|---|---|
| 910066314 | After a handover, the candidate lacked four committed blocks, which its peers had just pruned. It asked three of them for chunks, 446 ms apart, before it fetched a snapshot. Its first block came after 1.2 s | While no leader is elected, a committed block is fetched at once, without chunk repair. The first checkpoint now comes after 0.3 s |
| 910094334 | Eleven failed terms had cut the slack to 120 ms. The block times of the outage made the twelfth leader cut blocks 130 to 150 ms apart, so reports missed their inclusion timeout of 290 ms | In a term's first 2 s, blocks with work are at most a quarter of its age apart, or 50 ms, as idle blocks already were |

- **Tests:** `NewLeaderScenarioTest`. Without the fixes, its handover takes 630 instead of 330 ms, and its second block 84 ms instead of under 70.
  Both seeds failed without the fixes and passed with them. The third round of votes has since changed their schedules, so they now pass either way. Seed 900056006 of an earlier build already passed, and was not traced.
- **Cost:** A node that is behind during an election may fetch a whole payload of which it has some chunks.
