package org.balvane.auditlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Mutations;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.transport.Counters;
import org.balvane.auditlog.transport.TestNetwork;
import org.junit.jupiter.api.Test;

class ReassemblerTest {
    @Property(tries = 100)
    void rebuildsBatchFromAnyDataCountFragments(
            @ForAll @IntRange(min = 17, max = 260_000) int length,
            @ForAll @IntRange(max = 32) int parityCount,
            @ForAll long seed) {
        Bytes batch = TestNetwork.createRandomBytes(length);
        int dataCount = Math.ceilDiv(length, 1213);
        List<ByteBuf> datagrams = new ArrayList<>();
        for (Bytes fragment : ReedSolomon.encode(batch, dataCount, dataCount + parityCount)) {
            ByteBuf datagram = Unpooled.buffer();
            new FragmentHeader(3, seed, 1, length, dataCount, 0).writeTo(datagram, datagrams.size());
            datagrams.add(datagram.writeBytes(fragment.toByteArray()));
        }
        Collections.shuffle(datagrams, new Random(seed));
        Reassembler reassembler = new Reassembler(new Counters(), new BufferPool());
        for (int count = 1; count <= dataCount; count++) {
            ByteBuf datagram = datagrams.get(count - 1);
            assertThat(reassembler.addFragment(FragmentHeader.readFrom(datagram), datagram))
                    .isEqualTo(count == dataCount ? batch : null);
        }
    }

    @Test
    void forgetsOldestIncompleteBatch() {
        Reassembler reassembler = new Reassembler(new Counters(), new BufferPool());
        IntFunction<FragmentHeader> createHeader = number -> new FragmentHeader(0, 0, number, 200, 2, 0);
        for (int number = 1; number <= Reassembler.MAX_PARTIAL_COUNT + 1; number++) {
            reassembler.addFragment(createHeader.apply(number), Unpooled.wrappedBuffer(new byte[100]));
        }
        assertThat(reassembler.isFirstFragment(createHeader.apply(1))).isTrue();
        assertThat(reassembler.isFirstFragment(createHeader.apply(2))).isFalse();
    }

    @Test
    void forgetsAnIncompleteBatchAfterItsTimeout() {
        Reassembler reassembler = new Reassembler(new Counters(), new BufferPool());
        FragmentHeader header = new FragmentHeader(0, 0, 1, 200, 2, 0);
        reassembler.addFragment(header, Unpooled.wrappedBuffer(new byte[100]));

        for (int tick = 0; tick <= Reassembler.MAX_TICK_COUNT; tick++) {
            assertThat(reassembler.isFirstFragment(header)).isFalse();
            reassembler.advanceTick();
        }

        assertThat(reassembler.isFirstFragment(header)).isTrue();
    }

    @Test
    void rejectsFuzzedDatagramsOnlyWithFormatException() {
        Random random = new Random(1);
        Reassembler reassembler = new Reassembler(new Counters(), new BufferPool());
        int rejectedCount = 0;
        for (int i = 0; i < 100_000; i++) {
            byte[] valid = new byte[FragmentHeader.LENGTH + 10];
            new FragmentHeader(0, 0, 1, 30, 3, 0)
                    .writeTo(Unpooled.wrappedBuffer(valid).clear(), random.nextInt(5));
            ByteBuf datagram = Unpooled.wrappedBuffer(
                    Mutations.mutate(Bytes.wrap(valid), random).toByteArray());
            try {
                reassembler.addFragment(FragmentHeader.readFrom(datagram), datagram);
            } catch (FormatException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1, 99_999);
    }
}
