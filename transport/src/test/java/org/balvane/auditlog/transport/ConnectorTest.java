package org.balvane.auditlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In simulated time, a caller repeats each failed attempt at once. */
@SuppressWarnings("FutureReturnValueIgnored")
class ConnectorTest {
    private static final InetSocketAddress ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    private static final long UNREACHABLE_MILLIS = 3_600_000;
    private static final int STEP_MILLIS = 10;

    private final EmbeddedChannel clock = new EmbeddedChannel();
    private final Connector connector = new Connector(clock.eventLoop(), _ -> openSocket());
    private final List<Channel> sockets = new ArrayList<>();
    private final List<Channel> connected = new ArrayList<>();
    private long roundTripMillis;
    private int failureCount;

    @BeforeEach
    void freezeTime() {
        clock.freezeTime();
    }

    @ParameterizedTest
    @ValueSource(longs = {70, 950, 1100, 2500, 4000})
    void connectsOverALongRoundTrip(long pathMillis) {
        roundTripMillis = pathMillis;
        connectWithRetries();
        runFor(2 * pathMillis + 1000);
        assertThat(connected).hasSize(1);
        assertThat(sockets).filteredOn(Channel::isOpen).isEqualTo(connected);
    }

    @Test
    void retriesAnUnreachableAddressEverySecondWithTwoSockets() {
        roundTripMillis = 1500;
        connectWithRetries();
        runFor(4000);
        connected.getFirst().close();

        roundTripMillis = UNREACHABLE_MILLIS;
        failureCount = 0;
        connectWithRetries();
        runFor(7500);
        assertThat(failureCount).as("one after 3 s, and then one a second").isEqualTo(5);
        assertThat(sockets).filteredOn(Channel::isOpen).hasSize(2);
    }

    private void connectWithRetries() {
        connector.connect(ADDRESS, connected::add, _ -> {
            failureCount++;
            connectWithRetries();
        });
    }

    private ChannelFuture openSocket() {
        EmbeddedChannel socket = new EmbeddedChannel();
        sockets.add(socket);
        ChannelPromise promise = socket.newPromise();
        socket.closeFuture().addListener(_ -> promise.cancel(false));
        clock.eventLoop().schedule(() -> promise.trySuccess(), roundTripMillis, TimeUnit.MILLISECONDS);
        return promise;
    }

    private void runFor(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
            clock.advanceTimeBy(STEP_MILLIS, TimeUnit.MILLISECONDS);
            clock.runScheduledPendingTasks();
        }
    }
}
