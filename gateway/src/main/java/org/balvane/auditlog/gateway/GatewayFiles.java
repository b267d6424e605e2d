package org.balvane.auditlog.gateway;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.gateway.http.Callers;
import org.balvane.auditlog.transport.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * A gateway.toml with the keys, tokens and certificates that it names, loaded and checked. Loading changes nothing.
 *
 * @param sealer null if the settings choose plaintext
 */
public record GatewayFiles(
        Path file,
        GatewaySettings settings,
        ClientConfig client,
        @Nullable Sealer sealer,
        Callers callers,
        @Nullable ServerTls httpTls,
        @Nullable ServerTls syslogTls) {
    public static GatewayFiles load(Path file) throws IOException {
        GatewaySettings settings = GatewaySettings.read(file);
        GatewaySettings.Http http = settings.http();
        if (!http.useTls()
                && !Sockets.resolveAddress(http.host() + ":" + http.port())
                        .getAddress()
                        .isLoopbackAddress()) {
            throw new FormatException(
                    file + ": http.use_tls is false, so http.host must be a loopback address, not " + http.host());
        }
        for (GatewaySettings.FileSource source : settings.files()) {
            try (DirectoryStream<Path> _ =
                    Files.newDirectoryStream(file.resolveSibling(source.directory()), source.pattern())) {
                // Opening it checks the directory and the pattern.
            } catch (PatternSyntaxException e) {
                throw new FormatException(
                        file + ": files.pattern '" + source.pattern() + "': " + e.getDescription(), e);
            }
        }
        ClientConfig client = ClientConfig.read(file.resolveSibling(settings.client()));
        int shardCount = client.getConfigurations().getNewest().shardCount();
        // Reports an invalid identity at the start, instead of at the first read.
        var _ = client.getSealingDirectory().createOpener();
        return new GatewayFiles(
                file,
                settings,
                client,
                settings.plaintext() ? null : client.getSealingDirectory().createSealer(shardCount),
                new Callers(file, settings.callers()),
                http.useTls() ? ServerTls.createForHttp(file, settings.tls()) : null,
                settings.syslog().port() == 0 ? null : ServerTls.createForSyslog(file, settings.tls()));
    }

    /** Returns the form of {@code entry} that a spool takes. */
    public Entry sealEntry(Entry entry, EntryClass entryClass) {
        return sealer == null ? checkPlaintext(entry) : sealer.sealForSpool(entry, entryClass, null);
    }

    public Path getDataDirectory() {
        return file.resolveSibling(settings.dataDirectory());
    }

    /** Returns the settings, keys, certificates and tokens that the gateway reads. */
    public List<Path> listInputPaths() {
        List<Path> paths = new ArrayList<>(List.of(file));
        client.getInputPaths().stream().filter(Files::exists).forEach(paths::add);
        settings.callers().forEach(caller -> paths.add(file.resolveSibling(caller.tokenFile())));
        if (!listServerTls().isEmpty()) {
            paths.add(file.resolveSibling(settings.tls().certificateFile()));
            paths.add(file.resolveSibling(settings.tls().keyFile()));
        }
        if (syslogTls != null) {
            paths.add(file.resolveSibling(settings.tls().senderAuthorityFile()));
            if (!settings.tls().revokedSenderFile().isEmpty()) {
                paths.add(file.resolveSibling(settings.tls().revokedSenderFile()));
            }
        }
        return paths;
    }

    /** Returns the contexts of the listeners that use TLS. They all have the same certificate file. */
    public List<ServerTls> listServerTls() {
        return Stream.of(httpTls, syslogTls).filter(Objects::nonNull).toList();
    }

    private static Entry checkPlaintext(Entry entry) {
        Entry.checkLength(entry.data().length());
        return entry;
    }
}
