# Requesting lost votes

## Problem

With 14 of 45 members silent, each node needs all 30 other votes, three times per block. At 2% loss a node gets a complete set with probability 0.55, and the
commit round needs all 31 nodes to have one. Under load the next block repairs this within 25 ms. At light load only the periodic retransmission did, after
150 ms plus the average block time, which the losses themselves had raised.

## Options

- **Parity on votes.** The transport adds it when few peers are connected, but liars stay connected.
- **Retransmit sooner.** Not tried: it multiplies messages exactly when a shard is short of processor time.
- **Ask the missing voters** when a set is at most `1 + q/10` votes short and no checkpoint has come for 100 ms. A slow shard is usually further short, and asks nothing.

## Result

Simulator, 45 members, wide-area network without parity, 5 bundles a second, 14 silent liars, 8 seeds of 60 s:

| | p50, ms | p99, ms | Events, millions |
|---|---|---|---|
| Periodic retransmission only | 649 to 698 | 970 to 1,104 | 2.9 to 3.0 |
| With requests | 420 to 436 | 644 to 797 | 2.9 to 3.0 |

With all 45 voting, p50 stayed at 120 to 146 ms (3 seeds).

A wrong guess: two of six early runs ended in a later term, and I took that for a leader deposed by loss. In the one that I traced, the term had changed at
start-up, before the fault. Counted from the fault, no run had an election, with or without requests.

## Liars that flood

On 45 machines at 12,500/s, 14 liars that equivocated, flooded, withheld and served false data left the p99 at 7 to 12 s. The guess was bandwidth. Run
one at a time, for 12 s each, the lies showed otherwise:

| 14 liars | Receipts a second | p50 | p99 of the median member | Commit round, p50 |
|---|---|---|---|---|
| None | 12,485 | 225 ms | 255 ms | 30 ms |
| Serve false data | 12,507 | 232 ms | 266 ms | 30 ms |
| Withhold | 12,535 | 251 ms | 300 ms | 36 ms |
| Flood | 5,706 | 9,331 ms | 5,870 ms | 353 ms |
| Flood; blocks at least every 40 ms and at most 15% of the window | 8,839 | 1,304 ms | 1,533 ms | 219 ms |
| The same, with parity on votes | 11,587 | 549 ms | 1,431 ms | 73 ms |
| Flood; parity on votes alone | 12,455 | 309 ms | 622 ms | 50 ms |

No node used over two thirds of a core in the plain flood. Its votes for invented blocks take the liars' one place per height, which leaves a bare quorum,
and they made every liar look as if it had voted, so nobody was asked and nothing got parity. The leader then took the delay for a shortage of processor time
and cut fewer blocks, each of which repairs the one before.

Parity on all votes is too costly as a default. In two pairs of honest runs it sent 2.42 and 2.44 bytes per entry byte against 2.21 and 2.09, and the
median member's p99 was 318 and 341 ms against 264 and 314. Counting honest-looking voters was rejected, because liars can vote well just often enough.
`VoteLossMonitor` watches the outcome instead: when over a fifth of the blocks that a node prepared never get their certificate there, its votes get parity for 30 s.
