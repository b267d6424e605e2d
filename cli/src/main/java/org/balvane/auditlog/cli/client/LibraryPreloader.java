package org.balvane.auditlog.cli.client;

import com.github.luben.zstd.Zstd;
import io.netty.handler.ssl.OpenSsl;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.transport.Sockets;
import org.slf4j.LoggerFactory;

/** Loads the libraries of a client in parallel; one after the other they take most of a short command's time. */
public final class LibraryPreloader {
    private LibraryPreloader() {}

    public static void start() {
        // SLF4J prints a warning if one thread logs while another initializes it.
        LoggerFactory.getILoggerFactory();
        for (Runnable task : List.<Runnable>of(
                Ed25519::generate,
                Zstd::defaultCompressionLevel,
                OpenSsl::ensureAvailability,
                Sockets::findBbrProblem,
                LibraryPreloader::loadParsers)) {
            // The command meets and reports any failure when it uses the library itself.
            Thread.ofPlatform().daemon().uncaughtExceptionHandler((_, _) -> {}).start(task);
        }
    }

    private static void loadParsers() {
        Toml.parse("preload", new byte[0], Sample.class, Map.of("names", List.of("")));
        Json.format(new Sample(List.of()));
    }

    record Sample(List<String> names) {}
}
