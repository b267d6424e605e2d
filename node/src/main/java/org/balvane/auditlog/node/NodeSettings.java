package org.balvane.auditlog.node;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.TextFiles;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.node.history.HistoryService;
import org.balvane.auditlog.node.history.MemberStores;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.transport.HostAddresses;
import org.balvane.auditlog.transport.Sockets;
import org.balvane.auditlog.transport.mesh.MeshSettings;

/**
 * The content of node.toml, which docs/operations.md describes. Paths are relative to that file.
 *
 * @param listenHost empty for the host of the node's address in the configuration
 * @param keepFullCopies whether to keep the segments of coded history. That lets this member read and archive it alone, at 14 times the space
 *     with 45 members (journal/coded-history.md)
 * @param fragmentStore the directory or {@code s3://} location to which fragments move, or empty to keep them in the data directory
 * @param s3ConfigFile the endpoint and credentials for an {@code s3://} fragment store or archive, or empty
 * @param timerScale the factor by which all timers between nodes run slower. It is 1 by default, because failures then
 *     take that much longer to detect; raise it on every node if each core runs many (journal/one-machine.md)
 */
public record NodeSettings(
        int version,
        int member,
        int shard,
        String genesisFile,
        String signingKeyDirectory,
        String tlsFile,
        String dataDirectory,
        String listenHost,
        String httpHost,
        int httpPort,
        int segmentBytes,
        int scrubBytesPerSecond,
        boolean keepFullCopies,
        String fragmentStore,
        String s3ConfigFile,
        boolean useDatagrams,
        int timerScale,
        Tuning tuning) {
    public static final String ALL_INTERFACES = "0.0.0.0";
    public static final String DEFAULT_DATA_DIRECTORY = "data";
    public static final int MAX_TIMER_SCALE = 10;

    private static final Map<String, ?> DEFAULTS = Map.ofEntries(
            Map.entry("data_directory", DEFAULT_DATA_DIRECTORY),
            Map.entry("listen_host", ""),
            Map.entry("http_host", "127.0.0.1"),
            Map.entry("segment_bytes", Math.toIntExact(LogStore.DEFAULT_SEGMENT_BYTES)),
            Map.entry("scrub_bytes_per_second", HistoryService.DEFAULT_SCRUB_BYTES_PER_SECOND),
            Map.entry("keep_full_copies", false),
            Map.entry("fragment_store", ""),
            Map.entry("s3_config_file", ""),
            Map.entry("use_datagrams", MeshSettings.DEFAULT.useDatagrams()),
            Map.entry("timer_scale", 1),
            Map.entry("tuning", Tuning.DEFAULT));

    public NodeSettings {
        Json.checkVersion(version);
        FormatException.checkRange("member", member, 0, Limits.MAX_MEMBER_COUNT - 1);
        FormatException.checkRange("shard", shard, 0, Limits.MAX_SHARD_COUNT - 1);
        FormatException.checkRange("http_port", httpPort, 1, 65535);
        FormatException.checkRange(
                "segment_bytes", segmentBytes, LogStore.MIN_SEGMENT_BYTES, LogStore.MAX_SEGMENT_BYTES);
        FormatException.checkRange("scrub_bytes_per_second", scrubBytesPerSecond, 1024, Integer.MAX_VALUE);
        FormatException.checkRange("timer_scale", timerScale, 1, MAX_TIMER_SCALE);
        checkHost("listen_host", listenHost);
        checkHost("http_host", httpHost);
        checkPath("genesis_file", genesisFile);
        checkPath("signing_key_directory", signingKeyDirectory);
        checkPath("tls_file", tlsFile);
        checkPath("data_directory", dataDirectory);
        checkPath("fragment_store", fragmentStore);
        checkPath("s3_config_file", s3ConfigFile);
        if (fragmentStore.contains("://") && (!fragmentStore.matches("s3://[^/]+.*") || s3ConfigFile.isEmpty())) {
            throw new FormatException("fragment_store is '" + fragmentStore
                    + "'; expected a directory, or s3://BUCKET/PREFIX with s3_config_file");
        }
    }

    public MemberStores resolveStores(Path settingsFile) throws IOException {
        return MemberStores.resolveSettings(
                settingsFile, fragmentStore, s3ConfigFile, settingsFile.resolveSibling(dataDirectory));
    }

    /** Returns the file, outside the data directory, that identifies the directory that the node last voted from. */
    public Path resolveGenerationRecord(Path settingsFile) {
        return settingsFile
                .resolveSibling(genesisFile)
                .resolveSibling("generations")
                .resolve("member-" + member + "-shard-" + shard);
    }

    /** Checks that both listeners can be bound, given the node's {@code host:port} in the configuration. */
    public void checkListeners(String nodeAddress) throws IOException {
        if (listenHost.isEmpty()) {
            // With several addresses, the node listens on every interface.
            List<InetSocketAddress> resolved = HostAddresses.resolveAll(nodeAddress);
            if (resolved.size() == 1
                    && !HostAddresses.isLocal(resolved.getFirst().getAddress())) {
                throw new BindException("the node's address " + nodeAddress
                        + " is not of this machine; behind NAT, set listen_host to the local address or "
                        + ALL_INTERFACES);
            }
        }
        checkHttpPort(nodeAddress);
    }

    /** Checks that the monitoring listener leaves the port of the node at {@code nodeAddress} free, which runs on this machine. */
    public void checkHttpPort(String nodeAddress) throws IOException {
        InetAddress http = resolveLocalHost("http_host", httpHost);
        InetAddress host = listenHost.isEmpty() ? null : resolveLocalHost("listen_host", listenHost);
        if (HostAddresses.getPort(nodeAddress) == httpPort) {
            InetAddress nodeHost =
                    host == null ? Sockets.resolveAddress(nodeAddress).getAddress() : host;
            if (nodeHost.equals(http) || nodeHost.isAnyLocalAddress() || http.isAnyLocalAddress()) {
                throw new FormatException(
                        "http_port is " + httpPort + "; expected another port than that of " + nodeAddress);
            }
        }
    }

    /** A name or interface can be missing only for a time, as at boot, so that is no {@link FormatException}. */
    private static InetAddress resolveLocalHost(String name, String host) throws IOException {
        InetAddress address = InetAddress.getByName(host);
        if (!HostAddresses.isLocal(address)) {
            throw new BindException(name + " is '" + host + "'; expected an address of this machine");
        }
        return address;
    }

    private static void checkHost(String name, String host) {
        if (!host.matches("[A-Za-z0-9._-]*") && !NetUtil.isValidIpV6Address(host)) {
            throw new FormatException(name + " is '" + host + "'; expected a host name or IP address without a port");
        }
    }

    private static void checkPath(String name, String path) {
        try {
            var _ = Path.of(path);
        } catch (InvalidPathException e) {
            throw new FormatException(name + " is not a path: " + e.getReason(), e);
        }
    }

    public static NodeSettings read(Path file) throws IOException {
        return parse(file.toString(), TextFiles.read(file).toByteArray());
    }

    /** Parses {@code content}; {@code source} names it in error messages. */
    public static NodeSettings parse(String source, byte[] content) {
        return Toml.parse(
                source,
                content,
                NodeSettings.class,
                DEFAULTS,
                "/tuning/prefer_central_leader",
                "/tuning/send_whole_blocks");
    }
}
