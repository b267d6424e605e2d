package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shares one {@link WatchService} among all file sources, because Linux limits their number per account. Thread-safe. */
final class DirectoryWatcher {
    private final Map<UnscannedFiles, WatchKey> keysBySubscriber = new HashMap<>();
    private @Nullable WatchService service;

    /** Subscribes {@code subscriber} to the directory that is now at {@code directory}, and delivers that directory's pending events. */
    synchronized void deliverEvents(Path directory, UnscannedFiles subscriber) throws IOException {
        if (service == null) {
            service = directory.getFileSystem().newWatchService();
        }
        WatchKey key = directory.register(
                service,
                StandardWatchEventKinds.ENTRY_CREATE,
                StandardWatchEventKinds.ENTRY_DELETE,
                StandardWatchEventKinds.ENTRY_MODIFY);
        WatchKey previousKey = keysBySubscriber.get(subscriber);
        if (previousKey != null) {
            List<WatchEvent<?>> events = previousKey.pollEvents();
            keysBySubscriber.forEach((other, otherKey) -> {
                if (otherKey.equals(previousKey)) {
                    other.recordEvents(events);
                }
            });
        }
        keysBySubscriber.put(subscriber, key);
        if (previousKey != null && !keysBySubscriber.containsValue(previousKey)) {
            previousKey.cancel();
        }
    }
}
