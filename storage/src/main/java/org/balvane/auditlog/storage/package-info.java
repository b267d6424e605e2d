/**
 * A node's data directory. docs/storage.md lists its paths, and docs/formats.md specifies the segments.
 *
 * <p>{@code <range>} is {@code <first height>-<last height>-<first index>-<end index>} in decimal, padded to 12, 12,
 * 15 and 15 digits. The last height is included and the end index is not. {@code <bucket>} is the last height divided
 * by 2^18, padded to 7 digits.
 *
 * <p>{@code copy-marker} holds its own birth time ({@code i64} nanoseconds and their CRC-32C), which a copy changes
 * and a reboot, remount, rename or {@code chown} does not. The node replaces it at its start, at its stop and every 5
 * s. {@code votes} ends with such a record of its own. {@code creation-marker} is such a file from the creation of
 * the directory until its first start.
 *
 * <p>{@code generation} holds the genesis hash, a growing {@code i64} and their CRC-32C. So does the node's file in
 * {@code generations/} beside the genesis file, which is written second.
 *
 * <h2>Start-up and recovery</h2>
 *
 * <p>An ordinary start reads the vote file and the open segment, and no sealed segment. Every write of the vote file
 * records how much of the open segment was synced, and the record is refreshed within a second.
 *
 * <table>
 *   <tr><th>Found
 *       <th>Meaning
 *       <th>Action
 *   <tr><td>An invalid record after the synced length
 *       <td>A torn write
 *       <td>Cut it
 *   <tr><td>An invalid record or the end of the file before the synced length, or an unreadable sector
 *       <td>Damage
 *       <td>Report it, move the rest of the file to {@code damaged/} in steps of 1 MiB, and recover as a node that
 *           lost data
 *   <tr><td>No open segment
 *       <td>Damage
 *       <td>Report it, and recover as a node that lost data, from the start of the last sealed segment. No sealed
 *           segment or prune marker changes
 *   <tr><td>A file of which no page is readable
 *       <td>A failing device
 *       <td>Change nothing, and fail with the file's name
 *   <tr><td>A vote slot with valid sectors of different writes
 *       <td>A torn write
 *       <td>Use the other slot
 *   <tr><td>An invalid or unreadable sector in the newest vote slot
 *       <td>Damage
 *       <td>Use the other slot, and recover as a node that lost data
 *   <tr><td>An empty or missing directory
 *       <td>A lost disk
 *       <td>Recover as a node that lost data
 *   <tr><td>Two open segments
 *       <td>A crash while sealing
 *       <td>Seal the older one
 * </table>
 *
 * <p>A node that lost data counts toward no quorum until it has caught up; see the protocol. Only a directory that was
 * initialized for a new cluster starts empty without that. Damage to blocks synced after the last write of the vote
 * file, which is normally milliseconds before a crash, looks like a torn write. No lock or commit vote depends on
 * those blocks, but a prepare vote may. The node gets its newest prepare vote back from its peers, keeps to that
 * vote's chain, and reports a rollback.
 *
 * <p>After a failed write or sync the store acknowledges nothing more. The node stops signing and reopens it when the
 * disk works. A write also fails if its file was deleted or replaced, so a node whose directory is deleted recovers as
 * after a lost disk.
 *
 * <h2>Repair</h2>
 *
 * <p>A damaged segment is replaced, and its file is kept in {@code damaged/}. Only a failed check or read of its own
 * content counts as damage; a failed write of its index is retried. The gap that a node leaves when it continues from
 * a snapshot is filled too, newest part first, and reads in it are refused until then. What no source can supply is
 * retried at intervals that grow to 5 minutes. A retry also finds segments that were copied in from an archive. An
 * incomplete copy counts as missing. It is reported as damage and replaced only after 30 s without a write.
 *
 * <table>
 *   <tr><th>Rule
 *       <th>Detail
 *   <tr><td>A signed block stays on the disk
 *       <td>A node may have signed a block that was committed without its knowledge. When it installs a snapshot, it
 *           links its open segment into {@code retained/}. It drops the committed blocks from that file, and later the
 *           rest, once their heights are expired, pruned, or in a sealed segment that passes a scrub
 *   <tr><td>Local blocks come first
 *       <td>Repair takes the intact blocks of retained and damaged files and of overlapping segments, and asks peers
 *           for the rest. A retained block joins the log, and is served, once the gap above it is filled
 *   <tr><td>No source is trusted
 *       <td>The blocks must form the hash chain that ends at a checkpoint the node already holds, and every leader
 *           signature must be valid. A valid checkpoint must follow the end of each epoch, and every 4,096 blocks or
 *           256 MiB
 *   <tr><td>No peer can hold it up
 *       <td>One peer supplies the blocks up to the next checkpoint, normally 1 MiB, so a false block costs only that
 *           run. The next run goes to the peer that has used the least time. For one segment a peer gets 8 s plus the
 *           time it has used before, at most 10 minutes
 *   <tr><td>Slow links work
 *       <td>A response may take 10 s, or twice the peer's previous time, up to 5 minutes. A node serves at most 48
 *           MiB/s
 *   <tr><td>New blocks come first
 *       <td>A backfill pauses when less than a quarter of the disk, at most 64 GiB, is free. {@code archive} and
 *           {@code prune} make room
 *   <tr><td>A gap hides nothing else
 *       <td>If the peers have pruned a gap, they supply the tree hashes that the proofs of earlier entries need
 * </table>
 *
 * <p>A node with a gap or a damaged segment votes, but {@code status} counts it as a failure. The exception is a range
 * that {@code f + 1} members have pruned or expired, which an honest member has therefore archived; one member
 * suffices if all nodes answer and none holds any of the range. A gap that every node has, with none of its blocks in
 * a retained or damaged file, is named but not counted, since only an archive can fill it. The metrics
 * {@code auditlog_damage_reports_total} and {@code auditlog_missing_blocks} show damage and gaps, the latter with the
 * same exception, and the node's log names the files.
 *
 * <h2>Segments</h2>
 *
 * <p>A node stores a CHECKPOINT record for each commit that adds entries, within 75 ms, and otherwise at the first
 * commit after 64 blocks. It stores a SNAPSHOT record every 4 to 32 MiB or 1,024 blocks, which bounds the replay at a
 * restart. Consecutive segments meet at one checkpoint. They can overlap in an archive, or after an open segment was
 * lost.
 *
 * <h2>Index and vote file</h2>
 *
 * <p>Verification needs neither. An index is the segment's START record, a record of type 4 (the last
 * {@code CertifiedHeader}, the 8-byte offset at which the last block ends, and each table's 4-byte count of values),
 * and the tables in 4,096-byte pages. A page holds 511 8-byte values, its 4-byte number and a CRC-32C. Each table
 * starts on a new page.
 *
 * <table>
 *   <tr><th>Table
 *       <th>Row
 *   <tr><td>Blocks
 *       <td>Record offset, first 8 bytes of the header hash, tree size, log time
 *   <tr><td>Checkpoints
 *       <td>Height, record offset
 *   <tr><td>Leaves
 *       <td>Leaf hash
 *   <tr><td>Nodes
 *       <td>Root of each subtree of 16 or more leaves that ends in the segment, in post-order
 *   <tr><td>Bundles
 *       <td>Producer, first sequence number, first index, entry count
 *   <tr><td>Producers, keys
 *       <td>The CRC-32C of the producer or routing key, then the row in Bundles or Leaves; sorted as signed values
 * </table>
 *
 * <p>The vote file has two slots of 136 KiB, written in turn. Each 512-byte sector holds a CRC-32C of its other bytes,
 * the version, the 8-byte number of the write, the 2-byte sector count of the write, and 497 bytes of data. The data
 * is {@code Origin}, the member, whether no loss is outstanding, the open segment's start height and synced length,
 * and the vote state. The vote state is written as version 5; versions 1 to 4 still open.
 *
 * <p>The {@code headers} file is one record of type 5 with three lists of {@code SignedHeader}: those of elected
 * leaders' blocks, other authentic ones, and unverified ones of later epochs. A damaged one is reported and moved to
 * {@code damaged/}; no vote depends on it. A pruned segment's {@code .headers} file has one record of type 5 with a
 * {@code SignedHeader} for each height, each padded with zeros to the length of the longest.
 */
package org.balvane.auditlog.storage;
