package org.balvane.auditlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.transport.Counters;
import org.jspecify.annotations.Nullable;

/** Rebuilds one sender's encrypted batches. It holds at most {@link #MAX_PARTIAL_COUNT} incomplete ones. */
final class Reassembler {
    static final int MAX_PARTIAL_COUNT = 4;

    private final List<PartialBatch> partials = new ArrayList<>(MAX_PARTIAL_COUNT);
    private final Counters counters;
    private final BufferPool buffers;

    Reassembler(Counters counters, BufferPool buffers) {
        this.buffers = buffers;
        this.counters = counters;
    }

    /** Returns whether a fragment with {@code header} would allocate a new batch. */
    boolean isFirstFragment(FragmentHeader header) {
        return findPartial(header) == null;
    }

    /** Adds a fragment. Once the batch is complete, returns it in an array that the caller releases to the pool. */
    @Nullable
    Bytes addFragment(FragmentHeader header, ByteBuf fragment) {
        if (header.dataCount() == 1) {
            // With one data fragment, every parity fragment is a copy of it.
            byte[] buffer = buffers.takeBuffer(header.batchLength());
            fragment.readBytes(buffer, 0, header.batchLength());
            return Bytes.wrap(buffer, 0, header.batchLength());
        }
        PartialBatch partial = findPartial(header);
        if (partial == null) {
            if (partials.size() == MAX_PARTIAL_COUNT) {
                partials.removeFirst();
            }
            partial = new PartialBatch(header);
            partials.add(partial);
        }
        Bytes batch = partial.addFragment(header.index(), fragment);
        if (batch != null) {
            partials.remove(partial);
        }
        return batch;
    }

    private @Nullable PartialBatch findPartial(FragmentHeader header) {
        // The newest is the likeliest.
        for (int index = partials.size() - 1; index >= 0; index--) {
            PartialBatch partial = partials.get(index);
            if (partial.first.batchNumber() == header.batchNumber()
                    && partial.first.batchLength() == header.batchLength()
                    && partial.first.dataCount() == header.dataCount()) {
                return partial;
            }
        }
        return null;
    }

    private final class PartialBatch {
        private final FragmentHeader first;
        private final byte[] data;
        private final @Nullable Bytes[] fragments;
        private int fragmentCount;
        private boolean hasParity;

        PartialBatch(FragmentHeader first) {
            this.first = first;
            this.data = buffers.takeBuffer(first.dataCount() * first.getFragmentLength());
            this.fragments = new Bytes[first.dataCount() + FragmentHeader.getMaxParityCount(first.dataCount())];
        }

        @Nullable
        Bytes addFragment(int index, ByteBuf input) {
            if (fragments[index] != null) {
                return null;
            }
            int length = first.getFragmentLength();
            boolean isParity = index >= first.dataCount();
            Bytes fragment = isParity ? Bytes.wrap(new byte[length]) : Bytes.wrap(data, index * length, length);
            input.readBytes(fragment.array(), fragment.offset(), length);
            fragments[index] = fragment;
            hasParity |= isParity;
            if (++fragmentCount < first.dataCount()) {
                return null;
            }
            if (!hasParity) {
                return Bytes.wrap(data, 0, first.batchLength());
            }
            counters.add(Counters.Counter.REPAIRED_BATCHES, 1);
            return ReedSolomon.decodeInto(fragments, first.dataCount(), first.batchLength(), data);
        }
    }
}
