package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log has "a" at height 2, and "b" and "c" at height 3. */
final class RestartedShardTest extends ClientTestBase {
    @BeforeEach
    void fillLog() throws IOException {
        client = shard.openClient(SHORT_TIMEOUT);
        shard.addEntries(OTHER_PRODUCER, createEntries("a"));
        shard.addEntries(OTHER_PRODUCER, createEntries("b", "c"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aFollowingReaderReportsLostEntriesOnceAndReadsTheirReplacements(int replacementCount) throws Exception {
        try (LogReader reader = client.read(0, ReadOptions.from(1).withFollow())) {
            assertThat(readTexts(reader)).containsExactly("b", "c");
            shard.restartFrom(2);
            shard.addEntries(OTHER_PRODUCER, Collections.nCopies(replacementCount, createEntry("new")));

            assertThatThrownBy(reader::readNext)
                    .isInstanceOfSatisfying(
                            LostEntriesException.class,
                            loss -> assertThat(loss.getFirstIndex()).isEqualTo(1));

            LogEntry entry = reader.readNext().getFirst();
            assertThat(entry.getIndex()).isEqualTo(1);
            assertThat(entry.getData().toUtf8()).isEqualTo("new");
        }
    }

    @Test
    void aReaderThatHasReturnedNoLostEntryContinues() throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("lost"));
        try (LogReader reader = client.read(0, ReadOptions.from(0).withFollow())) {
            assertThat(readTexts(reader)).containsExactly("a", "b");
            shard.restartFrom(3);
            shard.addEntries(OTHER_PRODUCER, createEntries("new"));
            client.fetchCheckpoint(0);

            assertThat(readTexts(reader)).containsExactly("c");
            assertThat(readTexts(reader)).containsExactly("new");
        }
    }

    @Test
    void aClientThatHasSeenLostEntriesReadsTheShorterLog() throws Exception {
        CertifiedCheckpoint lost = client.fetchCheckpoint(0);
        shard.restartFrom(2);

        try (LogReader reader = client.read(0, ReadOptions.from(0))) {
            assertThat(readTexts(reader)).containsExactly("a");
            assertThat(readTexts(reader)).isEmpty();
        }
        try (LogReader reader = client.read(0, new ReadOptions(0, false, null, lost))) {
            assertThatThrownBy(reader::readNext).isInstanceOf(LostEntriesException.class);
        }
        assertThatThrownBy(() -> client.proveConsistency(lost)).hasMessageContaining("proof of a loss");
    }

    @Test
    void aNodeThatStaysOnTheLostLogIsNotBelieved() throws Exception {
        AtomicReference<Response.Page> lostPage = new AtomicReference<>();
        setLie(0, Response.Page.class, page -> lostPage.updateAndGet(first -> first == null ? page : first));
        try (LogReader reader = client.read(0, new ReadOptions(1, false, 0, null))) {
            assertThat(readTexts(reader)).containsExactly("b", "c");
        }
        shard.restartFrom(2);

        try (LogReader reader = client.read(0, ReadOptions.from(1))) {
            assertThat(readTexts(reader)).isEmpty();
        }
    }

    private static List<String> readTexts(LogReader reader) throws Exception {
        return reader.readNext().stream().map(entry -> entry.getData().toUtf8()).toList();
    }
}
