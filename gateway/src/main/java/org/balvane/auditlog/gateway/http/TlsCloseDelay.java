package org.balvane.auditlog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a caller that half-closes a TLS connection get its responses. The TLS engine closes both directions when it reads
 * close_notify, so this handler holds back a final record that is short enough to be one until the responses are sent.
 */
final class TlsCloseDelay extends ByteToMessageDecoder {
    private static final int HEADER_BYTES = 5;
    private static final int LENGTH_OFFSET = 3;

    /** An encrypted alert with its padding. Other short records are only delayed. */
    private static final int MAX_ALERT_BYTES = 96;

    private final ConnectionHandler connection;
    private int remainingRecordBytes;

    TlsCloseDelay(ConnectionHandler connection) {
        this.connection = connection;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (remainingRecordBytes == 0) {
            if (input.readableBytes() < HEADER_BYTES) {
                return;
            }
            int recordBytes = HEADER_BYTES + input.getUnsignedShort(input.readerIndex() + LENGTH_OFFSET);
            CompletableFuture<Void> response = connection.findAwaitedResponse();
            if (response != null && recordBytes <= MAX_ALERT_BYTES && input.readableBytes() <= recordBytes) {
                var _ = response.thenRunAsync(
                        () -> context.pipeline()
                                .fireChannelRead(Unpooled.EMPTY_BUFFER)
                                .fireChannelReadComplete(),
                        context.executor());
                return;
            }
            remainingRecordBytes = recordBytes;
        }
        int length = Math.min(remainingRecordBytes, input.readableBytes());
        remainingRecordBytes -= length;
        output.add(input.readRetainedSlice(length));
    }
}
