# Catch-up that was slower than the load

## Problem

On [540 nodes](where-the-time-goes.md), 29 nodes fell up to two minutes behind, beside idle cores. They fetched 4 to 10 blocks a second of the 35 that arrived.
[An earlier entry](catch-up-pacing.md) had seen such rates, and found no cause.

## Trace

Ten real nodes ran on the `wan` profile at 12,500 entries a second with a block every 25 ms. One was paused for 4 s, and logged each reply. Its lag went on growing for 6 s.

1. **The window took a slow connection for a full link.** A block took 300 to 1,100 ms on a TCP connection that had been idle, against 50 to 150 ms later. Each late reply shrank the window, down to one block,
   and one block at a time keeps every connection idle.
2. **A small request's timeout reset the window.** After a pause the node works through its sockets first, so its header requests timed out, and undid the window that the pause had raised.
3. **The first requests were lost.** Peers dial a replacement after 2 s of silence. It completes a few round trips after the pause, and the replies already written to the old connection vanish. That cost a timeout of 750 to 900 ms.

The simulator shows none of this: its connections are always warm and never replaced. It caught up from the same pause in 1.1 to 3.1 s.

## Options

| Option | Result |
|---|---|
| Shrink only if all concurrent replies are late | Not built. With one or two blocks in flight there are no concurrent replies |
| Double the window while heartbeats show no inbound queue, up to two requests per peer | In the model, the link stayed 32% idle after all peers became slower: a stale baseline shrank what the new rule had grown |
| A reply that met no queue is the new baseline, with the usual growth | One model case exceeded its queue limit |
| **Both** | Every model case passes, and so does a new one with the measured reply times |

Heartbeats only permit growth. Reply times still shrink the window, because a shallow queue hides a backlog from heartbeats.
Only a large request's timeout now resets the window, and a reconnection repeats the peer's open requests at once.

## Result

Seconds until the lag was at most one block, sampled every 0.5 s. Two alternating runs had two pauses each, on a shared machine at a raised priority.

| Before | After |
|---|---|
| 2.5, 4.0, 2.5, 4.0 | 2.5, 2.0, 2.0, 2.0 |

Without the priority, at load averages of 30 to 150 and not alternating, the old code took 4.5, 6.0 and over 8.5 s, and builds without the rule on reconnections 2.0 to 6.5 s.
In the simulator, seed 1 of a 0.8 s pause at 350 Mbit/s went from 1,100 to 870 ms at worst. Together with the other changes of that time, all 16 seeds take at most 900 ms.

It costs duplicates on a narrow link, whose paced TCP senders show no queue at first. Bytes received per needed byte at 25 Mbit/s, over six seeds:

| | Round trip of 1 ms | 70 ms | 300 ms |
|---|---|---|---|
| Without the growth | 1.03 to 1.07 | 1.03 to 1.12 | 1.07 to 1.12 |
| With it | 1.14 to 1.25 | 1.07 to 1.13 | 1.08 to 1.11 |
| Growth only if no queue showed during the whole reply | 1.08 to 1.23 | 1.05 to 1.08 | 1.08 to 1.13 |
| **No hedge of a large reply while a queue shows** | 1.06 to 1.21 | 1.01 to 1.05 | 1.05 to 1.08 |
| That, and growth only for replies within 32 round trips | 1.04 to 1.27 | 1.01 to 1.04 | 1.05 to 1.09 |

The first 1.5 s still show no progress: the log moves by whole ranges, and the first blocks travel on cold connections. Coded datagrams would avoid that.
Whether the 29 nodes would now keep up has not been run on many machines.
