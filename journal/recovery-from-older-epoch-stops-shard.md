# A recovery from before a key rotation never restarted the shard

**Found by** an independent tester (a model). Every command succeeded, but two of four members had deleted their old keys as the manual said.

**Cause.** The shard closes every epoch from the point's on with that epoch's keys. `recovery start` checked only the last two epochs, and `propose` none.

**Fix.** `propose` names the members and keys, and refuses before anybody signs unless `--has-retired-keys` is given. `recovery start` checks every epoch. The manual has members delete a key only after the next `archive`, so that no recovery needs it.
Letting the new keys close an old epoch would remove the need, but changes which checkpoints every verifier accepts.

**Cost.** A retired key lives until the next archive run. If the keys and every later copy are gone, the shard still cannot restart.

**Test.** `MemberCommandsTest.recoveryFromBeforeARotationNamesTheRetiredKeysThatItNeeds`.
