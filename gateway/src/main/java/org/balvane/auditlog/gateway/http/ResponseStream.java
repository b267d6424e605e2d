package org.balvane.auditlog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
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

/** Sends one response: whole if it is short or not streamed, and otherwise in chunks at the pace of the caller. */
final class ResponseStream extends OutputStream {
    private static final int INITIAL_BYTES = 8 * 1024;
    private static final int CHUNK_BYTES = 64 * 1024;

    private final Channel channel;
    private final Reply reply;
    private ByteBuf buffer;
    private boolean isChunked;

    private ResponseStream(Channel channel, Reply reply) {
        this.channel = channel;
        this.reply = reply;
        this.buffer = channel.alloc().ioBuffer(INITIAL_BYTES);
    }

    /** Returns the result of the last write. It blocks if the reply is streamed. */
    static ChannelFuture send(Channel channel, Reply reply) throws IOException {
        ResponseStream stream = new ResponseStream(channel, reply);
        try {
            reply.body().writeTo(stream);
        } catch (IOException | RuntimeException e) {
            stream.buffer.release();
            throw e;
        }
        if (stream.isChunked) {
            return channel.writeAndFlush(new DefaultLastHttpContent(stream.buffer));
        }
        reply.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, stream.buffer.readableBytes());
        return channel.writeAndFlush(new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, reply.status(), stream.buffer, reply.headers(), EmptyHttpHeaders.INSTANCE));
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
        if (!isChunked) {
            isChunked = true;
            reply.headers().set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
            var _ = channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, reply.status(), reply.headers()));
        }
        ChannelFuture written = channel.writeAndFlush(new DefaultHttpContent(buffer));
        buffer = channel.alloc().ioBuffer(CHUNK_BYTES + INITIAL_BYTES);
        if (!written.awaitUninterruptibly().isSuccess()) {
            throw new IOException("the connection is closed", written.cause());
        }
    }
}
