# A stolen key, even a retired one, bans its member (open)

**Found by** the design's own analysis. One model argued that no fix exists, and another checked that.

**Symptom.** Whoever holds a member's signing key of any epoch signs two conflicting headers, and every shard bans that member. It still votes, appends and reads.

**Why no fix exists.** In one run, M equivocates and shows its second header only to honest W, which is cut off until M has rotated its key. P6 requires a ban when W returns.
In another run, M is honest, and W is faulty and has the retired key. W sends the same messages, so the other nodes cannot tell the runs apart.

| Option | Why not |
|---|---|
| Evidence expires with the key, or its member may declare the key stolen | An equivocator rotates and escapes |
| One of the headers must be committed | A thief adds a forgery to a real header of any member that has led, and two uncommitted proposals go unpunished |
| `f + 1` nodes must have seen the header before the rotation | An equivocator shows it to fewer |

A deleted key cannot be stolen, so [the procedure](../docs/membership.md) deletes the old one after a rotation.

**Test.** `LateEvidenceScenarioTest.stolenRetiredKeyDoesNotBanItsMember`, an expected failure.
