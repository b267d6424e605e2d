package org.balvane.auditlog.transport;

import io.netty.channel.ConnectTimeoutException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.balvane.auditlog.transport.tls.Identity;

/** One attempt to connect to a node, at each address of its host until one works. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Dial {
    /** How long one address is tried alone before the next one is tried too. */
    private static final int ADDRESS_DELAY_MILLIS = 250;

    private final Endpoint endpoint;
    private final Identity.Node target;
    private final Hello hello;
    private final BooleanSupplier isNeeded;
    private final Acceptor acceptor;
    private final String address;
    private final CompletableFuture<Connection> result = new CompletableFuture<>();
    private final Queue<InetSocketAddress> untriedAddresses = new ArrayDeque<>();
    private final List<Throwable> failures = new ArrayList<>();
    private int startedCount;

    /** Whether an address has proved to be the target's. Only its connection sends a hello. */
    private boolean isTargetFound;

    Dial(
            Endpoint endpoint,
            Identity.Node target,
            String address,
            Purpose purpose,
            BooleanSupplier isNeeded,
            Acceptor acceptor) {
        this.endpoint = endpoint;
        this.target = target;
        this.hello = purpose == Purpose.CONFIGURATIONS
                ? ConfigurationSender.createHello(endpoint, target)
                : endpoint.createHello(target.shard(), purpose);
        this.isNeeded = isNeeded;
        this.acceptor = acceptor;
        this.address = address;
    }

    CompletableFuture<Connection> start() {
        HostAddresses.resolveAllAsync(address)
                .thenAcceptAsync(
                        addresses -> {
                            untriedAddresses.addAll(addresses);
                            tryNextAddress();
                        },
                        endpoint.getEventLoop())
                .exceptionally(cause -> {
                    reportFailure(List.of(cause.getCause() == null ? cause : cause.getCause()));
                    return null;
                });
        return result;
    }

    private void tryNextAddress() {
        InetSocketAddress socketAddress = untriedAddresses.poll();
        if (socketAddress == null || isTargetFound) {
            return;
        }
        startedCount++;
        if (!untriedAddresses.isEmpty()) {
            endpoint.getEventLoop().schedule(this::tryNextAddress, ADDRESS_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
        // TLS is added once TCP is connected, so that polling a node that is down costs only a system call.
        endpoint.getConnector()
                .connect(
                        socketAddress,
                        channel -> endpoint.addConnection(channel, true, new AddressHandshake()),
                        this::recordAddressFailure);
    }

    private void recordAddressFailure(Throwable cause) {
        failures.add(cause);
        tryNextAddress();
        if (failures.size() == startedCount) {
            reportFailure(failures);
        }
    }

    private void reportFailure(List<Throwable> causes) {
        String message = "cannot connect to member " + target.member() + ", shard " + target.shard() + " at " + address
                + ": " + causes.stream().map(Throwable::getMessage).collect(Collectors.joining("; "));
        // A process may run behind an address that does not answer, whatever its other addresses say.
        Throwable cause = causes.stream()
                .filter(ConnectTimeoutException.class::isInstance)
                .findFirst()
                .orElse(causes.getFirst());
        result.completeExceptionally(
                causes.stream().anyMatch(RejectedConnectionException.class::isInstance)
                        ? new RejectedConnectionException(message)
                        : new IOException(message, cause));
    }

    final class AddressHandshake extends Handshake {
        private boolean isSelected;

        AddressHandshake() {
            super(Dial.this.endpoint);
        }

        @Override
        void onAuthenticated(Connection connection) throws RejectedConnectionException {
            if (!getPeer().equals(target)) {
                throw new RejectedConnectionException("the address belongs to " + getPeer() + "; expected " + target);
            }
            isSelected = !isTargetFound;
            isTargetFound = true;
            if (isSelected && isNeeded.getAsBoolean()) {
                connection.sendFrame(Connection.HELLO, hello.encode());
            } else {
                connection.close("the connection is no longer needed");
            }
        }

        @Override
        void onHello(Connection connection, Hello reply) throws IOException {
            checkOrigin(reply.origin(), hello.origin());
            if (reply.purpose() != hello.purpose()) {
                throw new RejectedConnectionException(
                        "purpose is " + reply.purpose() + "; expected " + hello.purpose());
            }
            connection.establish(acceptor.accept(connection), Connection.MAX_MESSAGE_BYTES, endpoint.getNodeBudget());
            result.complete(connection);
        }

        @Override
        void fail(Connection connection, IOException cause) {
            if (isSelected) {
                reportFailure(List.of(cause));
            } else {
                recordAddressFailure(cause);
            }
        }

        @Override
        int getMaxOutboundLength() {
            return hello.purpose() == Purpose.CLIENT ? Connection.MAX_REQUEST_BYTES : Connection.MAX_MESSAGE_BYTES;
        }
    }
}
