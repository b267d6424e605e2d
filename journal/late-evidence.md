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

## What remains

A signer can fill its own 16 slots for late headers. A further late header is then compared with the log and the held headers once, and not kept. A node that crashes within a second of
seeing a header whose block it did not store forgets it.
