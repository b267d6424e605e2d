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
