# Hedged appends

## Problem

On 45 machines, a home node's pause of 0.8 s made its member wait 3.1 s. The client left a node only after 2 s without a receipt, and then began a handshake.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Resend every late bundle, within a budget | An overload or a leader failure makes all bundles late, so every client would spend its budget when that hurts most |
| Keep both connections and take the first receipt | Both nodes forward every byte. And the client discards a receipt's run that starts in a bundle that is saved already, so overlapping runs from two nodes could leave entries without a receipt |
| A new, short progress request | Older nodes close the connection on an unknown request |
| **Ask the active and a standby node for their status, and move only if the standby is better** | Chosen. Closing the first connection withdraws its bundles there. Copies that reached the leader still count, and the standby gives their receipts |

The standby is the fastest handshake of five races. By estimate the busiest member resends 650 KB, about six round trips of TCP slow start, so distance matters.

## Results

**The gain is not measured.** `HedgingTest` checks the decisions against mock nodes, and `HedgeBudgetTest` the budget. No test has run it on real processes.
The factors (1.5 receipt times, a tenth, five races) are untuned.

A node that reports a current status and withholds receipts looks like an overload, and still costs the stall timeout of 2 s.
