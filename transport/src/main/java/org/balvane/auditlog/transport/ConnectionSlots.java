package org.balvane.auditlog.transport;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits the open connections of an HTTP listener. An anonymous connection keeps its slot only until a new connection needs it.
 * Thread-safe.
 */
public final class ConnectionSlots {
    private final int maxCount;
    private final Set<Channel> authenticatedChannels = new HashSet<>();

    // Both hold the anonymous connections, oldest first.
    private final SequencedMap<Channel, InetAddress> addressesByChannel = new LinkedHashMap<>();
    private final Map<InetAddress, SequencedSet<Channel>> channelsByAddress = new HashMap<>();

    public ConnectionSlots(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Adds {@code channel} as anonymous until it closes. Closes it and returns false if all slots are authenticated. */
    public boolean tryAdd(Channel channel) {
        Channel evicted = channel.remoteAddress() instanceof InetSocketAddress remote
                ? assignSlot(channel, remote.getAddress())
                : channel;
        var _ = channel.closeFuture().addListener(_ -> releaseSlot(channel));
        if (evicted != null) {
            var _ = evicted.close();
        }
        return !channel.equals(evicted);
    }

    /** Exempts {@code channel} from eviction. Returns false if it is already evicted, and so about to close. */
    public synchronized boolean markAuthenticated(Channel channel) {
        return removeAnonymous(channel) && authenticatedChannels.add(channel);
    }

    public synchronized int getCount() {
        return authenticatedChannels.size() + addressesByChannel.size();
    }

    /** Returns the connection that must close, if any. */
    private synchronized @Nullable Channel assignSlot(Channel channel, InetAddress address) {
        Channel evicted = null;
        if (getCount() >= maxCount) {
            if (addressesByChannel.isEmpty()) {
                return channel;
            }
            // A host that holds most anonymous slots evicts only its own connections, however fast it connects.
            SequencedSet<Channel> own = channelsByAddress.get(address);
            evicted = own != null && 2 * own.size() >= addressesByChannel.size()
                    ? own.getFirst()
                    : addressesByChannel.firstEntry().getKey();
            removeAnonymous(evicted);
        }
        addressesByChannel.put(channel, address);
        channelsByAddress.computeIfAbsent(address, _ -> new LinkedHashSet<>()).add(channel);
        return evicted;
    }

    private synchronized void releaseSlot(Channel channel) {
        authenticatedChannels.remove(channel);
        removeAnonymous(channel);
    }

    private boolean removeAnonymous(Channel channel) {
        InetAddress address = addressesByChannel.remove(channel);
        if (address == null) {
            return false;
        }
        channelsByAddress.computeIfPresent(address, (_, channels) -> {
            channels.remove(channel);
            return channels.isEmpty() ? null : channels;
        });
        return true;
    }
}
