package org.balvane.auditlog.transport;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.transport.tls.Identity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resolves the {@code host:port} of a node, whose host may have several IP addresses. */
public final class HostAddresses {
    private static final Logger LOGGER = LoggerFactory.getLogger(HostAddresses.class);

    /** By {@code host:port}, all of which come from configurations. */
    private static final Map<String, HostResolver> RESOLVERS = new ConcurrentHashMap<>();

    private HostAddresses() {}

    /** Returns at least one address; blocks on DNS unless the host is an IP address. */
    public static List<InetSocketAddress> resolveAll(String address) throws UnknownHostException {
        int port = getPort(address);
        return Stream.of(InetAddress.getAllByName(getHost(address)))
                .map(ipAddress -> new InetSocketAddress(ipAddress, port))
                .distinct()
                .toList();
    }

    /** Like {@link #resolveAll}, without blocking the caller, and with the last known addresses while DNS is down. */
    public static CompletableFuture<List<InetSocketAddress>> resolveAllAsync(String address) {
        if (!isIpAddress(getHost(address))) {
            return RESOLVERS
                    .computeIfAbsent(address, _ -> new HostResolver(() -> resolveAll(address)))
                    .resolveAddresses();
        }
        try {
            return CompletableFuture.completedFuture(resolveAll(address));
        } catch (UnknownHostException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /**
     * Makes the whole JVM cache a DNS answer or failure for a second, instead of 30 or 10, which would delay the
     * reconnection to a node that has moved. It takes effect only before the JVM's first lookup.
     */
    public static void shortenDnsCaching() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }

    /** Returns the one of a peer's {@code addresses} that has the IP address {@code connectedAddress} or, behind NAT, the first. */
    public static InetSocketAddress selectConnected(List<InetSocketAddress> addresses, InetAddress connectedAddress) {
        return addresses.stream()
                .filter(address -> address.getAddress().equals(connectedAddress))
                .findFirst()
                .orElse(addresses.getFirst());
    }

    /**
     * Returns where {@code node} must listen to be reachable under its configured address. That is every interface if
     * the name has several addresses, or if only this machine maps it to loopback, as Debian does with its host name.
     */
    public static InetSocketAddress selectListenAddress(Endpoint endpoint, Identity.Node node)
            throws UnknownHostException {
        String address = selectOwnAddress(endpoint, node);
        String host = getHost(address);
        List<InetSocketAddress> resolved = resolveAll(address);
        boolean needsEveryInterface = isLoopbackOnly(address)
                ? !isIpAddress(host)
                        && !Member.isLoopbackHost(host)
                        && !endpoint.getConfigurations().getNewest().members().stream()
                                .allMatch(member ->
                                        isLoopbackOnly(member.addresses().get(node.shard())))
                : resolved.size() > 1;
        if (!needsEveryInterface) {
            return resolved.getFirst();
        }
        LOGGER.info(
                "Listening on every interface, because {} resolves to {} here; set listen_host to choose one",
                host,
                resolved);
        return new InetSocketAddress(resolved.getFirst().getPort());
    }

    /** Returns the address of {@code self}. While a move is pending in its shard, that is the newest one on this machine. */
    public static String selectOwnAddress(Endpoint endpoint, Identity.Node self) {
        List<String> addresses = endpoint.getOwnAddresses(self);
        return addresses.size() > 1 && !isLocal(addresses.getLast()) && isLocal(addresses.getFirst())
                ? addresses.getFirst()
                : addresses.getLast();
    }

    /** Returns whether a socket of this machine can be bound to {@code address}. */
    public static boolean isLocal(InetAddress address) throws IOException {
        return address.isAnyLocalAddress()
                || address.isLoopbackAddress()
                || NetworkInterface.getByInetAddress(address) != null;
    }

    /** Returns whether the host of {@code address} resolves to an address of this machine. */
    public static boolean isLocal(String address) {
        try {
            for (InetSocketAddress resolved : resolveAll(address)) {
                if (isLocal(resolved.getAddress())) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            return false;
        }
    }

    private static boolean isLoopbackOnly(String address) {
        try {
            return resolveAll(address).stream()
                    .allMatch(resolved -> resolved.getAddress().isLoopbackAddress());
        } catch (UnknownHostException e) {
            return false;
        }
    }

    private static boolean isIpAddress(String host) {
        return NetUtil.createByteArrayFromIpAddressString(host) != null;
    }

    public static int getPort(String address) {
        return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    }

    public static String getHost(String address) {
        return address.substring(0, address.lastIndexOf(':'));
    }
}
