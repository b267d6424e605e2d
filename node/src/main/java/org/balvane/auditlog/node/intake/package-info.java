/**
 * Bounds what one sender can cost a node.
 *
 * <p>One thread, the event loop, reads all sockets and runs consensus. A turn is one pass over the sockets that have
 * data. Turns start at least 40 µs per member apart, so that messages share a wake-up. Three rules keep a faulty node
 * or client from occupying it.
 *
 * <ul>
 *   <li>Filter. A message's first byte gives its type. If the frame is too long for that type, or is a reply that this
 *       node did not request, the rest is skipped without being buffered ({@code MessageFilter}). One request admits
 *       one reply.
 *   <li>Decode elsewhere. Snapshots, ranges and records over 64 KiB are decoded on another thread, where senders take
 *       turns. A sender with 4 MiB waiting there loses further ones ({@code BackgroundDecoder}).
 *   <li>Share the loop. The time to read, decode and handle a message is charged to its sender; all clients of one
 *       member or auditor count as one sender ({@code LoopBudget}). In one turn a sender may use 2 ms plus four times
 *       what the median peer used in the last. Time in which the thread was paused or descheduled is not charged.
 *       Beyond that its messages wait for a later turn. The senders that are over this allowance share all idle time
 *       and half of a saturated loop, so the budget reorders work and never leaves the loop idle. A peer with 2 MiB of
 *       waiting datagrams is moved to TCP.
 * </ul>
 *
 * <p>A message has at most 64 KiB, plus the extra length below. A claim is a value that nobody has verified. It
 * describes only its sender, and never moves this node's height, term or epoch. docs/protocol.md defines the other
 * terms.
 *
 * <table>
 *   <tr><th>Message
 *       <th>Extra length
 *       <th>Takes effect only with
 *       <th>What is retained
 *   <tr><td>{@code Proposal}
 *       <td>8 MiB from the leader, otherwise 1 MiB
 *       <td>The elected leader's signature, at most 128 blocks above a proven one. It is parsed off the loop
 *       <td>48 MiB of heap for all proposed blocks, counting 128 bytes per entry; before the election, 11 MiB divided
 *           by the members, and at least 256 KiB each
 *   <tr><td>{@code Chunk}, {@code ChunkReply}
 *       <td>8 MiB / ({@code f} + 1)
 *       <td>The same header, the expected length, the expected index or a Merkle path, and the payload's hash
 *       <td>One per block and index
 *   <tr><td>{@code Prepare}, {@code EarlyPrepare}, {@code CheckpointVote}
 *       <td>
 *       <td>The sender's signature, and {@code f + 1} or {@code q} such votes. Otherwise a claim
 *       <td>One per sender and height, for 128 heights
 *   <tr><td>{@code Commit}
 *       <td>
 *       <td>{@code q} votes for a known header of the current term
 *       <td>One per sender
 *   <tr><td>{@code Forward}
 *       <td>1 MiB
 *       <td>This node leading that term, or being its candidate; the producer's signature, before it enters a block
 *       <td>The sender's share of the leader's pool, counted as heap
 *   <tr><td>{@code Escalation}
 *       <td>1 MiB
 *       <td>The producer's signature and its next sequence number
 *       <td>One per sender
 *   <tr><td>{@code RecordOffer}
 *       <td>1 MiB
 *       <td>The record's signatures, if the ledger would accept it or it proves a ban
 *       <td>One per accused member, reporter and window, or shard; one configuration
 *   <tr><td>{@code Status}, {@code HistoryMissing}
 *       <td>
 *       <td>Claims: they select whom this node asks, and which proofs it sends
 *       <td>One per sender
 *   <tr><td>{@code Heartbeat}
 *       <td>
 *       <td>Claims. A delay or rate counts only as the worst among the best {@code q - 1} current peers, and a delay
 *           as at most 2 s
 *       <td>The newest per sender
 *   <tr><td>{@code Suspicion}, {@code Ballot}
 *       <td>
 *       <td>The sender's signature, and {@code q} of them for the current term. A ballot's lock needs its certificate
 *           and its block
 *       <td>One per sender
 *   <tr><td>{@code LotteryTicket}
 *       <td>
 *       <td>The proof of its value, if that is the lowest so far
 *       <td>One per member
 *   <tr><td>{@code TermAnnouncement}
 *       <td>
 *       <td>{@code q} signatures
 *       <td>The newest
 *   <tr><td>{@code RecoveryReply}
 *       <td>
 *       <td>This boot's id, and {@code q} signatures on each term, lock and checkpoint
 *       <td>One per sender
 *   <tr><td>{@code LockReply}
 *       <td>
 *       <td>An open read's nonce; {@code q} locks that this node has reached
 *       <td>One per sender and round
 *   <tr><td>{@code HeaderReply}, {@code HeaderOffer}
 *       <td>
 *       <td>The signature of the header's leader
 *       <td>256 headers per signer, and a shared 256 per member, and the newest 512
 *   <tr><td>{@code RangeReply}, {@code RangeOffer}
 *       <td>A reply has 1.6 MiB, and at any length only on request. An offer answers a {@code Status}
 *       <td>{@code q} signatures and the hash chain
 *       <td>Within the limits of catch-up
 *   <tr><td>{@code PayloadReply}
 *       <td>8 MiB; at any length only on request
 *       <td>The hash in a header that this node needs
 *       <td>Within the limits of catch-up
 *   <tr><td>{@code SnapshotReply}
 *       <td>33 MiB; at any length only on request
 *       <td>{@code q} signatures and the configuration chain
 *       <td>One
 *   <tr><td>All requests
 *       <td>
 *       <td>They change no consensus state. Replies with stored data draw on the sender's serving budget
 *       <td>A bounded number of disk reads per sender
 * </table>
 *
 * <table>
 *   <tr><th>Other channel
 *       <th>Length
 *       <th>Handling
 *   <tr><td>History request
 *       <td>64 bytes
 *       <td>One per peer waits for the history thread
 *   <tr><td>History response
 *       <td>12 MiB of blocks, 33 MiB of snapshot
 *       <td>Buffered only from the one peer that was asked, and decoded by the thread that asked
 *   <tr><td>Custody request, vote
 *       <td>256 bytes
 *       <td>8 requests per peer are served in turn, at 48 MiB/s in all; one vote per peer is kept
 *   <tr><td>Custody response
 *       <td>260 KiB; 16 MiB from a peer that was asked
 *       <td>Decoded by the thread that asked
 *   <tr><td>Sibling's checkpoint, sibling's record
 *       <td>64 KiB, and 1 MiB more for a record
 *       <td>Decoded and verified like a {@code RecordOffer}
 *   <tr><td>Client's append
 *       <td>1 MiB and 32,768 entries
 *       <td>Hashed and verified off the loop, within its member's queue
 *   <tr><td>Client's configuration or evidence
 *       <td>1 MiB
 *       <td>Verified off the loop, where a configuration is also decoded; one at a time per member or auditor
 *   <tr><td>Other client requests
 *       <td>A few fixed fields and keys
 *       <td>Four open per connection; members and auditors take turns
 * </table>
 */
package org.balvane.auditlog.node.intake;
