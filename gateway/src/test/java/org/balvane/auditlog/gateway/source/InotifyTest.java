package org.balvane.auditlog.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class InotifyTest {
    @Test
    void watchesAFileWhoseNameIsNotUtf8(@TempDir Path directory) throws IOException {
        Path file = Files.createFile(Path.of(URI.create(directory.toUri() + "a+%FC.log")));

        assertThat(new Inotify().addWatch(file, Inotify.IN_MODIFY)).isPresent();
    }
}
