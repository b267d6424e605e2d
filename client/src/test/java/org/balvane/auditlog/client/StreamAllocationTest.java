package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class StreamAllocationTest extends ClientTestBase {
    @Test
    void abandonedStreamsAreReused() throws Exception {
        Set<Integer> streams = new HashSet<>();
        for (int runIndex = 0; runIndex < 200; runIndex++) {
            streams.add(abandonStream());
        }
        assertThat(streams).hasSize(16);
    }

    @Test
    void oldestAbandonedStreamIsReusedFirst() throws Exception {
        for (int runIndex = 0; runIndex < 16; runIndex++) {
            abandonStream();
        }
        Files.setLastModifiedTime(
                client.getConfig().getLockDirectory().resolve("stream-" + computeStream(5) + ".lock"),
                FileTime.fromMillis(0));
        assertThat(abandonStream()).isEqualTo(computeStream(5));
        assertThat(abandonStream()).isEqualTo(computeStream(0));
    }

    @Test
    void automaticAppendsLeaveAbandonedStreamsResumable() throws Exception {
        for (int runIndex = 0; runIndex < 16; runIndex++) {
            abandonStream();
        }
        assertThat(client.append(createEntry("data")).get().getProducer().stream())
                .isEqualTo(computeStream(16));
    }

    @Test
    void runningAppendsDoNotCountAsAbandonedAndStayWithinTheQuota() throws Exception {
        abandonStream();
        for (int offset = 1; offset < 120; offset++) {
            ProducerStream stream = client.lockFreeStream();
            stream.setRetained(true);
            assertThat(stream.getId().stream()).isEqualTo(computeStream(offset));
        }
        assertThat(client.lockFreeStream().getId().stream()).isEqualTo(computeStream(0));
        assertThatThrownBy(client::lockFreeStream)
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("all 120 streams");
    }

    private int computeStream(int offset) {
        return (firstProducer.stream() + offset) % 120;
    }

    private int abandonStream() throws IOException {
        try (ProducerStream stream = client.lockFreeStream()) {
            stream.setRetained(true);
            return stream.getId().stream();
        }
    }
}
