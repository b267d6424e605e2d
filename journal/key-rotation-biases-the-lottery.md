# A liar that selects its next key biases the lottery (open)

- **Found by:** An independent tester (a model), by calculation. A developer (a model) reproduced it in the simulator.
- **Symptom:** With 16 members, one of five liars tries 50,000 keys, and rotates to the one under which the liars' tickets are lowest. They then win four chosen lotteries in a row, which they otherwise do once in about 80 attempts.
- **Cause:** The input of a ticket is the configuration's hash and the term. Whoever supplies the last free field of a configuration can try many hashes offline.
- **Test:** `LotteryScenarioTest.liarThatSelectsItsNextKeyGainsNoLotteries`, an expected failure.

The input must be unknown when the keys are chosen, outside any liar's choice, and equal on all nodes while no block commits. These were rejected on paper:

| Input | Why not |
|---|---|
| The genesis hash, or that of the previous configuration | It is known when a key is chosen, so each liar tries keys for its own tickets |
| The hash of the block that activates the epoch, or of any later one | A lying leader tries block contents instead of keys, and needs no rotation for it |
| The signatures on the configuration | The last signer varies its nonce, and the submitter the set of signers |
| The previous lottery's winning ticket | The liars know it in advance whenever they win, and nodes that disagree once would disagree in every later term |
| A threshold coin | It has all three, but needs a key generation ceremony in each epoch |
