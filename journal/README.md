# Journal

Each entry describes the code as it was when the entry was written. The design decisions are listed here. Every other file in this directory reports one bug, which its name states.

## Consensus and its safety

- [Consensus rules that changed during the implementation](consensus-rules.md)
- [Splitting the consensus module](consensus-packages.md)
- [Preparing on the header](early-prepare.md)
- [Is it safe to prepare on the header alone?](early-prepare-model.md)
- [Signing the checkpoint with the commit vote](tentative-checkpoints.md)
- [Signature escrow: four hops instead of five](signature-escrow.md)
- [One rule for Ed25519](signature-rule.md)
- [The documents overstated how many liars a fork takes](fork-threshold.md)
- [One signature per producer and block](leaf-chain.md)
- [Changing ledger rules, and the limits on clients and anchors](ledger-versions.md)
- [Convicting an equivocator after its term](late-evidence.md)
- [Requesting lost votes](vote-requests.md)
- [Scores that liars cannot steer](reputation-scores.md)
- [What the code assumes about libraries and standards](library-assumptions.md)
- [What evidence and receipts cannot show](limits-of-evidence-and-receipts.md)

## Leaders and timers

- [One timeout function](pacemaker.md)
- [Drafts for open leadership bugs](leadership-drafts.md)
- [Central leaders](central-leaders.md)
- [Handing over before a timeout, and splits that take the leader](early-handover.md)
- [Leaders that throttle](throttling-leaders.md)
- [Fourteen stalling liars in a row](stalling-liars.md)
- [Coded escalations](coded-escalations.md)
- [Faulty members against measurements and the uplink](false-measurements.md)
- [Which test needs which rule](rule-removal.md)
- [Fewer tuned constants](tuned-constants.md)
- [A bare quorum with a slow node](bare-quorum.md)
- [Clients after an outage](outage-recovery.md)
- [A liar without a disk stays eligible: a limit](repeated-votes-are-a-limit.md)
- [Complaints replace streams of escalations](complaints.md)
- [The hops of a leader change](failover-hops.md)
- [Failures on real processes](failures-on-real-processes.md)
- [One complaint an hour, and proxies after it](one-complaint-an-hour.md)
- [What each pacing mechanism is needed for](pacing-mechanisms.md)

## Data path and network

- [Leader-coded blocks or lanes](data-path.md)
- [Coded chunks against whole blocks](dissemination.md)
- [Erasure coding](erasure-coding.md)
- [The code rate, substitute relays and the relay budget](code-rate.md)
- [The block rate and the parity follow the load](block-rate.md)
- [Less work per block: batches, syncs, signatures and the interval](rounds-per-block.md)
- [Members with narrow links](narrow-members.md)
- [Congestion control](congestion-control.md)
- [Following a change of capacity](capacity-changes.md)
- [A longer route is no queue](route-changes.md)
- [Congestion on busy hosts](busy-hosts.md)
- [Datagrams for votes, chunks and forwarded bundles](datagram-path.md)
- [Following the path MTU](path-mtu.md)
- [Replacing silent connections, and what waits in their queues](connection-liveness.md)
- [What one sender can cost the event loop](peer-budgets.md)
- [Overload in a wide area](overload-control.md)
- [A follower under overload: not reproduced](follower-under-overload.md)
- [Admission by drain time](admission-by-drain-time.md)
- [A starved member, and the onset of an overload](starved-members.md)
- [Waits with 14 members down or lying](slower-quorum-collapses-the-window.md)
- [Thousands of producers that connect at once](connection-storms.md)
- [Names that move, and datagram paths that a firewall blocks](leaving-a-blocked-path.md)

## Catch-up

- [One scheduler for all requests](state-sync.md)
- [Pacing of catch-up requests](catch-up-pacing.md)
- [Pulls that a quorum waits for](hedged-pulls.md)
- [Catch-up after a short pause](pause-recovery.md)
- [Catch-up that was slower than the load](catch-up-slower-than-the-load.md)

## Speed and measurements

- [The baseline](baseline.md)
- [From one shard to 540 nodes](full-cluster.md)
- [Forty-five nodes on one machine](one-machine.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Where an append waits, with a central leader](latency-stages.md)
- [Latency of one shard in a wide area](wide-area-latency.md)
- [Processor time per entry](processor-time.md)
- [Options for processor time, each measured alone](processor-options.md)
- [What one entry costs a node](entry-path.md)
- [Faster signature checks](signature-checks.md)
- [Verifying signatures in batches](batch-verification.md)
- [JVM options of a node](jvm-options.md)
- [How blocks and votes reach the disk](disk-writes.md)
- [The node process](node-process.md)
- [Speed and memory of the client commands](client-speed.md)
- [The client's and the gateway's share of steady latency](client-latency.md)
- [Review of the fast paths after release 0.1.0](review-of-fast-paths.md)
- [What the fixes since 95175ef4 cost](cost-of-fixes.md)
- [What stated identity, rolling upgrades and coded history cost an append](cost-of-ledger-version-4.md)
- [Naming the member that slows a shard](stage-metrics.md)
- [Measurements of earlier releases](measurements-of-earlier-releases.md)
- [What the event loop, the transport and the JVM cost a node](event-loop-cost.md)
- [What is left in a batch and in a wake-up](wake-ups.md)
- [What the compilers cost a new node](warm-start.md)
- [A p99 of 400 ms that the protocol did not cause](late-compilation.md)
- [A heap that only live data enlarges](fixed-heap.md)
- [Four hops and cheaper blocks, on 45 machines](four-hops-on-45-machines.md)
- [Fewer batches, coding and failures, on 45 machines](fewer-batches-on-45-machines.md)
- [Restarts, stalls and lagging candidates under load](restarts-under-load.md)
- [The release on 540 nodes](release-on-540-nodes.md)

