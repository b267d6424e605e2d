# The baseline

The tag `baseline` is commit `bb2c0bb556a289ac812a5443bc11df3de1d786ef`. Later versions are measured against it.

| Check | Result |
|---|---|
| `benchmarks/loopback 45 12500 0 60`, cold start, 32 AMD EPYC threads, one run | 750,000 of 750,000 receipts; 12,170 a second; p50 782 ms, p99 8,397 ms; no leader change; 1.84 CPU-seconds per 1,000 entries; at most 588 MiB per node; all 45 logs verify and agree |
| `bin/test` | All unit tests, the model check, the Go verifier and 76 of 77 integration tests passed. The other read a node's log before the node had written the expected line; a later commit makes it wait |

An earlier commit, `7072b55`, carried the same load (p50 688 ms, p99 8,503 ms) but had no README, and its longer window failed the simulator's overload scenario.
The baseline therefore already has the datagram path and the changes of [one-machine.md](one-machine.md). Its ledger state lacks a field that was added before the first
release, so each build needs its own cluster directory.

[docs/performance.md](../docs/performance.md#processor-time-per-entry) has alternate runs against it.
