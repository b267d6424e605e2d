/**
 * The lookup index. Each node indexes the routing keys of its log in runs of 1,024 * 16^level entries, which follow
 * from the entries alone. docs/lookup.md says how a client uses them.
 *
 * <p>{@code data/lookup/<first index>-<level>.run} holds a run's postings, the tree over their pages, and its header.
 * A node builds a lost or damaged run again from its log or, if it lacks the entries, copies one that {@code f + 1}
 * members have.
 *
 * <table>
 *   <tr><th>Part
 *       <th>Definition
 *   <tr><td>Posting
 *       <td>48 bits of the SHA-256 of the stored key, and the {@code u32} offset in the run. The first entry of each
 *           {@code Kind} in 64 has another for that kind's encoding
 *   <tr><td>Page
 *       <td>256 postings in ascending order; a leaf of {@code page_root}
 *   <tr><td>{@code Kind}
 *       <td>{@code u8 member, bool is_sealed, u8 class}
 *   <tr><td>Header
 *       <td>{@code u8 level, u64 first_index, u64 posting_count, Hash page_root, list<Row>}
 *   <tr><td>{@code Row}
 *       <td>{@code Kind, u32 tag_secret_id, bytes recipient_ids, i64 key_prefix, u64 count, u64 first_index, u64
 *           last_index}. {@code key_prefix} is -1 except for the first 3 keys of class 3 or 32 of class 4
 * </table>
 */
package org.balvane.auditlog.custody.index;
