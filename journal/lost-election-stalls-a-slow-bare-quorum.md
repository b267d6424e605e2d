# One lost announcement stalled a slow bare quorum for 8 s

- **Found by:** A developer (a model), on a new seed of `SlowQuorumScenarioTest`.
- **Symptom:** A quorum that needs a node whose link is 400 ms late saved nothing for over 7 s, and deposed a healthy leader and the next candidate.
- **Cause:** The slow node lost the election's announcement and got it 500 ms later. `EarlyBlocks` kept 256 KiB per sender meanwhile, which was 15 blocks of the backlog.
  Fetching the next one took a header request, a wait for chunks and a payload on an idle TCP connection: over 3.5 s.
- **Fix:** The 11 MiB that 45 senders may hold are shared equally at any shard size. With 7 members, 60 of 60 seeds then pass.
- **Test:** Seed 16 of `SlowQuorumScenarioTest`.
- **Not changed:** With 45 members each sender still has 256 KiB, but blocks are then at least 25 ms apart instead of 3.
