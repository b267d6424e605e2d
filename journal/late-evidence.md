# Convicting an equivocator after its term

## Problem

Headers were compared only with the newest 512 in memory. A leader could give a cut-off minority a conflicting block; the minority restarted, returned by snapshot, and
never saw the committed header at that height. The equivocator kept leading. A header that arrived after its term was dropped too.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where to keep headers | The vote state: it is synced twice per block and holds 128 KiB, and a leader's window of headers is 100 KB | A file of its own, written only when a header outlasts half a second |
| Who compares | Only the holder: after a snapshot it lacks that part of the log, and if neither header is committed, no log has the other | The holder and every peer that it offers the header to |
| With which block | The one at the same height: that misses a header far above a handover flag | An exponential search for the header's neighbors in log order |
| When to stop offering | After `q` acknowledgements: the other holder may be among the rest | Never, but at doubling intervals. Receivers keep the header, so the holders need not run at the same time |
| What to drop | The oldest or the newest: the signer can flush or pre-fill the store with headers of terms that it never led. Dropping by arrival also lets nodes offer each other the same headers without end | Separate limits for elected and other headers, and an order that ignores arrival |

## Results

`LateEvidenceScenarioTest` has eight cases. Seven fail on the previous release, with no ban within 60 simulated seconds. All now end in a ban within 10 s of the
witness's return or the late header's arrival. The case that passed before is a witness that does not restart.

## What remained

A signer could fill its own 16 slots for late headers. A further late header was then compared with the log and the held headers once, and not kept. A node that crashed within a second of
seeing a header whose block it did not store forgot it.

## A signer that floods first

The limit above was a hole: after 16 headers of terms that it never led, a signer's conflicting header found no slot, and was dropped if its sender's one search was busy.

| Option | Outcome |
|---|---|
| Larger limits | Not built: the signer signs more |
| A queue of 256 searches per sender (`dc3bf36`, reverted) | Fixed a flood of 40 but not of 256, because every filler waited for a read. Three marginal simulator tests failed with it |
| Ban a signer for a header of a term that it did not lead | Not built: a new ledger rule, and a future or skipped term has no committed header to prove it |
| Decide from an index of the committed terms, and give the undecided headers one shared capacity, grouped by sender and cause | Chosen |

A header names the first height of its term, so one committed header per term gives the term's range. With that, a filler is either decided at once, or lies ahead of the log, where the furthest
can be dropped first. Only a header inside a range of its signer needs a read, and it is either a replay or half of a proof. Reads were ten a second; they are now paced by their own duration.

For the crash window:

| Option | Outcome |
|---|---|
| Write every header on arrival | Not built: one more synced file per block |
| Put the headers of early votes in the vote state | Chosen. That write precedes the vote anyway, and grows by a header for each unstored block |
| Write a header at the next tick unless its block is in flight | Chosen. A healthy shard writes none (`honestTrafficWritesAndOffersNoHeader`) |

The first version took every header with an unknown parent for suspect, and passed that test, which has no packet loss. Four seeds of `testkit sweep --members 16 --seconds 10` (2% loss) showed
the mistake. Such a header now gets a retransmission time. Writes of the header file, summed over all nodes and seeds:

| Case | Before | First version | Now |
|---|---|---|---|
| `--load 0.5` | 0 | 272 | 4, all at the first election |
| `--load 0.5 --fault PAUSES` | 0 | 292 | 4 |
| `--load 1.5` | 45 | 311 | 49 |
| `--load 0.5 --fault LEADER_CRASHES` | 60, and 60 block reads | 431 | 76, and no read |

In the first three cases, throughput, p50 and p99 now equal those from before in every seed.

`LateEvidenceScenarioTest` has 16 more cases, with floods above a node's capacity. Eight fail without the change. They were not run with either half of the change alone.

What remains cannot be closed in bounded memory, since a signer can sign without limit. Each case needs the shared capacity of `256 n` to be full:

- A sender replays committed headers faster than the node reads them, and its own conflicting header is refused. An honest holder of that header has a group of its own and repeats its offer.
- A node that is cut off, lacks the blocks, or has not yet read the terms since its restart cannot tell fillers from the header that matters.
- Neither half of the pair is committed, both arrive late, and the signer has displaced the first.

A crash also loses a header that the node has not voted for: within a tick and a sync, or, until [later](#later-epochs-and-a-shorter-crash-window), within a second if its payload seems to be arriving.

## Offers that a flood postponed

An independent check found that offers went first to the headers with the fewest offers. A signer that sent two fillers a second therefore postponed every repeated offer for ever, also
of other signers' and senders' headers, and with it the node's own second comparison after it had fetched a missing block. One lost offer then meant no ban, far below the capacity.
Offers now go to each group in turn, and within a group by due time. `lostOfferIsRepeatedWhileTheSignerKeepsSendingOtherHeaders` fails without this.

That test later failed with another leader ring. A node that returned by snapshot held about 200 committed headers whose blocks it lacked, in five groups, so the signer's group had a turn every 4 s.
Preferring a chain's tip within each group was a wrong guess, since the chain spans the groups. Always preferring tips would let fillers starve the other headers, so the two kinds alternate above the groups.

`LateEvidenceFuzzTest` sends one of five kinds of conflicting header amid random restarts, snapshots, handovers and key rotations. 120 seeds passed before this change.

Discarding the headers of terms that another member led would not close the remaining limit: a signer can use any skipped term, or any height above the end of its own term.

## Later epochs and a shorter crash window

A node dropped a header of an epoch that it had not reached, because it could not verify it. A signer could so give half of a proof to a lagging node at no risk.

| Option | Outcome |
|---|---|
| Queue it with the future headers | Not built: the queue has one header per slot, so a forgery would exclude the real one |
| Verify it with the current key | Not built: it misses a signer whose key was rotated |
| A separate set of `256 n` by sender, stored in the header file, and verified at `n` per tick once the epoch is reached | Chosen |

A header whose parent was known and whose payload seemed to be arriving waited for the periodic write, up to a second. Unless the node has voted for it, it now waits one retransmission time:
100 ms plus two hops. Writes of the header file in the same four seeds, over all 16 nodes:

| Case | Before | Now |
|---|---|---|
| `--load 0.5` | 4 | 59 |
| `--load 0.5 --fault PAUSES` | 8 | 38 |
| `--load 1.5` | 4 | 20 |
| `--load 1.5 --variant disk` | 56 | 56 |
| `--load 0.5 --fault LEADER_CRASHES` | 33 | 173 |

Throughput, p50 and p99 were identical in 19 of the 20 runs. In the other, p50 went from 142 to 139 ms. No window of zero exists, since a crash can precede any sync.
