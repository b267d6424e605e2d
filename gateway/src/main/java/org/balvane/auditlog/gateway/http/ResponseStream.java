package org.balvane.auditlog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;

/**
 * Sends one response: whole if it is short or not streamed, and otherwise in parts at the pace of the caller. HTTP/1.0
 * has no chunks, so there the end of the connection ends such a body.
 */
final class ResponseStream extends OutputStream {
    private static final int INITIAL_BYTES = 8 * 1024;
    private static final int CHUNK_BYTES = 64 * 1024;

    private final Channel channel;
    private final Reply reply;
    private final HttpVersion requestVersion;
    private final TransferMeter meter;
    private ByteBuf buffer;
    private boolean isStarted;

    private ResponseStream(Channel channel, Reply reply, HttpVersion requestVersion, TransferMeter meter) {
        this.channel = channel;
        this.reply = reply;
        this.requestVersion = requestVersion;
        this.meter = meter;
        this.buffer = channel.alloc().ioBuffer(INITIAL_BYTES);
    }

    /**
     * Returns the result of the last write, after which the connection must close if the reply's headers say so. It
     * blocks if the reply is streamed.
     */
    static ChannelFuture send(Channel channel, Reply reply, HttpVersion requestVersion, TransferMeter meter)
            throws IOException {
        ResponseStream stream = new ResponseStream(channel, reply, requestVersion, meter);
        try {
            reply.body().writeTo(stream);
        } catch (IOException | RuntimeException e) {
            stream.buffer.release();
            throw e;
        }
        meter.startWait();
        return stream.writeLastPart().addListener(_ -> meter.finishTransfer());
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] array, int offset, int length) throws IOException {
        buffer.writeBytes(array, offset, length);
        if (!reply.isStreamed() || buffer.readableBytes() < CHUNK_BYTES) {
            return;
        }
        if (!isStarted) {
            writeHeaders();
        }
        int partLength = buffer.readableBytes();
        meter.startWait();
        ChannelPromise written = channel.newPromise();
        // The time until this thread runs again is not the caller's.
        CompletableFuture<Void> measured = new CompletableFuture<>();
        var _ = written.addListener(_ -> {
            meter.finishWait(partLength);
            measured.complete(null);
        });
        var _ = channel.writeAndFlush(new DefaultHttpContent(buffer), written);
        buffer = channel.alloc().ioBuffer(CHUNK_BYTES + INITIAL_BYTES);
        measured.join();
        if (!written.isSuccess()) {
            throw new IOException("the connection is closed", written.cause());
        }
    }

    private void writeHeaders() {
        isStarted = true;
        if (requestVersion.equals(HttpVersion.HTTP_1_0)) {
            reply.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            channel.eventLoop().execute(() -> setResetOnClose(true));
        } else {
            reply.headers().set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        }
        var _ = channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, reply.status(), reply.headers()));
    }

    private ChannelFuture writeLastPart() {
        if (isStarted) {
            return channel.writeAndFlush(new DefaultLastHttpContent(buffer))
                    .addListener(written -> setResetOnClose(!written.isSuccess()));
        }
        reply.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, buffer.readableBytes());
        return channel.writeAndFlush(new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, reply.status(), buffer, reply.headers(), EmptyHttpHeaders.INSTANCE));
    }

    /** Without a length or chunks, only a TCP reset tells the caller that a body is incomplete. Runs on the event loop. */
    private void setResetOnClose(boolean isEnabled) {
        if (channel.isActive()) {
            channel.config().setOption(ChannelOption.SO_LINGER, isEnabled ? 0 : -1);
        }
    }
}
