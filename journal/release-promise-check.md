# The promise check of release 0.5.0

A model that wrote none of the product listed what the requirements and the manual promise, ran the unchanged programs as separate processes, and checked what clients sent and got back.
It found two ways in which a gateway pair saved a request twice. Both are fixed. No run lost or moved a saved entry, returned a stale read, or called an incomplete answer complete.

All runs shared three cores of a machine with a load average of 60 to 430. So they say little about speed, and had at most 7 members.

## Promises

| Promise | Checked by |
|---|---|
| P1 to P8; each entry once and in call order; every node catches up | A, B |
| `append --resume`, explicit sequence numbers, followed files and `Idempotency-Key` repeat nothing; `may_be_saved` is true when it must be | B |
| Sealed entries have the sent bytes and their author, and open for no other member; node files hold no plaintext | B, C |
| A gateway, or a pair, saves a retried request once, under each patient, and returns the original receipts | C, E |
| A lookup or search that is called complete has every saved match, once, and nothing else | C, D |
| `export` skips nothing across kills, coded ranges and changes of the members | C, D |
| Coding loses no entry through lost disks, growth and shrinking; a hold protects its entries; expired matches make a lookup incomplete | A, C, D |
| Rolling upgrades from 71dec37a, with a rollback, keep every receipt | A, C |
| A removed member cannot read | D |
| Both verifiers accept the real receipts, disclosures and rebuilt logs, and reject altered ones | C, D, F |

| Tool | What it is |
|---|---|
| A | `bin/check-promises local` |
| B | An earlier tester's load generator and checker, which parses segments, verifies signatures and opens seals by its own code. It was ported to seal version 4, `--resume`, `data restored` and the lookup's verdict |
| C | A new script. A gateway pair and a single gateway take events, batches and disclosed records, with retries at either one. Lookups, searches and a killed `export` run meanwhile. Nodes and gateways are killed and paused, disks wiped, and one member joins and one leaves, on coded history |
| D | A new script: 7 coded members shrink to 4, each disk is replaced in turn, and then a retention and a hold apply |
| E | The scripts of the two finds |
| F | Flips one bit of a segment's record, and repairs its checksums |

## Runs

| Commit | Tool and seed | Setting | Checked | Result |
|---|---|---|---|---|
| `adca2e15` | A 740101 | 5 hosts; upgrade, coding, changes of the members | 10,622 receipts | **P4, P8 and RECOVERY violated**; see below |
| `adca2e15` | B 740103 | 4 members; kills, pauses, lost quorums | 61,735 receipts, 282 reads | Held; longest pause 4.8 s |
| `adca2e15` | C 740201 | 4 members | 19,710 records, 51 complete answers | Held |
| `a9bdcb5d` | D | | 16,043 entries, of which 9,837 expired | Held |
| `c457046c` | A 740101 | As the first | 22,418 receipts, 776 reads | Held; longest pause 9.5 s |
| `c457046c` | C 740202 | Upgrade; some members with a fragment store | 27,531 records, 69 complete answers | Held |
| `9c554f9d` | B 740104 | 4 members, one liar; 2% loss, disk images | 100,138 receipts, 321 reads, a conviction | Held; longest pause 5.9 s |
| `9c554f9d` | C 740203 | 2 shards | 22,281 records, 37 complete answers | Held |
| `9c554f9d` | F | The valid log of `vectors/v4/new` | 120 flips | Both verifiers rejected each |
| `29bddac6` | A 740105 | 4 members; coding | 19,704 receipts, 439 reads, a conviction | Held; longest pause 6.2 s |
| `29bddac6` | B 740106 | 4 members; only a rolling restart | 46,942 receipts, 293 reads | Held; longest pause 1.5 s |
| `29bddac6` | C 740204 | Upgrade | 17,961 records, 63 complete answers | Held |

Together, C's runs also compared 1,534 repeated requests, 1,912 disclosures and 104,966 exported entries.

**The first run** had a load average of 430. Member 0 was still rebuilding full copies at the check's deadline of 120 s, with heights 3,554 to 4,234 to go, and the leaver was checked against that log.
The checker then dropped both members' operations, so it saw no receipt of theirs; the six P8 violations that it printed, of nine, are of those two.
Two other nodes had rebuilt those heights. The same plan passed on a later commit at a lower load, which does not separate the two causes.

Four more runs ended on mistakes of the new scripts, each against a rule that the manual states: a rollback with a setting that 71dec37a lacks, a newcomer whose fragment store did not exist, a hold too few blocks after the entries that should expire, and the removal of one member of four.
A run of B before its port was stopped unfinished.

## Finds

Both came from reading `ForeignEntries`, whose window of 10 minutes was counted back from the present. [Their fix](late-primary-repeats-retried-request.md) has its own entry.

| Trigger | Shown | Control | After the fix |
|---|---|---|---|
| A pair's primary is killed with a spooled request, the standby saves the retry, and the primary returns 11 minutes later | Saved twice, with no gap entry, in 2 of 2 runs of `adca2e15` | Once, with a return after 20 s | Once, on `a9bdcb5d` |
| The primary is suspended instead, and the request waits in its socket | Saved twice in 2 of 2 runs of `a9bdcb5d` | Once, with 20 s | Once, on `9c554f9d` |

One lead remains, by reading only: a primary that wakes after over 10 minutes, spools such a request, and is killed before it has read the log. Both of its times are then recent, so it may repeat the request. It was then [reproduced and fixed](late-primary-repeats-retried-request.md).

## Not exercised

- More than 7 members or 2 shards, the peak load, and narrow links.
- Power loss beyond one in B; damaged fragments, since C's step for them matched no file; S3.
- Disaster recovery, archives' expiry, syslog, RELP, ATNA, the Python package and the privacy officer's page.
- Liars against lookups or coded history beyond A's random plans, and a pair across a change of its credential.

## Review of changed tests

| Change | As strict as before? |
|---|---|
| `MemberRunner`, `RunDirectory`, `CheckerMain` and `WorkloadProcess` change the members and code history | Yes. A leaver's own disk is not replayed, and neither are those beyond `--checked-logs` |
| `Rsyslog`, `StoredSizeTest`, `ArchitectureTest`, `FrozenCodeTest`, `GatewayFailoverIT`, `DownloadModel`, `MockShard`, `ReplacementsTest` | Yes |
| `CodedDisasterIT` and `BackgroundLoad` let an append wait 10 minutes | Sound: every node is stopped for the runbook, and no append may fail |
| `HedgingIT` | **Not at first,** with the best of ten trials. Now each hedge needs a measured silence |
| `SaturationSweepTest` expects its failure in later seeds | Yes; the assertion is the same |
| `RollingUpgradeIT` allows an old node one malformed message per logged load query | Yes without such a query. The count is cumulative, so it is slightly loose after a rollback |
| `rolling-upgrade.txt` waits for scores between members | **No.** It avoids the pace that gave a wait of 1.3 s, which the manual now states as a limit |
| [The ports](rerunning-the-testers-scripts.md) of the earlier testers' scripts | Yes; four are stricter |
| `RangeCoder` replays only a range's last segment | Sound: the writer still checks every payload hash, parent hash and the tree root |
