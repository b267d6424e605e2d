# What evidence and receipts cannot show

Four known issues had expected-failure tests that asked for the impossible. A second model checked each argument against the code, and replaced the tests by ones of what does hold.

**A flood of headers.** The test's two headers were of a term that their signer never won, so no node could vote for them. P6 is about proposals. `HeaderRegistry` keeps the highest 512 slots of elected leaders,
the voting window has 128, and other headers never enter it. So no flood displaces a proposal of the current term: `floodsDisplaceNoProposalOfTheCurrentTerm`, with one witness or two.
**The argument does not extend to ended terms.** `ProposedHeaders` keeps 256 per signer. A member that leaves more uncommitted, which takes three terms, spills them into the queue, where its flood can displace them. The limit says so.

My first test let the liar win those terms again after each crash. Its strikes made that take over 4,000 terms and 250 s, so the test now stores the earlier proposals on the witness's disk.

**The only witness crashes.** A header is synced before any vote for it (`headerSurvivesACrashAtItsEarlyVote`), and otherwise within a tick (`headerSurvivesACrashAfterOneTickAndOneSync`). An earlier crash leaves the disks and messages of a lost packet. The argument holds.

**A stolen key.** The [two runs](stolen-key-bans-its-member.md) are indistinguishable. `stolenRetiredKeyCostsItsMemberOnlyLeadership` shows that the member still completes a quorum and serves reads.

**17 keys complete an old receipt.** That is more than `f` keys, and the signatures equal those of real receipts. A new epoch bounds the affected receipts, and `verify receipts` now counts those of ended epochs as
signed but not confirmed. It does not fail on them, since receipts must verify years later.

## Comparing receipts

`verify receipts` accepted two receipts for different entries at one index. It now compares the leaf at each index, the root at each size and the header at each height.
Comparing every subtree hash of every proof would find more forks, but takes about 13 nodes per receipt for one member of 45 (estimated); `verify log --receipts` does that job.
The command's heap is 448 MiB, so the table is outside it and holds keyed 64-bit fingerprints: 21 to 43 bytes per receipt.
In three alternating runs on four cores of a busy machine, 500,000 receipts took 3.0 to 3.6 s and 240 MiB, against 2.8 to 3.0 s and 213 MiB at 71dec37a; 100 receipts took 0.74 to 0.83 s against 0.69 to 0.77 s.
