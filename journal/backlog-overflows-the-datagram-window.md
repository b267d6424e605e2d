# A backlog overflowed the datagram window of a slow leader

- **Found by:** A developer (a model), on new seeds of `SlowQuorumScenarioTest`. The schedule `slow-bare-quorum` had paused for up to 13 s without a known cause.
- **Symptom:** A node whose link is 400 ms late leads a bare quorum. Two seconds after it had resumed, the shard stalled for 2 s more, in 2 of 18 seeds, and entries were still 3 s old after 10 s.
- **Cause:** The leader sent the backlog at 1.2 MB a second to each peer. With a round trip of 850 ms that filled the window of 1 MiB, so the chunks of two blocks took an idle TCP connection.
  They arrived 1.5 and 2.9 s after they were sent, and no later block could commit before them.
- **Fix:** `PathMonitor` times one batch at a time in ticks of 250 ms, and multiplies the window by the whole ticks of that round trip, up to four. None of 24 seeds stalls that way any more.
- **Test:** Seeds 8 and 9 of `SlowQuorumScenarioTest`.
- **Cost:** A peer that delays its acknowledgements gets a larger window. That holds no memory, since reliable messages keep theirs.
