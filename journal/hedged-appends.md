# Hedged appends

## Problem

On 45 machines, a home node's pause of 0.8 s made its member wait 3.1 s. The client left a node only after 2 s without a receipt, and then began a handshake.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Resend every late bundle, within a budget | An overload or a leader failure makes all bundles late, so every client would spend its budget when that hurts most |
| Keep both connections and take the first receipt | Both nodes forward every byte. And the client discards a receipt's run that starts in a bundle that is saved already, so overlapping runs from two nodes could leave entries without a receipt |
| A new, short progress request | Older nodes close the connection on an unknown request |
| **Ask the active and a standby node for their status, and move only if the standby is better** | Chosen. Closing the first connection withdraws its bundles there. Copies that reached the leader still count, and the standby gives their receipts |

The standby has the shortest status round trip of five dials, each a race of three nodes. The busiest member resends about 650 KB in TCP slow start, so distance matters.
Comparing handshakes failed: they took 78 to 166 ms on paths of 20 to 40 ms, and two of five standbys were at a farther site than necessary.

## Results

Seven real nodes on `bin/testkit network` (`wan`), data on tmpfs, on 4 cores of a shared machine with a load average of 30 to 75. Member 0 follows, and sends 2,500 entries/s
from its own namespace, so its path to a standby has delay and loss. The others send 250/s together. Each figure is the slowest append around one fault, in ms; every receipt was checked against the log.

| Fault of the home node | Path | Without hedging | With hedging |
|---|---|---|---|
| Paused for 0.8 s | Library, first version | 982, 1,013, 968, 1,190, 1,062 | 518, 430, 365, 465, 404 |
| Killed | Library, first version | 457, 2,335, 3,769, 3,499, 457 | 429, 427, 439, 493, 393 |

A kill causes no hedge, since the connection resets. The gain there is the standby's: no handshake, and a near node. In three of the kills without it, and one with it,
the client had not returned home since the kill before, so those figures show a member that sends 2.5 MB/s through an arbitrary node over TCP at 2% loss.

`HedgingIT` pauses and kills real nodes under the library and both paths of the gateway, and compares the log with what was sent. It expects no hedge by other members when the leader pauses, and none when every disk is slow.

## Hedges without a failure

The first version expected the delay of the last receipt. On a starved machine nodes stall for hundreds of milliseconds, and it hedged. It now expects the longest delay of the last 0.7 to 1.4 s.
`narrow-links` (16 members, 5,000 entries/s, links saturated for 30 s), at a load average of 50 to 75:

| Client | Hedges while the links were saturated | Hedges before and after, with starved processors | Slowest member after the links healed, s |
|---|---|---|---|
| No hedging | | | 7.4; 16.0 |
| Last receipt's delay | 0 | 13 | 10.7 |
| **Longest recent delay** | 0; 1, in the first second | 7; 2 | 13.9; 13.3 |

Four of these five runs violate P8, one of them without hedging, and one with and one without missed the throughput. The backlog drains as fast as the shared processors allow. So they show the number of hedges, and nothing about the time.
