# The checker excused more than P6 and P8 do

**Found by** a model that compared the checker with the promises. No run had shown a violation that it hid.

| The checker | Cause | Fix |
|---|---|---|
| Began P8's 10 s when the last started node listened, which was up to a minute after the quorum's last | The runner ended `STARTING` for all members at once | It starts a member's nodes together, and ends the fault for each member when they listen |
| Restarted the 10 s at each equivocation, and at every other fault of any member | A period ended when its side lost a member | A period lasts while a quorum of members has been healthy throughout |
| Excused an equivocator that told other lies in the last 5 s | Nodes once [dropped a muted peer's headers](muted-equivocator-is-not-banned.md) | Removed. The recorder leaves out headers with an invalid signature instead |
| Excused one whose term ended within 400 ms | Nodes once [dropped the headers of ended terms](late-evidence.md) | Removed |

The first version counted a pause from the last send before its fault, and so called 9.6 s a violation. A pause now counts from the first fault, if that follows within a second.

**What remains excused.** Headers that no two stable honest nodes were sent, since they may have been lost. A quorum that needs a member with a one-way link or a full disk, which is no working quorum.
One that needs a slow link or disk was excused too, and must now give each member some receipt every 10 s; it may have less capacity than the load, so a new entry may wait longer. Scores, anchors, syslog and sealing have other tests, and no lie alters the answers to clients.

**Tests.** `ClusterCheckTest.catchesAPauseThatSpansFaultsOutsideAStableQuorum` and `catchesAnEquivocatorWithoutAProofDespiteItsOtherFaults`, `catchesAPauseOfAQuorumThatNeedsASlowMember`, and `FaultInjectorTest` for the start of the 10 s.
