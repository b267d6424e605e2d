package org.balvane.auditlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.balvane.auditlog.format.Bytes;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
    @Property(tries = 200)
    void readsWhatTheWriterWroteHoweverItIsSplit(
            @ForAll @Size(max = 8) List<@IntRange(max = 140_000) Integer> lengths, @ForAll long seed) {
        List<Bytes> expected =
                lengths.stream().map(TestNetwork::createRandomBytes).toList();
        FrameWriter writer = new FrameWriter();
        expected.forEach(body -> writer.add(body.length() % 256, body, Scheduling.RELIABLE));
        FrameReader reader = new FrameReader((_, _, _) -> true);
        Random random = new Random(seed);
        List<Bytes> actual = new ArrayList<>();
        while (writer.getQueuedBytes() > 0) {
            ByteBuf batch = writer.removeBatch(ByteBufAllocator.DEFAULT);
            while (batch.isReadable()) {
                ByteBuf piece = batch.readSlice(Math.min(batch.readableBytes(), 1 << random.nextInt(16)));
                while (piece.isReadable()) {
                    Bytes body = reader.readFrame(piece, 140_000);
                    if (body != null) {
                        assertThat(reader.getType()).isEqualTo(body.length() % 256);
                        actual.add(body);
                    }
                }
            }
            batch.release();
        }
        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void skipsAFilteredFrameWithoutBufferingIt() {
        FrameReader reader = new FrameReader((_, firstByte, _) -> firstByte != 7);
        int length = 1 << 20;

        assertThat(reader.readFrame(
                        Unpooled.buffer().writeInt(length).writeByte(0).writeByte(7), length))
                .isNull();
        assertThat(reader.getCapacity()).isZero();

        ByteBuf remainder =
                Unpooled.buffer().writeZero(length - 1).writeInt(1).writeByte(0).writeByte(8);
        assertThat(reader.readFrame(remainder, length)).isNull();
        assertThat(reader.readFrame(remainder, length)).isEqualTo(Bytes.wrap(new byte[] {8}));
    }

    @Test
    void doesNotAllocateTheDeclaredLength() {
        FrameReader reader = new FrameReader((_, _, _) -> true);
        reader.readFrame(
                Unpooled.buffer().writeInt(Connection.MAX_MESSAGE_BYTES).writeShort(0), Connection.MAX_MESSAGE_BYTES);
        assertThat(reader.getCapacity()).isLessThanOrEqualTo(1 << 20);
    }
}
