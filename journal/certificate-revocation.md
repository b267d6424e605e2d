# Revoking the certificates of operators and nodes

**The problem.** An independent tester (a model) showed that after `renew` the old operator certificate still read the log and forced a handover, for up to 825 days.

| Option | Verdict |
|---|---|
| A file on the member's own nodes | Any node serves reads, so it must hold at all of them |
| A list in the configuration | It needs a quorum |
| Gossip of signed lists | New messages, a new file and its own recovery after a lost disk. The ledger has all three |
| Reuse ClientRevocation with a number derived from the serial | No format change, but it needs the certificate, which `renew` overwrites and a thief may have taken |
| A ledger record per serial number | The same, and the state grows without a quota |
| **A ledger record with a cutoff per holder** | Chosen. It revokes all that start earlier, needs no copy, and keeps at most one row per node and operator |

`revocation sign` issues the successor itself and takes its start as the cutoff, so nobody locks a holder out by naming the wrong file. Starts have whole seconds, so a successor and a renewal
start a second after their predecessor. A node refuses a cutoff in the future, which a wrong clock could otherwise make permanent.

Two holes appeared when I followed a revocation through restarts, and both held for clients too:

- A checkpoint without entries was stored only every 64 blocks. After a crash of an idle shard, a lone node answered a read with a receipt from the state before the revocation. Such a checkpoint is now stored at once.
- A node on a lost disk answered such reads while it replayed the log up to the revocation. It now answers none until it has recovered.

Clients have no ledger state, so they still accept a revoked node certificate. They verify every answer, and its holder is one faulty node to them.

The tester's script was ported to call `revocation sign --operator` and `submit` after `renew`; nothing else in it changed.
