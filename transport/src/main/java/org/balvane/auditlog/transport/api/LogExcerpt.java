package org.balvane.auditlog.transport.api;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.merkle.RangeProof;

/**
 * Consecutive entries of a shard.
 *
 * @param proof ties the entries' leaves to the checkpoint of the enclosing page
 * @param headers proves each entry's log time; it starts at a block before the first entry and covers the last
 */
public record LogExcerpt(List<Run> runs, RangeProof proof, CertifiedRange headers) implements Encodable {
    /** The least that an entry counts toward the size of a page. It bounds the hashing and the heap that tiny entries cost a reader. */
    public static final int MIN_ENTRY_COST_BYTES = 128;

    private static final int MAX_ENTRY_COUNT = (4 << 20) / MIN_ENTRY_COST_BYTES;
    private static final int MAX_HEADER_BYTES = 384;
    private static final int MAX_PROOF_AND_SIGNATURE_BYTES = 14 * 1024;

    /** Consecutive entries of one producer, whose state before the first is {@code start}. */
    public record Run(ProducerId producer, ProducerState start, List<Entry> entries) implements Encodable {
        public static final int FIXED_LENGTH = 8 + 8 + Hash.LENGTH + 4;

        static Run readFrom(Decoder decoder, int maxEntryCount) {
            return new Run(
                    ProducerId.readFrom(decoder),
                    ProducerState.readFrom(decoder),
                    decoder.readList("entry", maxEntryCount, Entry::readFrom));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(producer).write(start).writeList(entries);
        }
    }

    public static LogExcerpt readFrom(Decoder decoder) {
        List<Run> runs = new ArrayList<>();
        int runCount = FormatException.checkRange("run count", decoder.readU32(), 0, MAX_ENTRY_COUNT);
        for (int entryCount = 0;
                runs.size() < runCount;
                entryCount += runs.getLast().entries().size()) {
            runs.add(Run.readFrom(decoder, MAX_ENTRY_COUNT - entryCount));
        }
        return new LogExcerpt(List.copyOf(runs), RangeProof.readFrom(decoder), CertifiedRange.readFrom(decoder));
    }

    public int getEntryCount() {
        return runs.stream().mapToInt(run -> run.entries().size()).sum();
    }

    /** Returns the excerpt that answers {@link Request.ReadMember}. */
    public LogExcerpt hashOtherMembers(int member) {
        return new LogExcerpt(
                runs.stream()
                        .map(run -> run.producer().member() == member
                                ? run
                                : new Run(
                                        run.producer(),
                                        run.start(),
                                        run.entries().stream()
                                                .map(entry -> new Entry(
                                                        entry.key(),
                                                        Hash.compute(entry.data())
                                                                .toBytes()))
                                                .toList()))
                        .toList(),
                proof,
                headers);
    }

    int estimateLength() {
        int length = MAX_PROOF_AND_SIGNATURE_BYTES + (headers.ancestors().size() + 1) * MAX_HEADER_BYTES;
        for (Run run : runs) {
            length += Run.FIXED_LENGTH;
            for (Entry entry : run.entries()) {
                length += entry.getEncodedLength();
            }
        }
        return length;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeList(runs).write(proof).write(headers);
    }
}
