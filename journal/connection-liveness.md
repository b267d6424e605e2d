# Replacing silent connections, and what waits in their queues

## Problem

After a partition, TCP's retransmission backoff can keep a connection silent for many seconds more. But at 2% loss, or with
hundreds of JVMs on one machine, healthy connections also go quiet, and a reset loses what is queued.

## Options

| Option | Verdict |
|---|---|
| `TCP_USER_TIMEOUT` and keepalive | Not built. It costs no idle CPU, but it breaks the connection before another exists, and NIO lacks it. Used only during the handshake, where it tells a lost network (no ACK) from a slow peer (ACK, no reply) |
| Close after a silence timeout | Not built: every false alarm loses messages |
| Dial a replacement and keep the old connection until it is established | Chosen. A false alarm costs a handshake, and the attempt is abandoned if the old connection speaks first |

Backoff is per direction, so the dialer may hear a peer that cannot hear it. Heartbeats therefore carry "I receive nothing".
Silence is counted in timer ticks and not in time, so a paused process does not wake up and replace all its connections.

Time from the end of a total partition (nftables, 4 nodes, loopback, load average over 100) to the next checkpoint, which
includes consensus's own recovery and the polling of metrics:

| Partition | 1.5 s | 3 s | 5.5 s | 5.5 s | 9 s |
|---|---|---|---|---|---|
| TCP only | 0.48 s | 0.82 s | 1.68 s | 1.16 s | 1.85 s |
| With datagrams | 0.41 s | 0.45 s | 1.85 s | 0.65 s | 0.68 s |

## Wrong guesses

- **Queues bounded in bytes are enough.** With 7 members at 1,500 entries/s on the `wan` profile, TCP only and an overloaded
  machine, 44% of the appends failed, and one node received 272 MB for about 50 MB of log. The likely cause: a peer's share
  of the queue budget was 32 MiB, many seconds of a lossy link, and pulls are repeated after 250 ms. Queued chunks now expire
  after 1 s and bulk replies after 2 s, and bulk gets half of the connection instead of blocking it. The same run then lost no
  append and the node received 142 MB, but p50 was still 9.4 s. The second run was shorter and the machine's load was not
  controlled, so this is weak evidence.
- **A polite TLS close is free.** On a stalled connection `close_notify` waited for its timeout and logged a warning. Frames
  already delimit the stream, so established connections close without it.
- **Every refusal is permanent.** A connection limit and a starting node were reported like a wrong certificate. They are now
  different frame types.
