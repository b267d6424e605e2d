# `status` confused unequal gaps, and the alert ignored pruning

**Found by** independent testers (models), as three leads.

| Symptom | Cause |
|---|---|
| "No node holds the block", and a tolerated failure, although a node held the last copy | A node reported only its highest missing height, so a later gap seemed to include every earlier height |
| A gap that no node can fill counted as a failure for good | Any file in `damaged/` counted as a partial copy, whatever its heights |
| `AuditlogHistoryIncomplete` fired for good on a replaced disk once the peers had pruned | The node did not know what its peers had pruned |

**Fix.** A node reports up to 16 ranges, and for each whether a retained or damaged file overlaps it. `HistoryCoverage` decides for each height whether it is
archived, can be fetched or is unavailable. `status` uses it, and so does the metric: a node asks its peers for their ranges after a failed fetch.
A silent node and a partial copy now count as holders, so one liar's claim to have pruned cannot excuse their loss.

**Tests.** `HistoryStatusTest.aBlockBelowTheOtherNodesGapsIsStillHeld` and `aGapThatNoNodeCanFillDoesNotExcuseALowerOne`;
`HistoryServiceTest.aDamagedFileOfOtherHeightsIsNoCopyOfAGap` and `blocksThatAnHonestMemberHasPrunedAreNotMissing`. The first three use the new message, so they cannot run on the earlier code.

**Cost.** One request per peer after each failed fetch, which becomes one in 5 minutes. The changed response was in no release.

Another tester (a model) then found two faults on real processes.

- A dead member counted as a holder for ever, so `submit` never replaced it once two other disks had been replaced after pruning. Heights that only a silent node may hold now
  count as a failure in `status`, but do not hold up a replacement, since no wait brings them (`noNodeWaitsForHistoryThatOnlyASilentNodeMayHold`).
- Any failure of the request made a node count as complete, because an earlier release answers it by closing the connection. Such a node now counts as lacking history
  (`aNodeThatFailsToReportItsHistoryDoesNotCountAsComplete`). So on nodes of an earlier release, `status` tolerates no failure and `submit` replaces no member.
