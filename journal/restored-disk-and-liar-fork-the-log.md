# One restored disk and one liar of four can fork the log

**Found by.** The protocol's own analysis. It is open, because no fix keeps P8.

**Symptom.** With four members, honest A, honest R and liar L commit a block while honest B is down. R is restored from an image taken
before that block, and A is cut off. R, B and L then commit another block at the same height. Before that, they confirm reads that lack the first block.

**Why no fix exists.** Take a second run, in which R crashes at the moment of the image, A crashes for good, the block is never proposed,
and L is honest. P8 requires R, B and L to resume. In the first run, R and B have the same disks, and L can send them the same messages.
They cannot tell the runs apart, so whatever resumes in the second forks in the first. In general, a quorum of `q` shares only `2q - n`
members with the last one, so one of those must be honest and have a current disk.

**Considered, not built.**

| Option | Why not |
|---|---|
| Count no node's own disk in its recovery | A restart then needs `q` other nodes, so a bare quorum never resumes |
| A counter outside the disk, such as a TPM's | It needs hardware that the deployment does not have, and a virtual one is restored with the image |
| Store the vote file's inode and birth time | It misses block-level images. It also takes every copied directory for a lost disk, so moving `f + 1` directories at once would stop the shard for good |

The runbook therefore deletes `data/` after a restore, which makes the node wait for `q` others.

**Checked independently** by another model, which found the proof sound. A clock does not separate the runs, since R may be down equally long in both. Nor does the third round of votes:
R signs nothing in the second run, and has forgotten its signature in the first.

**Test.** `RestoredDiskScenarioTest`, marked as an expected failure.
