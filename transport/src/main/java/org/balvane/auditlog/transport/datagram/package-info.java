/**
 * Votes, chunks and forwarded bundles as UDP datagrams with forward error correction, so that a lost packet costs no
 * retransmission.
 *
 * <p>The messages for one peer from one turn of the event loop form a batch. The batch is encrypted once with
 * AES-128-GCM, split into equal fragments, and extended by Reed-Solomon parity fragments; any {@code k}
 * fragments rebuild it. All peers' fragments leave in {@code sendmmsg} calls of about 192 KiB, with segmentation
 * offload.
 *
 * <table>
 *   <tr><th>Part
 *       <th>Layout
 *   <tr><td>Key frame, on the control connection
 *       <td>Version (u8, 1), token (8 bytes), AES key (16 bytes). Each side draws its sending key for each connection,
 *           and again after 2^38 bytes or 2^24 batches
 *   <tr><td>Datagram
 *       <td>Version (u8, 1), sender (u8), token, batch number (u32), batch length (u24), {@code k} (u8), index (u8),
 *           fragment
 *   <tr><td>Batch, before encryption
 *       <td>Newest batch received (u32), bitmap of the 64 newest (u64), fragments received (u32), then messages:
 *           channel (u8), length (u24), body. The nonce is the batch number
 * </table>
 *
 * <p>The bitmap is both the acknowledgement and the replay window, and the fragment count gives the loss rate that
 * sizes the parity. Heavy loss on most paths sizes it at once for all of them. Padded probes open a path and find its MTU among 1280, 1400, 1500 and the interface's (at most
 * 32,000). If none of these passes, as under IPsec, where Linux refuses segmentation offload, the path sends datagrams
 * of 1,200 bytes without offload. When long datagrams are lost and shorter ones arrive, new probes find the smaller
 * MTU within a tick and a round trip. A larger one is probed every minute.
 *
 * <table>
 *   <tr><th>Traffic moves to TCP when
 *       <th>Until
 *   <tr><td>A message exceeds 260 KiB, which holds a bundle with the largest sealed entry
 *       <td>
 *   <tr><td>The peer's unacknowledged bytes fill its window: 24 MiB divided by the peers, within 384 KiB to 1 MiB, and
 *           1 MiB more for {@code FORWARD}. For other classes it grows up to fourfold on a round trip of over 500 ms
 *       <td>The next acknowledgement
 *   <tr><td>Nothing is acknowledged for a round trip and 250 ms of sending
 *       <td>The next acknowledgement
 *   <tr><td>Nothing is acknowledged for 1 s
 *       <td>A probe is acknowledged
 *   <tr><td>Over 25%, or 12% on a saturated link, are lost in each of three consecutive samples of 400 fragments
 *       <td>A probe is acknowledged after a pause of 1 s, which doubles up to 8 s
 * </table>
 *
 * <p>Limits of this path:
 *
 * <ul>
 *   <li>It has a window and a circuit breaker, but no rate of its own. The node's congestion controller paces what
 *       consensus sends over it.
 *   <li>Parity assumes independent loss, so a sample in which three batches in a row were lost does not size it. A
 *       burst can take a whole batch; consensus then pulls the block or sends the vote again.
 *   <li>Batches are authenticated, fragments are not. A host on the path can spoil a batch, as it could drop it, but
 *       cannot read, alter or replay one. A host off the path lacks the token.
 * </ul>
 */
package org.balvane.auditlog.transport.datagram;
