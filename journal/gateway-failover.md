# A standby gateway

**Problem.** Idempotency keys lived in one gateway's store. A caller that retried at its member's second gateway got a second entry, so a member could not fail over. The hard case is
not a saved request. It is one that the first gateway has spooled or signed: a paused gateway, or a node that holds its bundle, can commit it at any later time.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| The gateways replicate their keys to each other | A primary that goes on without its standby leaves it ignorant, and two parties cannot tell a dead peer from a partition. It needs the log as arbiter anyway |
| The ledger refuses a repeated id | Ten minutes of one busy member are 18 million ids, in every node's state and snapshots |
| Look each request up in the log | A query for each request, and it cannot see what is in flight |
| Seal deterministically, and compare leaves | The session key would have to follow from a shared secret, which would then open everything |
| A manifest entry that lists the keys of the following entries | Adds entries that every reader sees |
| **One producer for both, and a request's identity in each entry's salt** | Chosen |

## Design

- **The leaf chain is the fence.** A gateway can append at a sequence number only if it knows the leaf before it. Before each numbering it reads the peer's entries up to that leaf. Whatever the peer commits later makes the
  numbering conflict, and it reads again. There is no lease and no clock, and the active gateway pays nothing.
- **The salt was already there:** 16 clear bytes that had only to be unique. They are now an HMAC of the entry under the tag secret, the caller's token and the identity of the request or record. With the tag secret alone, any client of the member
  could have tested guesses of a record. A plaintext entry has no such field, so a pair needs sealing.
- **Duplicates are skipped at delivery,** not at admission, because a restarted primary has them in its spool already. A skipped entry takes no sequence number. A replay after a crash must skip the same ones: entries are imported
  only between numberings, or once the numbering can no longer commit.
- **The idle gateway follows the log,** since ten minutes of a shard at its peak are 7.5 GB. The 10 minutes bound only what a gateway that was down must read.
- A new store that was not declared additional imports once from all of its member's gateways. That covers the replacement of a lost gateway, without a fence.

Reads append an access entry, which would have made a read at the standby a takeover. In a pair those go to the gateway's own source stream.

**A bug that the failover test found in its second run:** a skipped entry stores the peer's receipt again, as a row of one. That replaced the imported row with the same last index, so its other receipts
vanished and their retries were saved twice. A row is now never replaced.

## Result

Four nodes in each of two shards on four busy cores, and eight callers with keyed batches of 50, at 5,300 records a second. After the primary was killed, the standby gave its first receipt in 0.37 s and its eighth in 0.64 s.
The log held exactly the 200,250 records that were sent. That is one run; a takeover in a wide area or at the peak rate was not measured.

## Left

1. Following reads whole pages. `LogReader.limitDataToMember` would cut the standby's traffic to its member's share.
2. RELP between two gateways. Its messages have ids, but share a spool with files, whose cursors belong to one machine.
3. A key that is reused for other entries at the other gateway is not a 422.
