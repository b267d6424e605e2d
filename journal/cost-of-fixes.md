# What the fixes since 95175ef4 cost the main job

One shard of 45 processes ran on one machine with 32 AMD EPYC cores, on tmpfs, in alternating runs:

```sh
TMPDIR=/dev/shm benchmarks/processor-time bin/auditlog 45 4000:12 12500:4:12
```

| At 12,500 entries a second | 95175ef4 | f16b500b |
|---|---|---|
| p50, ms | 80.0, 56.1, 60.5 | 71.6, 73.2, 71.0 |
| p99, ms | 370.9, 200.3, 212.1 | 254.0, 243.3, 260.5 |
| CPU-seconds per 1,000 entries | 2.065, 1.988, 1.958 | 2.041, 2.060, 2.077 |

Every run gave 150,000 receipts, all found in the log, with no election. The medians rose by 11 ms, 42 ms and 4%, each within the earlier build's range.
The warm-up is short, and tmpfs hides the cost of syncs.
