package org.balvane.auditlog.gateway;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.balvane.auditlog.gateway.GatewaySettings.LogFormat;
import org.balvane.auditlog.gateway.store.StoreTag;
import tools.jackson.core.JsonPointer;

/**
 * The content of gateway.toml, which docs/gateway.md describes. Paths are relative to that file.
 *
 * @param storeId names the data directory that {@code gateway init} created, so that the log shows its loss; 0 for none
 * @param stream the first of the two producer streams that the spools use; 0 selects the default
 * @param retentionDays how long idempotency keys and receipts are kept
 * @param newlineTimeoutSeconds how long the last record of a file that does not grow waits for its newline
 */
public record GatewaySettings(
        int version,
        String client,
        String dataDirectory,
        int storeId,
        long spoolBytes,
        int stream,
        Failover failover,
        int retentionDays,
        boolean plaintext,
        int newlineTimeoutSeconds,
        Http http,
        Syslog syslog,
        Tls tls,
        List<Caller> callers,
        List<FileSource> files) {
    static final String DEFAULT_DATA_DIRECTORY = "gateway-data";

    private static final long MIN_SPOOL_BYTES = 8 << 20;
    private static final int DEFAULT_STREAM = 0;
    private static final Map<String, ?> DEFAULTS = Map.ofEntries(
            Map.entry("data_directory", DEFAULT_DATA_DIRECTORY),
            Map.entry("store_id", 0),
            Map.entry("spool_bytes", 4L << 30),
            Map.entry("stream", DEFAULT_STREAM),
            Map.entry("failover", "none"),
            Map.entry("retention_days", 30),
            Map.entry("plaintext", false),
            Map.entry("newline_timeout_seconds", 60),
            Map.entry("http", new Http("127.0.0.1", 8443, true, 16_384, 15)),
            Map.entry("syslog", new Syslog("127.0.0.1", 0, false, List.of())),
            Map.entry("tls", new Tls("gateway.pem", "gateway.pem", "authority.crt", "")),
            Map.entry("callers", List.of()),
            Map.entry("callers[]", Map.of("fhir_base", "")),
            Map.entry("files", List.of()),
            Map.entry(
                    "files[]",
                    Map.of(
                            "key_pointer",
                            "",
                            "record_pointer",
                            "",
                            "fhir_base",
                            "",
                            "has_events",
                            false,
                            "allow_network_file_system",
                            false)));

    public record Http(String host, int port, boolean useTls, int maxConnections, int timeoutSeconds) {
        public Http {
            FormatException.checkRange("http.port", port, 1, 65535);
            FormatException.checkRange("http.max_connections", maxConnections, 1, 1_000_000);
            FormatException.checkRange("http.timeout_seconds", timeoutSeconds, 1, 3600);
        }
    }

    /**
     * Port 0 turns the listener off.
     *
     * @param allowPlain admits syslog without RELP, which can lose messages
     * @param senderNetworks the addresses or CIDR blocks of all senders, or empty if any host may be one
     */
    public record Syslog(String host, int port, boolean allowPlain, List<String> senderNetworks) {
        public Syslog {
            FormatException.checkRange("syslog.port", port, 0, 65535);
            senderNetworks = List.copyOf(senderNetworks);
            senderNetworks.forEach(Syslog::parseNetwork);
        }

        public boolean mayBeSender(InetAddress address) {
            return senderNetworks.isEmpty()
                    || senderNetworks.stream()
                            .map(Syslog::parseNetwork)
                            .anyMatch(network -> network.matches(new InetSocketAddress(address, 0)));
        }

        private static IpSubnetFilterRule parseNetwork(String network) {
            String[] addressAndLength = network.split("/", 2);
            try {
                InetAddress address = InetAddress.ofLiteral(addressAndLength[0]);
                int prefixLength = addressAndLength.length == 1
                        ? Byte.SIZE * address.getAddress().length
                        : Integer.parseInt(addressAndLength[1]);
                return new IpSubnetFilterRule(address, prefixLength, IpFilterRuleType.ACCEPT);
            } catch (IllegalArgumentException e) {
                throw new FormatException(
                        "syslog.sender_networks has '" + network
                                + "'; expected an address or a block such as 10.1.0.0/16",
                        e);
            }
        }
    }

    /** PEM files. {@code senderAuthorityFile} holds the issuers of syslog senders' certificates, and {@code revokedSenderFile}, unless it is empty, certificates whose keys are refused. */
    public record Tls(String certificateFile, String keyFile, String senderAuthorityFile, String revokedSenderFile) {}

    /** The gateway's role in a pair that shares a credential, and the stream of HTTP requests. */
    public enum Failover {
        @JsonProperty("none")
        NONE,
        @JsonProperty("primary")
        PRIMARY,
        @JsonProperty("standby")
        STANDBY
    }

    public enum Permission {
        @JsonProperty("append")
        APPEND,
        @JsonProperty("read")
        READ,
        @JsonProperty("status")
        STATUS
    }

    /** {@code fhirBase} is the URL of the server that the caller's relative references mean, or empty. */
    public record Caller(String name, String tokenFile, Set<Permission> permissions, String fhirBase) {
        public Caller {
            checkFhirBase("callers", fhirBase);
        }
    }

    public enum LogFormat {
        @JsonProperty("jsonlog")
        JSONLOG,
        @JsonProperty("csvlog")
        CSVLOG,
        @JsonProperty("lines")
        LINES
    }

    /**
     * The files in {@code directory} whose names match the glob {@code pattern}.
     *
     * @param keyPointer the JSON Pointer of each record's routing keys, or empty
     * @param recordPointer the JSON Pointer at which each line wraps its record, or empty
     * @param fhirBase as for a {@link Caller}
     * @param hasEvents whether a line may be an audit event even in a file that starts like a text log
     */
    public record FileSource(
            String name,
            String directory,
            String pattern,
            LogFormat format,
            String keyPointer,
            String recordPointer,
            String fhirBase,
            boolean allowNetworkFileSystem,
            boolean hasEvents) {
        public FileSource {
            checkFhirBase("files", fhirBase);
            checkPointer("key_pointer", keyPointer, format);
            checkPointer("record_pointer", recordPointer, format);
        }

        public FileSource(String name, String directory, String pattern, LogFormat format) {
            this(name, directory, pattern, format, "", "", "", false, false);
        }

        public RecordRouter createRouter() {
            return RecordRouter.create(
                    keyPointer.isEmpty() ? null : JsonPointer.compile(keyPointer),
                    recordPointer.isEmpty() ? null : JsonPointer.compile(recordPointer),
                    PatientId.normalizeServer(fhirBase));
        }

        private static void checkPointer(String name, String pointer, LogFormat format) {
            if (!pointer.isEmpty() && (format == LogFormat.CSVLOG || !pointer.startsWith("/"))) {
                throw new FormatException("files." + name + " is '" + pointer
                        + "'; expected a JSON Pointer such as /patient/id, and a format other than csvlog");
            }
        }
    }

    public GatewaySettings {
        Json.checkVersion(version);
        if (stream == DEFAULT_STREAM) {
            // A sealed entry shows its release by itself, so a sealing gateway continues the streams of earlier
            // releases.
            stream = plaintext ? ProducerStream.FIRST_GATEWAY_STREAM : ProducerStream.FIRST_RESERVED_STREAM;
        }
        FormatException.checkRange("store_id", storeId, 0, StoreTag.MAX_BITS);
        FormatException.checkRange(
                "stream", stream, ProducerStream.FIRST_GATEWAY_STREAM, failover == Failover.STANDBY ? 0xfffd : 0xfffe);
        FormatException.checkRange("retention_days", retentionDays, 1, 36_500);
        if (plaintext && failover != Failover.NONE) {
            throw new FormatException(
                    "failover needs plaintext = false, since only a sealed entry shows which request it belongs to");
        }
        FormatException.checkRange("newline_timeout_seconds", newlineTimeoutSeconds, 1, 86_400);
        if (spoolBytes < MIN_SPOOL_BYTES) {
            throw new FormatException("spool_bytes is " + spoolBytes + "; expected at least " + MIN_SPOOL_BYTES);
        }
        checkNames("callers", callers.stream().map(Caller::name).toList());
        checkNames("files", files.stream().map(FileSource::name).toList());
    }

    public static GatewaySettings read(Path file) throws IOException {
        return Toml.read(file, GatewaySettings.class, DEFAULTS);
    }

    private static void checkFhirBase(String table, String url) {
        if (!url.isEmpty() && PatientId.normalizeServer(url) == null) {
            throw new FormatException(
                    table + ".fhir_base is '" + url + "'; expected a URL such as https://ehr.example.org/fhir");
        }
    }

    /** Each gateway of a pair has its own files and syslog sessions, so the standby's take a third stream. */
    public int getSourceStream() {
        return stream + (failover == Failover.STANDBY ? 2 : 1);
    }

    /** Returns whether the gateway takes records whose source does not wait for a receipt. */
    public boolean hasUnconfirmedInput() {
        return !files.isEmpty() || (syslog.port() != 0 && syslog.allowPlain());
    }

    private static void checkNames(String table, List<String> names) {
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            if (!GapNotice.NAME.matcher(name).matches() || !seen.add(name)) {
                throw new FormatException(
                        table + ".name is '" + name + "'; expected a unique match of " + GapNotice.NAME);
            }
        }
    }
}
