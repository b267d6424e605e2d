# Consensus rules that changed during the implementation

The parts of a replica are level-triggered: an event records a fact, and then each part acts on the state. No step depends on the
order in which votes, headers and payloads arrive. The first 26,000 simulated runs found one bug; [simulator.md](simulator.md) has all of them.

| Rule | First idea | Built | Reason |
|---|---|---|---|
| Commit votes | Count for one block | Also count for its ancestors of the same term | Votes travel as datagrams, and the next vote replaces a lost one. The voter's lock is at or above those ancestors. Model-checked |
| Commit by signatures | `q` checkpoint signatures | `f + 1` | Liars could otherwise hand some honest nodes a checkpoint early, so that the rest never see `q` commit votes |
| Election's certificate | The highest lock among the votes | Any earlier term's certificate at or above them | The candidate verifies one certificate and not 31. Model-checked |
| Proof of a term | Suspicions or a handover | Also the term's election | Saves a round trip for a node that missed the proof |
| Answer to a freshness check | A lock with its proof | The higher of lock and checkpoint, unproven | The reader counts only answers that it has reached, so a lie just does not count. Model-checked |
| Term-start timeout | 2 s | 0.7 s | An honest candidate needs three vote hops, and each stalling liar costs one timeout |
| Timers | Stretch with round trips | Also stop while the node is paused, its disk is stalled or it hears no quorum | Otherwise a stall of all nodes leaves 45 matching suspicions, which end the term as soon as it passes |
| Own prepare votes after a restart | From the vote state | Every stored block of the term counts as prepared | A block is synced before its vote, so no second sync is needed |
| Escalation | Excused if blocks were full | Excused if the member got a fair share | The leader chooses block sizes, so "full" proves nothing |

A node may lose an unsynced commit that closed an epoch and keep a synced vote state of the next one. If all nodes did, none could
vote in either epoch, so the vote state holds the closing checkpoints.

Two later changes removed a message delay each: [early-prepare.md](early-prepare.md) and [tentative-checkpoints.md](tentative-checkpoints.md).

**Not built: leaving checkpoint signatures to the client.** A node could count authenticated checkpoint votes without verifying them, and save 30 of
its roughly 105 checks per block, an estimated 0.08 core. But then one liar's bad signature would reach receipts and the disk, and every
holder of a certified checkpoint would need a way to ask for another.
