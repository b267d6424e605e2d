# What the fixes since 95175ef4 cost

One shard of 45 processes ran on one machine with 32 virtual AMD EPYC cores. The two builds of each table ran alternately, and each cell lists its runs in order.
Commits after a1c74eac are not measured here, and faults only up to 4c970d58.

## Ordinary load

```sh
TMPDIR=/dev/shm benchmarks/processor-time bin/auditlog 45 4000:12 12500:4:12
```

| At 12,500 entries a second | 95175ef4 | a1c74eac |
|---|---|---|
| p50, ms | 94.3, 53.5, 52.6 | 69.4, 59.5, 62.7 |
| p99, ms | 505.9, 182.0, 231.8 | 200.8, 160.8, 320.0 |
| p99.9, ms | 676.4, 242.0, 321.5 | 260.0, 202.0, 454.9 |
| Highest latency, ms | 770.6, 410.1, 389.1 | 319.2, 253.1, 532.0 |
| Longest gap between receipts, ms | 74.0, 59.4, 61.8 | 70.4, 57.8, 66.0 |
| CPU-seconds per 1,000 entries | 1.833, 1.911, 1.915 | 2.040, 2.066, 2.052 |
| Most memory of a node, MiB | 350, 320, 329 | 348, 343, 348 |
| Most bytes that a node sent per entry byte | 1.427, 1.476, 1.466 | 1.460, 1.492, 1.473 |

Every run gave 150,000 receipts, all found in the log, with no election in the measured stage. The processor time was higher in every run, by 7% in the median; the cause was not traced.
The median p50 rose by 9 ms and the memory by 6%. Other tenants of the host disturbed the first run of 95175ef4 most.

An earlier build, with the same command:

| At 12,500 entries a second | 95175ef4 | 4c970d58 |
|---|---|---|
| p50, ms | 63.0, 59.6, 52.6 | 56.0, 54.8, 59.7 |
| p99, ms | 241.5, 255.7, 226.8 | 245.4, 257.4, 230.0 |
| p99.9, ms | 316.9, 351.7, 326.7 | 317.4, 416.8, 322.0 |
| Highest latency, ms | 474.6, 400.9, 404.2 | 382.5, 464.9, 439.6 |
| Longest gap between receipts, ms | 60.0, 56.9, 65.3 | 73.8, 69.1, 87.2 |
| CPU-seconds per 1,000 entries | 2.029, 1.892, 1.910 | 1.985, 1.978, 2.050 |
| Most memory of a node, MiB | 320, 318, 314 | 344, 338, 340 |
| Most bytes that a node sent per entry byte | 1.456, 1.452, 1.462 | 1.469, 1.492, 1.492 |

Every run gave 150,000 receipts, all found in the log, with no election. The medians of the latencies and of the processor time (4% more) are within the range of 95175ef4.
Three figures were worse in every run: by their medians, memory rose by 7%, the bytes sent by 2% and the longest gap by 14 ms. Their causes were not traced.
The warm-up is short, and tmpfs hides the cost of syncs.

An earlier measurement had the same command:

| At 12,500 entries a second | 95175ef4 | f16b500b |
|---|---|---|
| p50, ms | 80.0, 56.1, 60.5 | 71.6, 73.2, 71.0 |
| p99, ms | 370.9, 200.3, 212.1 | 254.0, 243.3, 260.5 |
| CPU-seconds per 1,000 entries | 2.065, 1.988, 1.958 | 2.041, 2.060, 2.077 |

Every run gave 150,000 receipts, all found in the log, with no election. The medians rose by 11 ms, 42 ms and 4%, each within the earlier build's range.

## Faults

```sh
bin/testkit faults testkit/schedules/NAME.txt --directory D --wan
```

The machine ran nothing else. A pause is the longest wait of an honest member in a healthy quorum, and P8 allows 10 s.

| Schedule | Figure | 95175ef4 | 4c970d58 |
|---|---|---|---|
| `stalling-after-term-start` | Result | **Violated P8 three times** | Passed three times |
| | Pause, s | 13.0, 17.2, 13.3 | 5.0, 7.9, 7.7 |
| | Terms | 15, 15, 13 | 3, 3, 7 |
| `slow-bare-quorum` | Result | **Violated P8 twice**, with no receipt within 10 s of the fault; then passed | Passed three times |
| | Pause, s | 10.3, 15.3, 5.6 | 3.3, 2.6, 2.7 |
| | Terms | 2, 2, 2 | 2, 2, 2 |

Other tenants of the host disturbed the second round of 95175ef4 most. Over both schedules and the ordinary load, the virtual cores waited for the host for 25, 231 and 3 s in all with 95175ef4, and for 62, 2 and 13 s with 4c970d58.
Each build ran its own test kit. The number of liars that lead depends on the [lottery](fourteen-stalling-leaders-miss-p8.md#the-lottery), so three runs do not bound the pause.

An earlier measurement, in alternating runs on the same kind of machine, had 3c68c7b7, which precedes the lottery:

| `stalling-after-term-start` | 95175ef4 | 3c68c7b7 |
|---|---|---|
| Pause, s | 16.6, 15.4, 14.8 | 14.8, 13.4, 13.3 |

On a slower, shared machine, 3c68c7b7 paused for 38.9 s in that schedule, and for 16.0 s in `slow-bare-quorum`. These runs were not repeated there with 4c970d58.
