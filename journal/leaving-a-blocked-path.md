# Names that move, and datagram paths that a firewall blocks

## Blocked datagrams

A firewall that began to drop a leader's UDP deposed it, although TCP worked. The path closed after 1 to 1.25 s without feedback, and followers suspect a leader after about 0.6 s.

| Option | Verdict |
|---|---|
| Close the path sooner | Not built. Feedback may wait 750 ms for other traffic, and a closed path needs a probe to reopen, so each pause of a peer would cost more |
| Ask over TCP what has arrived | Not built. It tells a block from a pause exactly, but needs a new message |
| Send on both paths while in doubt | Not built. A repeated heartbeat would falsify the measured delay |
| **Use TCP from a round trip and 250 ms without feedback until the next feedback** | A wrong guess costs a few messages on TCP |

The time counts only while the sender has messages, and a pause between them counts as at most 100 ms. Otherwise the first block after an idle period would find the last vote unacknowledged.
The first version allowed 200 ms and diverted a one-way stream of ten messages a second, whose receiver had nothing to carry its feedback. A receiver now answers the first batch that arrives 100 ms after an unreported one.
Only probes measure the round trip, since only they are answered at once.

With four members in network namespaces, three blocks of the leader's UDP in one run then changed no term.

## Names

The JVM keeps an address for 30 s and a failure for 10 s, and a lookup whose name server is cut off takes 10 s. A node kept no earlier address, and looked up the address for datagrams once per connection.

The programs now shorten both caches to 1 s, and `HostResolver` serves the last known addresses when a lookup fails or takes 250 ms. The library leaves its host's cache alone.
A resolver of its own, such as Netty's, would have honoured each record's lifetime, but not the system's name service switch.

| One run each | Before | After |
|---|---|---|
| A partition heals, with its name servers | 11 s | 0.6 s |
| A gateway's first receipt after all nodes have moved | 14 to 19 s | 0.3 s |
| Datagrams to a node that has moved | Never, until the next connection | Resume |

A session changes its address and keeps its counters, because a second session under the same keys would repeat nonces.
