# Forwarded bundles overloaded a leader with slow processors (open only at the extreme)

- **Found by:** The [saturation sweep](slow-processors-queue-the-votes-of-short-blocks.md), with `sweep --variant processor --members 16 --speed 0.015 --rate 1000 --no-recovery`. A developer (a model) traced it.
- **Symptom:** Six elections in 12 s, and 2 entries saved a second.
- **Trace:** Events waited about 100 ms at the followers. At the leader the wait rose to 1 s, while the home nodes repeated 450 forwards a second, and its silence ended the term.
  Each successor then got about 1,000 forwards of 4 MB in all at once. Its events waited for 2 to 8 s, also long after its term.
- **Cause:** The home nodes' initial windows add up to one full block, which also limits each repetition. Narrow links and slow disks reduced that, but saturated processors did not.
- **Fix:** The initial windows are divided by the square of the median peer's loop delay over the 8 ms that count as saturated, so by at most 39. The peak of the last 5 to 10 s counts, because followers are idle while the leader is overloaded.
  Deliveries open the windows as before. Faulty members are too few to move the median beyond the honest peers' figures.
- **Test:** `SaturationSweepTest.forwardsDoNotOverloadALeaderWithSlowProcessors`. Its cases ended terms before.
- **Cost:** On saturated processors, and for up to 10 s afterwards, a new load needs up to five more doublings of its window. Nothing changes below that loop delay.

| Members, speed; 1,000 entries a second offered | Runs with elections before | After | Saved a second before | After |
|---|---|---|---|---|
| 16, 0.03 | 0 of 4 | 0 | 993 to 1,028 | 1,001 to 1,030 |
| 16, 0.02 | 4 of 4 | 0 | 11 to 155 | 414 to 776 |
| 16, 0.015 | 8 of 8 | 2, with two each | 2 to 173 | 150 to 409 |
| 7, 0.01 | 4 of 4 | 0 | 25 to 153 | 261 to 510 |
| 45, 0.05 | 1 of 4 | 0 | 49 to 1,012 | 871 to 1,032 |

Ten real nodes and their load of 3,500 entries a second ran on three cores, from a cold start and with one killed leader, in alternating runs. The longest pause was 23.5 and 20.1 s before, and 21.5 and 13.9 s after.
No run had a needless election. So P8 is still missed there, and two pairs show no more than that the fix does not make it worse.

## Tried

With 16 members at a speed of 0.015, seeds 1 to 4. These variants used the greater of the own and the quorum's loop delay.

| Variant | Elections |
|---|---|
| None | 6, 3, 4, 6 |
| Repeat a forward only after two round trips to the leader | 6, 2, 4, 5 |
| That, and divide the window by the present load | 2, 6, 6, 4 |
| By its square | 2, 3, 2, 1 |
| By the square of its recent peak | 0, 0, 0, 1 |
| By the cube of its recent peak | None, but without the round trips, 3 of 4 other seeds had two |

The round trips changed little beside the peak, so they were left out.

## Open

The remaining elections were not traced. `overloadOfExtremelySlowProcessorsEndsNoTerm` stays an expected failure.
