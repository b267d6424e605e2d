package org.balvane.auditlog.gateway;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.gateway.store.StoreOrigin;
import org.balvane.auditlog.gateway.store.StoreTag;
import org.balvane.auditlog.transport.tls.CertificateAuthority;

/** Writes a gateway directory that is ready to run: settings, tokens, a data directory, and certificates from a new private authority. */
public final class GatewaySetup {
    public static final String SETTINGS_FILE_NAME = "gateway.toml";

    private static final int TOKEN_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    /**
     * What differs between gateways.
     *
     * @param host the name or address under which callers reach the gateway
     * @param isAdditional see {@link StoreOrigin.Kind#ADDITIONAL}
     */
    public record Options(String host, int httpPort, int syslogPort, boolean allowsPlainSyslog, boolean isAdditional) {}

    private GatewaySetup() {}

    /** Fills {@code directory}, or writes nothing if one of the files exists. For a loopback host, HTTP is plain; any other gets HTTPS on all interfaces. */
    public static void create(Path directory, Path clientFile, Options options) throws IOException {
        String host = options.host();
        Path settingsFile = resolveNewFile(directory, SETTINGS_FILE_NAME);
        Path serverFile = resolveNewFile(directory, "gateway.pem");
        Path senderFile = resolveNewFile(directory, "sender.pem");
        Path authorityKeyFile = resolveNewFile(directory, "authority.pem");
        Path authorityCertificateFile = resolveNewFile(directory, "authority.crt");
        List<Path> tokenFiles = new ArrayList<>();
        for (String caller : List.of("shipper", "reader", "monitor")) {
            tokenFiles.add(resolveNewFile(directory, caller + ".token"));
        }
        FormatException.checkRange("HTTP port", options.httpPort(), 1, 65535);
        FormatException.checkRange("syslog port", options.syslogPort(), 0, 65535);
        boolean isLoopback = Member.isLoopbackHost(host);
        AtomicFiles.createDirectories(directory);
        CertificateAuthority authority = CertificateAuthority.create("gateway");
        authority.issueServer(List.of(host, "localhost")).write(serverFile);
        authority.issueClient(0).write(senderFile);
        authority.write(authorityKeyFile);
        AtomicFiles.write(authorityCertificateFile, authority.formatCertificate());
        for (Path tokenFile : tokenFiles) {
            byte[] token = new byte[TOKEN_BYTES];
            RANDOM.nextBytes(token);
            AtomicFiles.writePrivate(tokenFile, Bytes.wrap(token).toHex() + "\n");
        }
        StoreOrigin.declareNew(directory.resolve(GatewaySettings.DEFAULT_DATA_DIRECTORY), options.isAdditional());
        String clientPath = directory
                .toAbsolutePath()
                .normalize()
                .relativize(clientFile.toAbsolutePath().normalize())
                .toString();
        AtomicFiles.write(settingsFile, """
                version = %1$d
                store_id = %7$d
                %2$s
                [http]
                host = '%3$s'
                port = %4$d
                use_tls = %5$b

                [syslog]
                host = '%3$s'
                port = %6$d
                # Syslog without RELP has no acknowledgements, so it can lose messages.
                allow_plain = %8$b

                [[callers]]
                name = 'shipper'
                token_file = 'shipper.token'
                permissions = ['append']

                [[callers]]
                name = 'reader'
                token_file = 'reader.token'
                permissions = ['read']

                [[callers]]
                name = 'monitor'
                token_file = 'monitor.token'
                permissions = ['status']

                # [[files]]
                # name = 'ehr-database'
                # directory = '/var/lib/postgresql/15/main/log'
                # pattern = '*.json'
                # format = 'jsonlog'
                """.formatted(
                        Domain.FORMAT_VERSION,
                        Toml.format(Map.of("client", clientPath)),
                        isLoopback ? host : "0.0.0.0",
                        options.httpPort(),
                        !isLoopback,
                        options.syslogPort(),
                        StoreTag.generateTag().bits(),
                        options.allowsPlainSyslog()));
    }

    private static Path resolveNewFile(Path directory, String name) throws FileAlreadyExistsException {
        Path file = directory.resolve(name);
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new FileAlreadyExistsException(file.toString());
        }
        return file;
    }
}
