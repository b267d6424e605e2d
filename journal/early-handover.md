# Handing over before a timeout, and splits that take the leader

All figures are from the simulator's resource model: five sites, 2% loss, 1 Gbit/s. "Slowest" is the longest wait of an append of an unaffected member.

## Slow disks and links

A leader had to be slow for 4 s before it handed over, because its measure is a peak average that stays high long after a pause. A disk that hung
filled the leader's window first, and the term ended by a timeout. Two rules now use the newest sample, which drops as soon as a pause ends, so they need to outlast only the
500 ms that a pause may take. Each acts on its own rows.

| Leader's fault; 16 members, 5,000 entries/s | Before, one seed: replaced after / slowest, ms | After, two seeds, the worse |
|---|---|---|
| Syncs take 200 ms | 4,300 / 276 | 880 / 282 |
| Syncs take 450 ms | 4,310 / 349 | 890 / 320 |
| Syncs take 3 s | 1,840, by timeout / 1,722 | 710 / 533 |
| Sends 200 ms late | 7,940 / 687 | 1,740 / 509 |
| Sends 400 ms late | 5,150 / 742 | 1,900 / 753 |
| Sends 600 ms late | 740, by timeout / 850 | 740, by timeout / 876 |

With 45 members at 12,500/s the slowest append takes 325 ms for 450 ms syncs, 414 ms for 3 s syncs, and 335 ms for an operator's handover.
Stalls of 450 ms at the leader, pauses of 490 ms, and slow disks at all nodes end no term.

The disk rule ignores the spacing between handovers. All nodes write the same bytes, so a successor's disk does not become slow by leading.
The spacing itself is now the ledger's `Backoff`, which replaced two constants.

**Failed: the short delay for a narrow link too.** It cut the slowest append behind a 50 Mbit/s link from 4.5 s to 2.5 s. But when all links are narrow the leader meets its limit first,
and six more cases of `SaturationSweepTest` failed. An outage of 450 ms also makes the congestion controller cut its rate, which then looks like a narrow link.
A saturated link therefore still has to be narrow for 4 s.

## Splits

A 31/14 split that cut off the leader took over 2 s, although a silent leader alone takes 0.8 s. All 31 must suspect it, and two rules delayed some of them.
The rows add up. 45 members, 12,500/s; slowest in ms, per seed.

| Change | Leader and 13 others cut off | Leader and the next 13 candidates |
|---|---|---|
| Before | 2,360, 1,746, 2,134, 2,180 | 4,038, 2,297, 3,105, 3,389 |
| A candidate is skipped after the silence that deposes a leader, instead of 1 s | 2,360, 1,177 | 4,038, 1,955 |
| The short silence timeout needs a busy shard, and the late last checkpoint made it look idle at 15 nodes. The load is now taken from when the leader was last heard | 1,223, 1,177, 1,182, 1,091 | 3,241, 1,955, 1,981, 1,945 |

A wrong guess: members that were cut off look like stragglers for 1 s, which can stop the health clock. Requiring a leader that is still heard changed no figure, and was dropped.
Each skipped candidate costs about 55 ms. In the seed that takes 3.2 s the shard resumes after 1.6 s, but at half of the offered rate for some seconds.
