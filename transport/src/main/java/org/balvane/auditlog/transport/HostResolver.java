package org.balvane.auditlog.transport;

import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Looks up one host name, and serves its last known addresses if the lookup fails or is slow, as in RFC 8767. A stale
 * address is harmless, since TLS authenticates the node behind it. Thread-safe.
 */
final class HostResolver {
    /** A lookup whose name server is unreachable takes 10 s or more, also if the network heals meanwhile. */
    private static final long STALE_ANSWER_TIMEOUT_MILLIS = 250;

    /** A blocking lookup. */
    interface Lookup {
        List<InetSocketAddress> findAddresses() throws UnknownHostException;
    }

    private final Lookup lookup;
    private @Nullable CompletableFuture<List<InetSocketAddress>> lastLookup;
    private volatile @Nullable List<InetSocketAddress> knownAddresses;

    HostResolver(Lookup lookup) {
        this.lookup = lookup;
    }

    synchronized CompletableFuture<List<InetSocketAddress>> resolveAddresses() {
        if (lastLookup == null || lastLookup.isDone()) {
            lastLookup = startLookup();
        }
        List<InetSocketAddress> staleAddresses = knownAddresses;
        return staleAddresses == null
                ? lastLookup.copy()
                : lastLookup
                        .exceptionally(_ -> staleAddresses)
                        .completeOnTimeout(staleAddresses, STALE_ANSWER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** The lookup is a native call, in which a virtual thread would hold its carrier and delay the lookups of other names. */
    private CompletableFuture<List<InetSocketAddress>> startLookup() {
        CompletableFuture<List<InetSocketAddress>> result = new CompletableFuture<>();
        Thread.ofPlatform().name("dns-lookup").daemon().start(() -> {
            try {
                List<InetSocketAddress> addresses = lookup.findAddresses();
                knownAddresses = addresses;
                result.complete(addresses);
            } catch (UnknownHostException | RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }
}
