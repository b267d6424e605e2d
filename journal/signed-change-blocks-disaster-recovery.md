# A signed change that no shard had taken blocked the recovery

**Found by** an independent tester (a model), who lost the disks between `sign` and `submit`.

**Cause.** `submit` saved the epoch only after a running shard had taken it. The recovery was then a rival of the same epoch, which its signers rightly refused.

**Fix.** `submit` saves the epoch if a shard is stopped, and `--save-only` does so without the network. A node submits whatever it finds in `configurations.json`, without the checks on who remains, so a change that removes members is saved only by that option.
The signer's records are now opened instead of tested with `Files.exists`, which is false on any error and so could have permitted a second signature.

**Cost.** One option.

**Tests.** `DisasterRecoveryIT.recoveryFollowsAnUnsubmittedChangeWithoutTheHighestReporter` and `MemberCommandsTest.unreadableRecordOfASignatureBlocksAnother`.
