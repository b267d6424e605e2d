# Replacing too many members stopped a shard permanently

**Found by** an independent tester (a model). Two of four members were replaced at once, and both newcomers stayed in recovery.

**Cause.** An empty disk recovers only from a quorum of intact ones.

**Fix.** Every `configuration` command refuses more than `n - q` replacements. A new name or TLS authority is a replacement. Treating a newcomer's disk as intact was rejected:
`member join` cannot tell a first start from a lost disk. `submit` now follows all shards at once by their status, so a stopped shard 0 holds up no other.

**Test.** `MemberCommandsTest.proposeRefusesToReplaceMoreMembersThanAQuorumCanSpare`.
