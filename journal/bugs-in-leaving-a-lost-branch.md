# Leaving a lost branch hid kept entries, and a survivor's crash stopped a restart

**Found by** an independent tester (a model), who attacked [that fix](late-survivor-stays-on-lost-branch.md).

| Symptom | Cause | Fix |
|---|---|---|
| No node served 2,000 entries from before the recovery point | The survivor with their only copy moved the whole segment, which also held the lost branch | Each moved segment is also linked into `retained/`, from which repair takes the blocks that a trusted checkpoint covers |
| The signers stayed `recovering` | They had taken a survivor's checkpoint, and it crashed before it sent the blocks | After 10 s without a block a signer starts a new replica. That alone failed, since the signers passed the checkpoint back to each other, so they take it only from a peer that claims its blocks |
| A survivor far behind within kept blocks counts as a lost disk | Only a later block can confirm its log, and a snapshot skips that block | Not fixed. It loses nothing, and catches up |

**Cost.** A crashed survivor delays a restart by 10 s. A liar that keeps offering a checkpoint without its blocks can delay it until it is disconnected.

**Tests.** `LostBranchFilesTest` and `LostBranchScenarioTest.survivorThatCrashesBeforeItSendsItsBlocksDoesNotStopTheRestart`.
