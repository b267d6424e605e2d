/**
 * The saturation sweep, which docs/simulator.md introduces.
 *
 * <p>A case warms up for 4 s, starts the saturation, lets it settle for 3 s ({@code burst} 2 s, {@code leader} 10 s),
 * and measures for {@code --seconds} (12). Then the load falls to at most a tenth of the capacity, or the links become
 * fast again. It waits until the backlog is gone and the latency is normal. Where the link stays narrow, the entries
 * that queued behind the backlog get the time that the capacity needs for them; {@code --no-recovery} skips that. One
 * core takes about 5 s for a case with 7 members, and 1 to 2 minutes with 45.
 *
 * <p>Capacity is the rate of the scarcest resource, divided by what an entry of 1,024 bytes costs a follower of an
 * unsaturated shard at peak load. The cost follows from a fixed description of the data path, in
 * {@code sweep.Capacity}, so a worse protocol cannot lower its own target. At 2% loss a link carries 2.14 bytes per
 * entry byte with 45 members, 2.31 with 16 and 2.60 with 7. Larger blocks cost less, so a ratio can exceed 1.
 *
 * <table>
 *   <tr><th>Criterion
 *       <th>A case passes if
 *   <tr><td>{@code term-changes}
 *       <td>No term ends, by election or by handover. In {@code leader}, one may
 *   <tr><td>{@code leader-kept}
 *       <td>In {@code leader}, a leader whose link cannot carry the load is replaced
 *   <tr><td>{@code throughput}
 *       <td>Receipts reach 80% of the capacity, or 95% of the offered rate if that is less
 *   <tr><td>{@code light-p99}
 *       <td>Members below an equal share, which is 80% of the capacity over the member count, have a p99 under 1 s, or
 *           under five round trips if that is more
 *   <tr><td>{@code recovery}
 *       <td>Within 5 s after the backlog is gone, three consecutive seconds begin whose p99 is within that limit and
 *           at most 100 ms above twice the warm-up's
 *   <tr><td>{@code burst}
 *       <td>All entries created 2 s or more after the step have a p99 within the limit of {@code light-p99}
 *   <tr><td>{@code shard-share}, {@code tcp-share}
 *       <td>Each shard gets half of an equal share of the receipts; the flow gets a quarter of its link
 * </table>
 *
 * <table>
 *   <tr><th>Output
 *       <th>Meaning
 *   <tr><td>{@code ratio}
 *       <td>Throughput over capacity
 *   <tr><td>{@code p50/p99}, {@code light}
 *       <td>Latency in ms of all members, and of those below an equal share. {@code inf} means a missing receipt
 *   <tr><td>{@code drops}, {@code fallback}
 *       <td>Packets that full link queues dropped; datagram messages that were sent over TCP
 *   <tr><td>{@code drain}, {@code recovery}
 *       <td>The time until the backlog is gone, and from then until the latency is normal
 *   <tr><td>{@code cores}, {@code loop}
 *       <td>A node's mean processor use, and that of its event loop alone
 *   <tr><td>{@code transport}
 *       <td>Bytes sent per entry byte without Ethernet, IP and UDP headers, as {@code auditlog bench} counts them: by
 *           the median member, and by the busiest
 *   <tr><td>{@code busiest}, {@code sent}
 *       <td>Bytes on the wire per entry byte: through the busiest uplink, and sent by the mean member, by message type
 *   <tr><td>{@code blocks}, {@code per-block}
 *       <td>Blocks a second, and the mean node's operations for each: datagram batches, with their messages and
 *           packets, signature checks, and writes of the vote state
 *   <tr><td>{@code pending}, {@code up-ms}, {@code dn-ms}, {@code tcp}
 *       <td>In the timeline: entries without a receipt, the longest uplink and downlink queue at the end of the
 *           second, and the competing flow's Mbit/s
 * </table>
 *
 * <h2>The resource model</h2>
 *
 * <table>
 *   <tr><th>Part
 *       <th>Model
 *       <th>Left out
 *   <tr><td>Link
 *       <td>One drop-tail FIFO queue per member and direction, for all traffic. MTU 1500, with Ethernet, IP and
 *           transport headers
 *       <td>Fair queueing, bursts of random loss, jitter
 *   <tr><td>Datagrams
 *       <td>Batches, fragments and parity, with the production loss estimate, window and circuit breaker, and a socket
 *           buffer of 4 MiB
 *       <td>Limits on a peer's message rate
 *   <tr><td>TCP
 *       <td>Two connections per peer with the production queue limits and timeouts, a paced window like BBR's,
 *           acknowledgements and retransmissions
 *       <td>BBR's probing phases, heartbeats, reconnection
 *   <tr><td>Processor
 *       <td>One event loop and three compute threads, with a cost per send, packet, message, signature and byte
 *       <td>Garbage collection, threads that compete for cores, serving clients
 *   <tr><td>Disk
 *       <td>Blocks are written in order at a fixed rate
 *       <td>Vote state and reads do not wait behind blocks
 *   <tr><td>Client
 *       <td>Open loop, with the client library's time between bundles
 *       <td>Its send window and failover: it fills its home node's queue
 * </table>
 */
package org.balvane.auditlog.testkit.simulator.sweep;
