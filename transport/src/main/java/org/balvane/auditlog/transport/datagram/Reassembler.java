package org.balvane.auditlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.transport.Counters;
import org.balvane.auditlog.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** Rebuilds one sender's encrypted batches. It holds at most {@link #MAX_PARTIAL_COUNT} incomplete ones. */
final class Reassembler {
    static final int MAX_PARTIAL_COUNT = 4;

    /** The longest batch takes this long at 1 Mbit/s. */
    static final int MAX_TICK_COUNT = 2000 / Endpoint.TICK_MILLIS;

    private final List<PartialBatch> partials = new ArrayList<>(MAX_PARTIAL_COUNT);
    private final Counters counters;
    private final BufferPool buffers;

    Reassembler(Counters counters, BufferPool buffers) {
        this.buffers = buffers;
        this.counters = counters;
    }

    /** Returns whether a fragment with {@code header} would allocate a new batch. */
    boolean isFirstFragment(FragmentHeader header) {
        return header.dataCount() == 1 || findPartial(header) == null;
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
        if (!partial.addFragment(header.index(), fragment)) {
            return null;
        }
        partials.remove(partial);
        return partial.rebuildBatch();
    }

    /** Forgets the batches that are lost. They would otherwise hold up to 1 MiB per peer. */
    void advanceTick() {
        partials.removeIf(partial -> ++partial.tickCount > MAX_TICK_COUNT);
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
        private final int fragmentLength;
        private final byte[] data;
        private final boolean[] hasData;

        /** By fragment index. Most batches are complete before their parity arrives, and never allocate it. */
        private @Nullable Bytes @Nullable [] fragments;

        private int fragmentCount;
        private int tickCount;

        PartialBatch(FragmentHeader first) {
            this.first = first;
            this.fragmentLength = first.getFragmentLength();
            this.data = buffers.takeBuffer(first.dataCount() * fragmentLength);
            this.hasData = new boolean[first.dataCount()];
        }

        /** Returns whether the batch can now be rebuilt. */
        boolean addFragment(int index, ByteBuf input) {
            if (index >= hasData.length) {
                addParity(index, input);
            } else if (!hasData[index]) {
                hasData[index] = true;
                input.readBytes(data, index * fragmentLength, fragmentLength);
                fragmentCount++;
            }
            return fragmentCount == hasData.length;
        }

        Bytes rebuildBatch() {
            if (fragments == null) {
                return Bytes.wrap(data, 0, first.batchLength());
            }
            for (int index = 0; index < hasData.length; index++) {
                fragments[index] = hasData[index] ? Bytes.wrap(data, index * fragmentLength, fragmentLength) : null;
            }
            counters.add(Counters.Counter.REPAIRED_BATCHES, 1);
            return ReedSolomon.decodeInto(fragments, hasData.length, first.batchLength(), data);
        }

        private void addParity(int index, ByteBuf input) {
            if (fragments == null) {
                fragments = new Bytes[hasData.length + FragmentHeader.getMaxParityCount(hasData.length)];
            }
            if (fragments[index] == null) {
                fragments[index] = Bytes.wrap(ByteBufUtil.getBytes(input));
                fragmentCount++;
            }
        }
    }
}
