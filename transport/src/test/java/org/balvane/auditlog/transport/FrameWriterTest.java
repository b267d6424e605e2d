package org.balvane.auditlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.junit.jupiter.api.Test;

class FrameWriterTest {
    private static final Bytes BODY = TestNetwork.createRandomBytes(100_000);

    private final FrameWriter writer = new FrameWriter();

    @Test
    void sharesConnectionBetweenForegroundAndBackground() {
        IntStream.range(10, 14).forEach(type -> writer.add(type, BODY, new Scheduling(true, 1000)));
        IntStream.range(0, 2).forEach(type -> writer.add(type, BODY, Scheduling.RELIABLE));
        assertThat(readTypes(Unpooled.buffer())).containsExactly(0, 10, 1, 11, 12, 13);
    }

    @Test
    void dropsExpiredFramesButFinishesTheOneInProgress() {
        Scheduling brief = new Scheduling(false, Endpoint.TICK_MILLIS);
        writer.add(0, BODY, brief);
        writer.add(1, BODY, brief);
        writer.add(2, BODY, Scheduling.RELIABLE);
        ByteBuf stream = Unpooled.buffer();
        writeBatch(stream);
        Counters counters = new Counters();
        writer.advanceTick(counters);
        writer.add(3, BODY, brief);
        writer.advanceTick(counters);
        assertThat(readTypes(stream)).containsExactly(0, 2, 3);
        assertThat(counters.get(Counters.Counter.DROPPED_BYTES)).isEqualTo(BODY.length());
    }

    @Test
    void countsTheHeapOfShortFrames() {
        Bytes body = new Encoder().writeU8(1).toBytes();
        IntStream.range(0, 1000).forEach(_ -> writer.add(0, body, Scheduling.RELIABLE));
        assertThat(writer.getHeldBytes()).isGreaterThan(1000L * body.array().length);
        writeBatch(Unpooled.buffer());
        assertThat(writer.getHeldBytes()).isZero();
    }

    private void writeBatch(ByteBuf stream) {
        ByteBuf batch = writer.removeBatch(ByteBufAllocator.DEFAULT);
        stream.writeBytes(batch);
        batch.release();
    }

    private List<Integer> readTypes(ByteBuf stream) {
        while (writer.getQueuedBytes() > 0) {
            writeBatch(stream);
        }
        FrameReader reader = new FrameReader((_, _, _) -> true);
        List<Integer> types = new ArrayList<>();
        while (stream.isReadable()) {
            assertThat(reader.readFrame(stream, BODY.length())).isEqualTo(BODY);
            types.add(reader.getType());
        }
        return types;
    }
}
