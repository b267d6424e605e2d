package org.balvane.auditlog.testkit.faults.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.balvane.auditlog.transport.Sockets;

/** A TCP connection under CUBIC that sends as fast as it can, as a member's other traffic would. */
public final class BulkFlow implements AutoCloseable {
    private static final int WRITE_BYTES = 64 * 1024;

    private final EventLoopGroup eventLoops = Sockets.createEventLoops("bulk-flow", 1);
    private final LongAdder receivedBytes = new LongAdder();

    /** Starts to send from the namespace of member {@code source} to that of member {@code destination}. */
    public void start(int source, int destination) throws IOException, InterruptedException, ExecutionException {
        ServerChannel listener = VirtualNetwork.callInNamespace(destination, Sockets::createServerChannel);
        new ServerBootstrap()
                .group(eventLoops)
                .channelFactory(() -> listener)
                .childHandler(new Receiver())
                .bind(new InetSocketAddress(VirtualNetwork.getAddress(destination), 0))
                .sync();
        Channel sender = VirtualNetwork.callInNamespace(source, Sockets::createChannel);
        if (!Sockets.setCongestionControl(sender, "cubic")) {
            throw new IOException("the socket of the bulk flow does not support TCP_CONGESTION");
        }
        new Bootstrap()
                .group(eventLoops)
                .channelFactory(() -> sender)
                .handler(new Sender())
                .connect(listener.localAddress())
                .sync();
    }

    public long getReceivedBytes() {
        return receivedBytes.sum();
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static final class Sender extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            writeNextBuffer(context);
        }

        private static void writeNextBuffer(ChannelHandlerContext context) {
            context.writeAndFlush(context.alloc().directBuffer(WRITE_BYTES).writeZero(WRITE_BYTES))
                    .addListener(write -> {
                        if (write.isSuccess()) {
                            context.executor().execute(() -> writeNextBuffer(context));
                        }
                    });
        }
    }

    @ChannelHandler.Sharable
    private final class Receiver extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            receivedBytes.add(input.readableBytes());
        }
    }
}