## Storage and history

- [Segments that are written once and verify alone](segment-layout.md)
- [Queries on an archive, and its verdicts](archive-queries.md)
- [Deleting from an archive without hiding or losing anything](archive-deletion.md)
- [Coded history](coded-history.md)
- [Attempts to break coded history](coded-history-attempts.md)
- [The cost of coding beside the peak, lookups in coded ranges, and faults of the S3 store](cost-of-coding.md)
- [A lookup reads what it returns](lookup-index.md)
- [Retention is a policy, and fragments follow the voters](retention-and-holders.md)
- [Any cluster size on coded history, without recoding](fragment-sets.md)
- [Fragments in a store, expired members, and repair by peers](fragment-stores.md)
- [A lookup follows references](following-references.md)
- [Copied and re-initialized data directories](copied-data-directories.md)

## Members and upgrades

- [Rival configuration proposals](rival-configurations.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Groundwork for members who join and leave](changing-voters.md)
- [Members who join and leave: one pending configuration](pending-configurations.md)
- [Checking the promises while the members change](changes-under-load.md)
- [What appends wait for during an upgrade or a change of the members](waits-during-changes.md)
- [Disaster recovery by ordinary consensus](disaster-recovery.md)
- [What a disaster recovery loses: readers, withheld blocks and coded ranges](losses-after-a-recovery.md)
- [A recovery report that hides a lost range](hidden-losses.md)
- [Ceremony files on each member's own nodes](ceremony-files-on-own-nodes.md)
- [Revoking the certificates of operators and nodes](certificate-revocation.md)

## Clients and the gateway

- [Exactly-once appends when a node lies](client-exactly-once.md)
- [Hedged appends](hedged-appends.md)
- [The caller states which append it continues](append-identity-is-stated.md)
- [Client cases that stay open](client-limits-without-a-fix.md)
- [Sealing entries](sealing.md)
- [The Java client seals by default](java-client-seals-by-default.md)
- [The gateway's spool and request path](gateway.md)
- [Exactly one entry per record and key over HTTP](http-records.md)
- [The gateway merges only what its sender identifies](gateway-identity-is-stated.md)
- [One rule decides whether a gateway's data directory lost its history](gateway-store-continuity.md)
- [A standby gateway](gateway-failover.md), and [one that returns late](late-primary-repeats-retried-request.md)
- [One delivery for the gateway and `append`](one-delivery-for-gateway-and-append.md)
- [An append returns a disclosure, which the gateway reads back from the log](disclosed-appends.md)
- [One extractor finds the patients, and the stored bytes state the server](patient-extractor.md)
- [What makes two records of followed files one](file-record-identity.md)
- [Recognizing logrotate's renamecopy](renamecopy-rotation.md)
- [Losses in followed files and syslog](source-losses.md)
- [The syslog-ng recipe is removed](syslog-ng-recipe-is-removed.md)
- [The gateway's cost per record, and a bound for its store](gateway-store-rows.md)
- [The cost of an append through each interface](cost-of-each-interface.md)

## Queries and verification

- [What a client may call complete, available or saved once](client-verdicts.md)
- [A lookup scans every shard, and its verdict lists each omission](lookup-verdicts.md)
- [A search is a lookup with criteria, and the gateway indexes agents by itself](searching-events.md)
- [Queries from the release archive, and the gateway's memory](queries-from-the-release.md)
- [Export and audits continue from a small file](incremental-export-and-audit.md)
- [Answers that were empty, merged or slow without saying so](silent-answers.md)
- [Offline verification at 500 MB/s per core](offline-verification.md)
- [An independent verifier](independent-verifier.md)

## Testing

- [A deterministic simulator, and what it found](simulator.md)
- [Simulating saturation](saturation-sweep.md)
- [The fault runner](fault-runner.md)
- [The load generator](load-generator.md)
- [The independent promise check](promise-check.md), and [that of release 0.5.0](release-promise-check.md)
- [An hour under faults, and twelve shards on one machine](soak.md)
- [Rerunning the testers' scripts after interface changes](rerunning-the-testers-scripts.md)

## Documentation

- [A manual of half the length](shorter-manual.md)
- [Measurements that left the manual](measurements-moved-from-the-manual.md)
- [Policies and reasons that left the manual](policies-moved-from-the-manual.md)
