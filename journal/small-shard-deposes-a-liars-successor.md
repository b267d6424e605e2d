# A small shard deposed a liar's healthy successor

- **Found by:** Earlier simulator runs with another choice of fetch source ([pause-recovery.md](pause-recovery.md#the-general-form-fails-three-other-tests)). It also shows without that change, in 1 of 18 new seeds.
- **Symptom:** With 4 members and entries of 255 KiB, the successor of a withholding leader lost its term after 350 ms.
- **Cause:** The liar's term had used up the slack, so the successor had 120 ms and 4 hops for each inherited escalation, while its block window was still opening.
  That floor exists so that 14 faulty leaders in a row fit into P8, but it applied to every shard size.
- **Fix:** The floor is 1,680 ms divided by `f`. Shards of up to 9 members keep the full slack, and nothing changes with 45.
- **Test:** Seed 19 of `SlowLeaderScenarioTest.leaderThatWithholdsBlocksOfLargeEntriesDelaysNoNewEntryFor10Seconds`. Three unit tests of the shortened slack now use 16 or 45 members instead of 7.
- **Cost:** `f` faulty leaders in a row keep a smaller shard up to 1.3 s longer.
- **The other two symptoms did not repeat.** With 16 members, a leader that inflates timeouts was out within 14.2 s in 17 seeds, and no entry waited over 1.5 s. Dropped forwards left no entry late after 2.3 s in 8 seeds.
