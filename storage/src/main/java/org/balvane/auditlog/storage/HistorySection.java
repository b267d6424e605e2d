package org.balvane.auditlog.storage;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/** Consecutive committed blocks that {@link LogHistory} queries as a unit: a segment, or a coded range. Every position lies in it. */
public interface HistorySection {
    /** Where a sequence number lies relative to its producer's entries in one section. */
    record SequenceProbe(boolean hasEarlier, boolean hasLater, OptionalLong leafIndex) {}

    interface Query<T> {
        T run(HistorySection section) throws IOException;
    }

    SegmentRange getRange();

    /** Returns the header before the first block, or null if that is genesis. */
    @Nullable
    BlockHeader readStartHeader() throws IOException;

    long getEndTimeMillis();

    /** Returns the height of the first block whose log time is at least {@code timeMillis}. */
    long findFirstHeightAt(long timeMillis) throws IOException;

    /** Returns the number of leaves before that block. */
    long findFirstIndexAt(long timeMillis) throws IOException;

    long findHeightOfLeaf(long leafIndex) throws IOException;

    Block readBlock(long height, IntFunction<byte[]> allocate) throws IOException;

    SignedHeader readSignedHeader(long height) throws IOException;

    BlockHeader readHeader(long height) throws IOException;

    /** Reads the headers from {@code firstHeight} to a stored checkpoint, of which there are about {@code targetCount} at most. */
    CertifiedRange readHeaders(long firstHeight, int targetCount) throws IOException;

    /** Returns the first stored checkpoint at or above {@code height}. */
    CertifiedHeader readCheckpoint(long height) throws IOException;

    /** Returns the root of a subtree that ends in this section or is part of its start frontier. */
    Optional<Hash> findSubtreeRoot(int level, long index) throws IOException;

    SequenceProbe probeSequence(ProducerId producer, long sequence) throws IOException;

    /** Returns, in order, the leaves whose routing key has the same digest as {@code key}. */
    LongStream findKeyCandidates(Bytes key) throws IOException;

    ProducerId findProducer(long leafIndex) throws IOException;
}
