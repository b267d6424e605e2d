package org.balvane.auditlog.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HostResolverTest {
    private static final List<InetSocketAddress> OLD_ADDRESSES =
            List.of(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 7000));
    private static final List<InetSocketAddress> NEW_ADDRESSES =
            List.of(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.3"), 7000));

    /** An empty list stands for a failed lookup. */
    private volatile CompletableFuture<List<InetSocketAddress>> dnsAnswer =
            CompletableFuture.completedFuture(OLD_ADDRESSES);

    private final HostResolver resolver = new HostResolver(() -> {
        List<InetSocketAddress> addresses = dnsAnswer.join();
        if (addresses.isEmpty()) {
            throw new UnknownHostException("node.test");
        }
        return addresses;
    });

    @Test
    void servesTheLastAddressesUntilAStalledLookupEnds() throws Exception {
        assertThat(resolveAddresses()).isEqualTo(OLD_ADDRESSES);
        dnsAnswer = new CompletableFuture<>();

        assertThat(resolveAddresses()).isEqualTo(OLD_ADDRESSES);

        dnsAnswer.complete(NEW_ADDRESSES);
        TestNetwork.waitUntil(
                "the new address is served", () -> resolveAddresses().equals(NEW_ADDRESSES));
    }

    @Test
    void failsOnlyForANameThatWasNeverResolved() throws Exception {
        dnsAnswer = CompletableFuture.completedFuture(List.of());
        assertThatThrownBy(this::resolveAddresses).hasCauseInstanceOf(UnknownHostException.class);
        dnsAnswer = CompletableFuture.completedFuture(OLD_ADDRESSES);
        assertThat(resolveAddresses()).isEqualTo(OLD_ADDRESSES);

        dnsAnswer = CompletableFuture.completedFuture(List.of());

        assertThat(resolveAddresses()).isEqualTo(OLD_ADDRESSES);
    }

    private List<InetSocketAddress> resolveAddresses() throws Exception {
        return resolver.resolveAddresses().get(30, TimeUnit.SECONDS);
    }
}
