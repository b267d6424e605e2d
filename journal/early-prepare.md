# Preparing on the header

## Problem

A follower voted only after it had collected `k` chunks, decoded, validated and synced the block. On 45 machines the leader waited 95 ms for a prepare
certificate: chunk, relay, vote ([wide-area-latency.md](wide-area-latency.md)). The vote only has to show that the leader signed one chain, and the header
is enough for that, so it can travel during the relay. [early-prepare-model.md](early-prepare-model.md) lists the conditions that the model gave beforehand.

## Result

Simulator, 45 members, wide-area network with 2% loss and no parity, computations of 0 to 6 ms, syncs of 0 to 4 ms, no client batching. Five seeds, pooled;
p50 / p99 in ms. The other change is [signing the checkpoint with the commit vote](tentative-checkpoints.md).

| Variant | 12.4 MB/s from 45 producers | 12 bundles a second | Propagation alone, median / worst |
|---|---|---|---|
| Neither | 172 / 245 | 137 / 209 | 128 / 150 |
| Early prepare alone | 147 / 215 | | 110 / 135 |
| Tentative checkpoints alone | 146 / 219 | 111 / 172 | 102 / 130 |
| **Both** | 122 / 195 | 110 / 171 | 90 / 115 |

Small blocks go whole and gain nothing. On 45 machines at 12,500 entries/s, single runs of 15 s: 163 / 219 and 167 / 230 without the early prepare, and 138 / 198
with it, at the same 2.7 CPU-seconds per 1,000 entries. Its other run gave 188 / 1,010, with one machine starved and still warming up.

It costs one more sync of the vote file per coded block, a second version of the vote state, and the rules below.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| The message | The ordinary `Prepare`: a node of 0.1.0 skips the bundle signatures after `f + 1` of them, so one upgraded node and 14 liars could commit forged entries | A new type with the same signature, so elections keep their format. Old nodes drop it and get `Prepare` once the block is stored |
| One chain across a restart | No sync, and abstain after a restart until the root is 4 blocks further: a bare quorum then loses its honest leader at each restart. Not built | Sync the block's id in the vote state |
| Rolling back to 0.1.0 | Always version 2, as first built: no way back | Version 2 only while an early vote's block is not stored. A clean stop waits for that |
| When to skip validation | After `f + 1` ordinary prepare votes: an old node casts one on top of an election's certificate that it never validated | Only after `f + 1` checkpoint signatures or a commit |
| Fetching certified blocks | For ever, as before: blocks that nobody has would fill the fetcher's 64 slots | Only during the term that needs them. Early votes reach at most 4 blocks above a valid one |

A mixed shard is safe by counting. A certificate for an invalid block needs 17 honest upgraded nodes, any commit quorum includes 3 of them, and they validate. It is
not always live: a restarting node of 0.1.0 adopts a liar's unusable certificate as its lock, and waits until a checkpoint passes it.

## What went wrong

- **The only holder.** The first version asked one claimed holder after another. A lying leader can give the payload to one honest node, which locks, while 14 liars
  claim the same lock and serve nobody; each wrong guess cost 250 ms of a 500 ms election. 93,364 random seeds passed with this bug, and a scripted scenario found it.
  The candidate now asks up to `f + 1` voters at once, and followers ask the leader.
- **The campaign hardly coded blocks.** Its entries are small, so it rarely ran the new path. Even seeds now code every block.
- **False rollback warnings** (4 of 138,737 seeds), after the id was cleared to return to version 1: a peer still held an early vote of an ended term. A vote now shows
  a lost disk only if it is above everything stored.
- **A liar as the source** (seed 33015026): two followers were a chunk short, and one asked a liar three times. The second request now goes to the leader.
- **Two tests passed with their bug planted**, the one for a restart and the one for a muted source. Both now fail when the
  rule is removed.

The last campaign, on the merged code, ran 68,724 seeds without a failure. Real processes went from 0.1.0 to this build and back one node at a time under load, and every
receipt was in the log. The machine was overloaded, so those runs say nothing about latency.

## Other waits, measured on top of both changes

| Change | p50 / p99 | Verdict |
|---|---|---|
| None: `k` is 64% of the followers, 25 ms between blocks | 122 / 195 | |
| `k` 50% | 118 / 189 | Not kept: 21% more bytes on real machines, above the limit of 2.3 per entry byte |
| `k` 57% | 119 / 192 | Not kept: also above that limit |
| `k` 73% | 123 / 195 | Not kept. It would save an estimated 12% of the bytes, but `k` would exceed the 30 honest followers |
| 16 ms between blocks | 115 / 187 | Not kept: 56% more blocks, and the simulator has no processor load. Shorter intervals gained nothing on real machines |

With 14 members down and no parity on votes, the simulator gives 1,470 / 2,134 before both changes and 891 / 1,502 after. Lost votes set that figure
([vote-requests.md](vote-requests.md)).
