package org.balvane.auditlog.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.balvane.auditlog.transport.tls.Identity;

/** One attempt to connect to a node. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Dial extends Handshake {
    /** TCP's own backoff would delay the attempt long after a partition has healed, so callers start a new one. */
    private static final int NETWORK_TIMEOUT_MILLIS = 1000;

    private final Identity.Node target;
    private final Hello hello;
    private final BooleanSupplier isNeeded;
    private final Acceptor acceptor;
    private final String address;
    private final CompletableFuture<Connection> result = new CompletableFuture<>();

    Dial(Endpoint endpoint, Identity.Node target, Purpose purpose, BooleanSupplier isNeeded, Acceptor acceptor) {
        super(endpoint);
        this.target = target;
        this.hello = new Hello(endpoint.getConfigurations().getOrigin(target.shard()), purpose, endpoint.getBootId());
        this.isNeeded = isNeeded;
        this.acceptor = acceptor;
        this.address = endpoint.getAddress(target);
    }

    CompletableFuture<Connection> start() {
        Sockets.resolveAddressAsync(address)
                .thenAcceptAsync(this::connect, endpoint.getEventLoop())
                .exceptionally(cause -> {
                    reportFailure(cause.getCause() == null ? cause : cause.getCause());
                    return null;
                });
        return result;
    }

    private void connect(InetSocketAddress socketAddress) {
        // TLS is added once TCP is connected, so that polling a node that is down costs only a system call.
        new Bootstrap()
                .group(endpoint.getEventLoop())
                .channelFactory((ChannelFactory<Channel>) Sockets::createChannel)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, NETWORK_TIMEOUT_MILLIS)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(socketAddress)
                .addListener((ChannelFutureListener) future -> {
                    if (future.isSuccess()) {
                        Sockets.setAcknowledgementTimeout(future.channel(), 2 * NETWORK_TIMEOUT_MILLIS);
                        endpoint.addConnection(future.channel(), true, this);
                    } else {
                        reportFailure(future.cause());
                    }
                });
    }

    @Override
    void onAuthenticated(Connection connection) throws RejectedConnectionException {
        if (!getPeer().equals(target)) {
            throw new RejectedConnectionException("the address belongs to " + getPeer() + "; expected " + target);
        }
        if (isNeeded.getAsBoolean()) {
            connection.sendFrame(Connection.HELLO, hello.encode());
        } else {
            connection.close("the connection is no longer needed");
        }
    }

    @Override
    void onHello(Connection connection, Hello reply) throws IOException {
        checkOrigin(reply.origin(), hello.origin());
        if (reply.purpose() != hello.purpose()) {
            throw new RejectedConnectionException("purpose is " + reply.purpose() + "; expected " + hello.purpose());
        }
        connection.establish(acceptor.accept(connection), Connection.MAX_MESSAGE_BYTES, endpoint.getNodeBudget());
        result.complete(connection);
    }

    @Override
    void fail(Connection connection, IOException cause) {
        reportFailure(cause);
    }

    @Override
    int getMaxOutboundLength() {
        return hello.purpose() == Purpose.CLIENT ? Connection.MAX_REQUEST_BYTES : Connection.MAX_MESSAGE_BYTES;
    }

    private void reportFailure(Throwable cause) {
        String message = "cannot connect to member " + target.member() + ", shard " + target.shard() + " at " + address
                + ": " + cause.getMessage();
        result.completeExceptionally(
                cause instanceof RejectedConnectionException
                        ? new RejectedConnectionException(message)
                        : new IOException(message, cause));
    }
}
