# The load generator

**Problem.** `bench` must measure 150,000 entries a second for minutes, from many machines, check every receipt against the log, and
use little CPU itself, because it shares the machine with the nodes.

| Decision | Rejected | Why |
|---|---|---|
| Keep one SHA-256 of (index, leaf hash) per run of consecutive sequence numbers, and recompute it from the log | Keeping each receipt: 40 bytes times 45 million | Memory and result files stay constant, and `merge` can check all machines' receipts in one pass. A mismatch names the run, not the entry; `--history` names the entry |
| Read the entries back | One consistency proof per checkpoint | Proofs show that the leaves are in the tree, not that a node still has the data |
| With `--members`, leave the check to `merge` | Each generator checks | A member's entries are spread over the whole log, so each machine would read all 45 GB |
| A gap counts only while an entry is outstanding | Time between receipts | The smallest of 45 members sends 0.6% of the load; its idle time would read as an outage |
| `1E+999` for a missing receipt | `null`, `"Infinity"` | It is valid JSON, and a script's `p99_ms <= 300` is then false instead of an error |
| Throughput counts arrivals inside the period | Receipts of the period's entries | Under overload the backlog that drains afterwards would count as capacity |
| One thread, waking at most once a millisecond | A timer per entry | 1,000 wake-ups a second at any rate. It adds up to 1 ms to each latency, which is counted |

**Cost.** At 20,000 offered entries a second to four local nodes (`--warmup 20 --duration 10`, one run, load average 110 on 32 cores),
the generator used 0.023 CPU-seconds per 1,000 entries, including the client library's hashing, signing, TLS and receipt checks. The nodes
used 0.106. The result file had 44 KB. With 45 members the bundles are smaller, so the cost per entry is higher; that was not measured.
