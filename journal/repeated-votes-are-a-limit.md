# A liar without a disk stays eligible: a limit

[The first entry](repeated-votes-keep-a-score.md) kept this as an open bug with an expected failure. No rule can fix it, so it is now a limit.

- **Argument.** A liar can run the unchanged node on a disk in memory, and lose that at will. Its messages are those of an honest node with a fast disk, so a rule that excludes it excludes that node too.
- **Rejected.** A vote that includes a hash of the payload and the voter's number would catch a liar that only repeats votes. It proves receipt and not storage, and every node would hash each block 44 more times, or sample.
- **What it gains.** Only a turn as candidate, which a liar with a disk has too. No promise counts its copy: 17 of a receipt's 31 signers are honest.
- **Test.** `FalseMeasurementScenarioTest.membersThatRepeatVotesWithoutADiskCostOneFailedTermEach` replaces the expected failure. Such liars cost one failed term each when their turn comes, and no receipt is lost.
