# A follower under overload: not reproduced

- **Lead:** An independent tester's (a model's) history check reported that a following reader had stopped in an overloaded run. That check fails if a follower is more than 20 s behind when the load ends.
- **Tried:** Four nodes, two `read --follow` and unthrottled piped appends, all on three shared cores.

  | Load | Entries saved | Followers |
  |---|---|---|
  | 8 appends of 1 KB lines | 933,500 | Each printed all of them, and had caught up at the first sample after the last append ended |
  | 16 appends of 200 KB lines, beside two other clusters | 3,062 | Each printed all of them, and had caught up 5 s later |

  From its first entry on, each follower advanced in every sample of 5 s, and none exited.
- **Likely cause of the report:** While blocks take 400 ms or more, a node [paces each reader](../docs/client.md) to about 500 KB/s. A follower of a faster log then falls behind without stopping. The original run was not examined, so this is not confirmed.
- **Change:** None.
