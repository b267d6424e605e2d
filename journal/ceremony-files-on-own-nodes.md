# Ceremony files on each member's own nodes

## Problem

A ceremony has three steps, and in each one a quorum's files must reach every signer. With 45 members that is about 100 files by mail.

## Options

| Option | Outcome |
|---|---|
| Control records in the log | Rejected on paper. A ledger rule and state for messages that matter for days, and no use in a stopped shard, which is when a disaster recovery needs them |
| Gossip between nodes | Rejected on paper. Each node would hold up to four files of 1 MB for each of 100 members, and need a rule for which of two is newer |
| **Each member publishes on its own nodes, and readers ask every member** | Chosen. A node stores four files, and only from its operator. A faulty member can withhold only its own vote, as it could anyway |

The files already verify themselves, and each step checks `--hash`, so neither the nodes nor `collect` are trusted. `publish` writes the parsed proposal, so that a wrong argument cannot publish a private file.

## Left to do

Descriptors and the reports of a disaster recovery still travel by hand, to one member. A member whose nodes are all down cannot publish.
