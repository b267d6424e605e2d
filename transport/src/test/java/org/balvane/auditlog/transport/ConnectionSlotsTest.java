package org.balvane.auditlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionSlotsTest {
    private final ConnectionSlots slots = new ConnectionSlots(4);

    @Test
    void aFloodingHostEvictsOnlyItsOwnConnections() {
        Channel other = addChannel("192.0.2.1");
        List<Channel> flood =
                Stream.generate(() -> addChannel("192.0.2.2")).limit(10).toList();

        assertThat(other.isOpen()).isTrue();
        assertThat(flood.stream().filter(Channel::isOpen)).containsExactlyElementsOf(flood.subList(7, 10));
        assertThat(slots.markAuthenticated(flood.getFirst())).isFalse();
    }

    @Test
    void refusesAConnectionWhileAllSlotsAreAuthenticated() {
        List<Channel> channels =
                Stream.generate(() -> addChannel("192.0.2.1")).limit(4).toList();
        channels.forEach(slots::markAuthenticated);

        assertThat(addChannel("192.0.2.2").isOpen()).isFalse();
        var _ = channels.getFirst().close();
        assertThat(addChannel("192.0.2.2").isOpen()).isTrue();
        assertThat(slots.getCount()).isEqualTo(4);
    }

    private Channel addChannel(String host) {
        Channel channel = new EmbeddedChannel(DefaultChannelId.newInstance()) {
            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(host, 1);
            }
        };
        assertThat(slots.tryAdd(channel)).isEqualTo(channel.isOpen());
        return channel;
    }
}
