package org.balvane.auditlog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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

/** Sends one response from a virtual thread: whole if it is short, and otherwise in chunks at the pace of the caller. */
final class ResponseStream extends OutputStream {
    private static final int CHUNK_BYTES = 64 * 1024;

    private final Channel channel;
    private final Reply reply;
    private final ByteBuf buffer = Unpooled.buffer(8 * 1024);
    private boolean isChunked;

    private ResponseStream(Channel channel, Reply reply) {
        this.channel = channel;
        this.reply = reply;
    }

    /** Returns the result of the last write. */
    static ChannelFuture send(Channel channel, Reply reply) throws IOException {
        ResponseStream stream = new ResponseStream(channel, reply);
        reply.body().writeTo(stream);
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
        if (buffer.readableBytes() < CHUNK_BYTES) {
            return;
        }
        if (!isChunked) {
            isChunked = true;
            reply.headers().set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
            var _ = channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, reply.status(), reply.headers()));
        }
        ChannelFuture written = channel.writeAndFlush(new DefaultHttpContent(buffer.retainedDuplicate()))
                .awaitUninterruptibly();
        if (!written.isSuccess()) {
            throw new IOException("the connection is closed", written.cause());
        }
        buffer.clear();
    }
}
