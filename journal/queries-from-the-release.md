# Queries from the release archive, and the gateway's memory

## Problem

`benchmarks/queries` ran from a checkout, on events of one shape. It timed 20 searches for one key, checked only their totals, and discarded the export. The gateway's RSS was 1.8 GiB there, and grew by 1 MiB a minute in [the soak test](soak.md).

## Checked answers

A tenth of the events are now ATNA, 5% of the rest name three patients and one in 10,000 names 201, and sizes have a Pareto tail. Each search must return exactly its 100 events. The export must have one copy or reference
for each patient of each event. Both verifiers must print the page's events from its proof, and a later period must continue the earlier one's checkpoint. No answer was wrong.

| A million events, six shared cores | First run, adca2e15, load average 89 to 127 | Second, e14df8b9, about 70 to 100 |
|---|---|---|
| Search by patient: median, p99, worst | 0.28, 0.51, 0.71 s | 0.20, 0.30, 0.31 s |
| By agent | 0.28, 1.41, 10.7 s | 0.17, 0.23, 0.26 s |
| The first search by agent | 85 s, with no index | 0.3 s, with one that had followed the appends |
| `export` | 18.9 s | 12.7 s |
| `audit`, entries a second | 218,000 | 415,000 |
| The gateway's peak RSS | 2.1 GiB | 2.1 GiB |

In the first run I sent six searches of my own and ran a profiler during the searches by agent, which may explain its worst. An earlier attempt at 10,000 events, at a load average of 170 to 250, had not finished its 400 searches after about eight minutes.

## Is it a leak?

For 25 minutes, three threads each appended 100 events and then searched for 20 of them, alternately by agent and by patient. That made 21 times the searches and 106 times the events of the soak's hour.
ZGC's heap is shared memory, so `/proc/PID/status` separates it from native memory. `jcmd GC.class_histogram` gave the live heap.

| Searches | 513 | 4,150 | 9,004 | 12,070 | 14,846 |
|---|---|---|---|---|---|
| Live heap, MiB | 41 | 131 | 248 | 250 | 242 |
| Resident heap | 1,065 | 1,116 | 1,116 | 1,130 | 1,145 |
| Native | 324 | 439 | 499 | 515 | 541 |
| Descriptors | 174 | 184 | 193 | 194 | 195 |

The heap does not leak. Its growth is the results that `Searches` keeps for later pages, and stops at their limit of 256 MiB. Most of the RSS is heap that ZGC is [configured to keep](gateway.md).

**Native memory had not stopped growing,** though it slowed from 330 to 75 bytes an event. RocksDB's memtables, block caches and open tables are each bounded, and their limits add up to more than was reached.
I did not attribute the growth to them, so a slow native leak is not excluded. Nothing was changed.
