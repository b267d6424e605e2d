package org.balvane.auditlog.format.index;

import java.util.List;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;

/**
 * Commits to one run of the lookup index. It follows from the entries alone, so all honest nodes have the same.
 *
 * @param pageRoot the Merkle root over the pages of its {@link Postings}
 * @param rows count each entry once
 */
public record RunHeader(RunId id, long postingCount, Hash pageRoot, List<Row> rows) implements Encodable {
    public static final int MAX_ROWS_PER_MEMBER = 80;

    /** The number of a group's entries, and the indexes of the first and the last. */
    public record Row(EntryGroup group, long entryCount, long firstIndex, long lastIndex) implements Encodable {
        /** Returns the row of this group with the entries of {@code other} too. */
        public Row add(Row other) {
            return new Row(
                    group,
                    entryCount + other.entryCount,
                    Math.min(firstIndex, other.firstIndex),
                    Math.max(lastIndex, other.lastIndex));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(group).writeI64(entryCount).writeI64(firstIndex).writeI64(lastIndex);
        }
    }

    public static RunHeader readFrom(Decoder decoder) {
        return new RunHeader(
                RunId.readFrom(decoder),
                decoder.readU64(),
                decoder.readHash(),
                decoder.readList(
                        "group",
                        Limits.MAX_MEMBER_COUNT * MAX_ROWS_PER_MEMBER,
                        input -> new Row(
                                EntryGroup.readFrom(input), input.readU64(), input.readU64(), input.readU64())));
    }

    public Hash computeHash() {
        return Hash.compute(encode());
    }

    public long getPageCount() {
        return Postings.getPageCount(postingCount);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(id).writeI64(postingCount).write(pageRoot).writeList(rows);
    }
}
