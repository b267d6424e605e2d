# A busy host uses half of its pacing rate

- **Found by:** The [promise check](promise-check.md), and a trace of the saturated-link schedules.
- **Symptom:** With events waiting 5 to 10 ms for a processor, a leader with a backlog sent 55 to 65% of its rate. After the links were fast again, the rate needed 12 s to rise from 15 to 120 Mbit/s,
  and the busiest member waited 14 s (P8).
- **Cause:** The pacer kept at most 4 ms of credit, so a late timer lost the rest. A block took about 24 ms of the link, which was idle while the next one was assembled.
  The controller raises only a rate that a burst has used, so that loss also stopped its growth.
- **Fix:** The credit may reach three loop delays, up to 50 ms. A full block takes 12 loop delays of the quorum's rate, up to 100 ms. An idle host has neither.
- **Test:** `UplinkTest.lateTimersDoNotLowerTheSendRate`.
- **Runs:** On 32 cores that other jobs held at a load average of 80 to 125, before the third round of votes. No term ended in any.

  | Schedule | Before | After |
  |---|---|---|
  | `narrow-links` | Passed, at 2,690 entries/s | Passed twice, at 3,301 and 3,387 |
  | `narrow-follower-links` | 2,975 entries/s; a wait of 22.7 s after the heal (P8) | 3,716 to 4,019. Passed twice; once a wait of 14.7 s in the cold start (P8) |
  | `shared-links` | Not run with the flow at a follower | Passed twice, at 3,916 and 3,936 |

- **Cost:** Longer bursts on busy hosts.
- **Open:** A host whose processors cannot carry the offered load still misses P8, as do cold JVMs under a full load: 12 to 19 s at a load average of 110 to 130 on 32 cores. At 130 to 240, two of the three schedules failed in a CI run, with waits of up to 44 s before any link was narrowed.

With these fixes, and before the third round of votes, the full-size `StabilityScenarioTest` passed all 8 cases.
