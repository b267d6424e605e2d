# What a client may call complete, available or saved once

These verdicts of 3c921f4 stated more than the client knew.

## The time range of a lookup

After an outage, `lookup --since T --complete` said "0 entries, provably complete" for an entry saved after T. Log time is the median
clock of the last closed window, so it is early by the length of the outage (up to 94 s after one of 80 s), and by 1 to 2 s always.

| Option | Result |
|---|---|
| Subtract a fixed margin from `--since` | Not built: an outage has no upper bound |
| The leader's clock in each header | Not built: it changes the format, does nothing for stored logs, and one liar sets it |
| The next window's time as the upper bound | Wrong: its reports can be signed before the outage and committed after it. `LookupTest` has such a window |
| The time two windows later | Chosen. Honest members sign those clocks only after they have seen the entry's window closed |

The entry before the range used to prove its start. That no longer works, because in a quiet log the proving window holds no entry. Nodes
now serve the headers around a log time, and three such requests find the start. The price is some seconds of extra entries at each end.

## Sealed entries in a lookup

The verdict ignored that other members' entries carry other tags. A `tag.secret` does not name its member, and an auditor has none of its own, so
coverage cannot be read from the keys. A scan now opens every sealed entry that it can, which also finds matches without the tag secret, and is complete only if none
stayed closed. The first version then told an ordinary client, which has its member's tag secret but no identity, that its own
member's entries might be missing. A match under a tag now shows that its member was searched by tag, and the verdict names both groups.

## Resuming an append

A resumed `append` compared its input with the receipts only. A line can be saved without one, and the conflict with an edited line looked like
another client on the stream, so later lines were renumbered and stored twice. Failing at every conflict would strand an append whose stream was
reused, and would miss a shortened input. So an 8-byte digest of each record is synced before it is submitted, once per prefetched batch.
A marker of an earlier release has no such journal, and there a conflict is an error.

Another first line still starts a new append, because scripts reuse one receipts file. The digests of the first 4,096 lines tell that from an edit of the first line.

A lone CR is not made a line end: HL7 v2 messages hold CRs and are logged one per line. Only an input with no LF is refused.

## The end of the log

One lying node could present an old checkpoint as its newest. The client now takes the newest of f+1. That costs f+1 connections, so
a reader asks only when it reaches the end, and a follower every 10 s. Reading one entry costs nothing more.

## Availability

`status` counted nodes that heard a quorum, although a node without its key is heard and never votes. Rather than list every such cause, a node now
also needs a checkpoint under 7 s old, which is just above the 6.5 s for which a client waits out a paused shard.

The first fix for a dead leader let the leader's own answer decide whether it leads. An existing test showed that a lying leader could then mark a
working shard as leaderless by naming another term, so the majority names the leader, and its answer only shows whether it can vote.

## Today's tests against 3c921f4

The test sources were compiled in a checkout of 3c921f4, with a timeout of 40 s instead of 2 minutes and without the setting `newline_timeout_seconds`.

| Fault | Tests | Result on 3c921f4 |
|---|---|---|
| Patients named second or by identifier; arrays; missing keys | `GatewayRecordsIT` | Not found; one entry for an array; receipts instead of 400 |
| Trailing gzip bytes, UTF-16, CR line ends, transfer codings | `GatewayRecordsIT`, `GatewayConnectionsIT` | Receipts instead of a refusal |
| `archive` and `download` verdicts; S3 session tokens | `ArchiveVerdictIT` | 8 of 8 fail: "holds every entry", exit 0 |
| Proofs from genesis alone | `ProofVerdictIT` | 11 of 11 fail |
| `status`, and log time after an outage | `OutageVerdictIT` | 2 of 2 fail: a dead leader, an available shard |
| The status page | `StatusPageIT` | 3 of 4 fail: "healthy", zeros, no reload. The fourth tests escaping |
| A temporary directory that cannot hold libraries; a reissued client number | `OperationsIT` | 2 of 2 fail |
| Followed files | `FollowedFilesIT` | 15 of 15 fail |
| An expired sender, broken connections, the cipher suite | `GatewaySourcesIT` | No gap entry; a failed handshake |
| A resumed `append` with edited input | `ClientCommandsIT.changedCommandCannotContinueAnInterruptedAppend` | Exit 0 |
| Stalled downloads, `HEAD`, HTTP/1.0, half-closed callers | `GatewayConnectionsIT` | 8 of 8 fail |
| Key identifiers, host addresses, offload, a shrinking MTU | `CertificateAuthorityTest`, `HostNameTest`, `DatagramPathTest` | 5 of 6 fail. The sixth tests unchanged behavior |
| Missing test programs | `ReleaseIT.testScriptNamesTheMissingProgramsBeforeItStartsMaven` | None is named before Maven starts |

The tests of the RELP and HTTP shipper recipes fail there only because RELP and `id_pointer` do not exist. Other tests need today's classes, so the commands were run instead:

| Command | 3c921f4 | Now |
|---|---|---|
| `lookup --complete` with three other members' sealed entries | "provably complete" | Names the members whose entries may be missing |
| `check --node` on XFS with 16 KiB blocks | `ok disk` | `FAILED disk`, with the block size |
| `read` after every node has pruned | Exit 3 after 32 s | Exit 2 after 2 s, naming the archive |

The BBR check as root, the Maven repository and the lost-disk runbook were not run against 3c921f4.
