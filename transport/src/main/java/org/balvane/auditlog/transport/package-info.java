/**
 * Connections between nodes and clients, over mutual TLS 1.3 on TCP. A node listens on one port number for TCP and
 * UDP.
 *
 * <h2>Identities</h2>
 *
 * <p>Each member and auditor has an X.509 authority (P-256), listed in the configuration. A certificate's subject
 * names its owner and role, and the certificate must be signed directly by that owner's authority, so no member can
 * certify another's identity.
 *
 * <table>
 *   <tr><th>Subject
 *       <th>Identity
 *       <th>May connect as
 *   <tr><td>{@code CN=node-S,O=MEMBER}
 *       <td>The member's node in shard S
 *       <td>A peer in shard S; a sibling of the member's other nodes
 *   <tr><td>{@code CN=client-N,O=MEMBER}
 *       <td>Client N of the member, unless the configuration revokes it
 *       <td>A client
 *   <tr><td>{@code CN=operator,O=MEMBER}
 *       <td>The member's operator
 *       <td>A client
 *   <tr><td>{@code CN=auditor,O=AUDITOR}
 *       <td>The auditor
 *       <td>A client
 * </table>
 *
 * <p>A certificate and its key share one PEM file, and are valid for 825 days by default. A renewed certificate
 * applies to new handshakes and closes nothing. A new configuration applies at once and closes the connections that it
 * no longer authenticates.
 *
 * <h2>Connections</h2>
 *
 * <p>A frame is a 32-bit big-endian body length, a type byte and the body.
 *
 * <table>
 *   <tr><th>Type
 *       <th>Body
 *   <tr><td>0 to 127
 *       <td>A message of that channel. Between nodes, services use 0 to 15, and 16 carries datagram keys
 *   <tr><td>128
 *       <td>Hello, the first frame each way: version (u16: 1 for a client, 3 between nodes), origin, purpose (client,
 *           control, bulk, sibling, configurations), boot id, and between nodes the epoch that the sender has activated (u32)
 *   <tr><td>129
 *       <td>Heartbeat: one byte, 1 if the sender has received nothing for 2 s
 *   <tr><td>130, 131
 *       <td>The reason for closing, as text. 131 means that a retry would fail too, as with a wrong cluster, shard or
 *           version
 * </table>
 *
 * <p>Two nodes of a shard share a control and a bulk connection, and a member's nodes in two shards share one sibling
 * connection. The lower member or shard number dials, every 0.5 s while refused and every 1 s while unanswered. The
 * higher one dials too, every 3 s without a live connection, since the lower may know only an old address. Once an
 * address has answered after more than 0.5 s, the next attempt waits twice that round trip, up to 7 s.
 *
 * <p>A node authenticates its peers by the epoch that it has activated in its own shard, although
 * {@code configurations.json} may hold a later one. It accepts a member of the newest epoch too, once that member's
 * node has activated a later epoch than its own. It dials the addresses of both epochs in turn. A node that starts on
 * an empty or damaged disk uses only the newest epoch. Clients and operators count under either epoch, unless the newest
 * revokes them.
 *
 * <p>A node that a peer rejects, or whose peer has missed a disaster recovery, opens a connection for configurations. The peer's
 * hello names the newest epoch that it knows, and the node sends each later one up to its active epoch or the recovery. They carry a quorum's
 * signatures, so this is the one purpose for which a certificate with a node's subject need not be of a known member.
 *
 * <p>A host name may have several addresses. They are dialed 250 ms apart, and datagrams go to the one that the
 * connection uses. A name is looked up for each dial, and every 3 s while datagrams do not pass. If DNS fails or takes
 * over 250 ms, the last known addresses are used.
 *
 * <p>An idle connection carries one heartbeat a second. After 2 s of silence in either direction the dialer opens a
 * replacement, and the old connection stays in use until that is established. After 20 s it is closed. A process does
 * not count the time during which it was itself paused.
 *
 * <p>A node serves one process per peer. A second boot id is refused while the first is heard from, and reported once
 * the first sends another message.
 *
 * <table>
 *   <tr><th>Traffic class
 *       <th>On TCP
 *       <th>Dropped after waiting
 *       <th>As datagrams: loss probability that parity aims for
 *   <tr><td>{@code CONTROL}
 *       <td>Control
 *       <td>Never
 *       <td>
 *   <tr><td>{@code VOTE}
 *       <td>Control
 *       <td>1 s
 *       <td>No parity; 10^-4 with fewer than 6 live nodes above the quorum, and for 30 s after lost votes have delayed
 *           blocks
 *   <tr><td>{@code CHUNK}
 *       <td>Bulk
 *       <td>1 s
 *       <td>3%, with at least one parity fragment on a lossy path. While votes have no parity, 5.5% without that
 *           minimum; 10^-4 with fewer than 16 live peers
 *   <tr><td>{@code FORWARD}
 *       <td>Bulk
 *       <td>10 s
 *       <td>10^-5, and sent again over TCP unless acknowledged
 *   <tr><td>{@code BULK}
 *       <td>Bulk, with half of a busy connection
 *       <td>2 s
 *       <td>
 * </table>
 *
 * <p>A message of any class is dropped while its peer is disconnected or its queue is full.
 *
 * <h2>Limits</h2>
 *
 * <table>
 *   <tr><th>Limit
 *       <th>Value
 *       <th>Beyond it
 *   <tr><td>Message from a node, from a client
 *       <td>33 MiB, 1 MiB
 *       <td>The connection closes with the reason
 *   <tr><td>Incomplete frames: of all nodes, of the node's own member's clients, of another owner's
 *       <td>90 MiB, 64 MiB, 8 MiB
 *       <td>The connection with the oldest one closes
 *   <tr><td>Incomplete frames of all other owners' clients
 *       <td>64 MiB
 *       <td>The owner that holds the most loses that connection
 *   <tr><td>Appends in verification or awaiting a receipt: of the own member, of another
 *       <td>32 MiB, 4 MiB. Once the others hold 32 MiB, 1 MiB each
 *       <td>Refused as {@code OVERLOADED}
 *   <tr><td>Unsent responses to all clients
 *       <td>64 MiB
 *       <td>The owner that holds the most loses its longest-waiting connections, down to 48 MiB
 *   <tr><td>Client connections of the node's own member, of another owner
 *       <td>2,048; 11,264 divided by the other owners, within 256 to 1,280
 *       <td>Refused with the reason
 *   <tr><td>Pending handshakes
 *       <td>512, for 15 s each; 512 new ones a second
 *       <td>The oldest from the host that has the most closes; the rest wait in the listen backlog
 *   <tr><td>Frames a second from a peer, from a client
 *       <td>200,000 divided by the peers; 2,000
 *       <td>Reading pauses; datagrams are dropped
 *   <tr><td>Queue to a peer
 *       <td>Control 2 MiB; votes 1 MiB; chunks 96 MiB divided by the peers, bulk twice that; forwards at least 16 MiB
 *       <td>The message is dropped
 *   <tr><td>What the queues to all peers hold beyond the bulk limit
 *       <td>256 MiB
 *       <td>The connection that holds the most is closed and dialed again
 * </table>
 */
package org.balvane.auditlog.transport;
