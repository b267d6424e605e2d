package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.client.AppendException.Reason;
import org.balvane.auditlog.client.seal.Disclosure;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.client.seal.Version1Seals;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a client with the default options stores. */
final class DefaultSealingTest extends ClientTestBase {
    private SealingDirectory keys;

    @BeforeEach
    void createKeys() throws IOException {
        keys = client.getConfig().getSealingDirectory();
        keys.createKeys("first");
        keys.createTagSecret();
        client = shard.openClientWithOptions(ClientOptions.DEFAULT);
    }

    @Test
    void appendSealsEachEntryOnce() throws Exception {
        Entry sealed = keys.createSealer(1).seal(createEntry("by the caller"));
        client.append(createEntry("by the client")).get();
        client.append(sealed).get();
        client.append(new Entry(Bytes.fromUtf8("key"), sealed.data())).get();

        assertThat(shard.entries).extracting(Entry::key).containsOnly(sealed.key());
        assertThat(readViews())
                .containsExactly(
                        createOpenedView(Bytes.fromUtf8("by the client")),
                        createOpenedView(Bytes.fromUtf8("by the caller")),
                        createOpenedView(sealed.data()));
    }

    @Test
    void entryThatCannotBeSealedIsNotStored() throws Exception {
        Sealer sealer = keys.createSealer(1);
        assertThatThrownBy(() -> client.append(sealer.sealForSpool(createEntry("a"))))
                .isInstanceOf(FormatException.class);
        Files.delete(keys.getRecipientFile("first"));

        AppendException failure = awaitFailure(client.append(createEntry("a")));

        assertThat(failure).hasMessageContaining("cannot seal").hasMessageContaining("recipient");
        assertThat(failure.mayBeSaved()).isFalse();
        assertThat(shard.entries).isEmpty();
    }

    @Test
    void replayAfterARotationRepeatsSavedEntriesAndSealsOthersForTheNewRecipient() throws Exception {
        replayEntries("a", "b");
        replaceKeys();

        assertThat(replayEntries("a", "b", "c")).containsExactly(0L, 1L, 2L);
        assertThat(replayEntries("a", "b", "c")).containsExactly(0L, 1L, 2L);
        assertThat(readViews())
                .extracting(EntryView::seal)
                .containsExactly(EntryView.Seal.CLOSED, EntryView.Seal.CLOSED, EntryView.Seal.OPENED);
    }

    @Test
    void entryThatANodeSavesDuringItsResealingIsNoConflict() throws Exception {
        replayEntries("a");
        replaceKeys();
        for (int member = 0; member < MockShard.MEMBER_COUNT; member++) {
            // The query precedes the commit of the entry.
            setLie(member, Response.ProducerEnd.class, _ -> new Response.ProducerEnd(ProducerState.INITIAL));
        }

        assertThat(failReplay("a").getReason()).isEqualTo(Reason.CLOSED);
        shard.lies.clear();

        assertThat(replayEntries("a")).containsExactly(0L);
    }

    @Test
    void conflictWithoutTheStoredSessionMayBeTheSameEntry() throws Exception {
        shard.addEntries(firstProducer, createEntries("a"));

        AppendException failure = failReplay("a");

        assertThat(failure.getReason()).isEqualTo(Reason.CONFLICT);
        assertThat(failure.mayBeSaved()).isTrue();
    }

    @Test
    void shardWithoutSessionNoncesTakesOnlySealedEntries() throws Exception {
        for (int member = 0; member < MockShard.MEMBER_COUNT; member++) {
            setLie(member, Response.ProducerEnd.class, _ -> new Response.ProducerEnd(ProducerState.INITIAL));
        }
        AuditLogClient plaintextClient = shard.openClient(ClientOptions.DEFAULT);

        assertThat(awaitFailure(plaintextClient.append(createEntry("a")))).hasMessageContaining("ledger version 3");
        assertThatThrownBy(plaintextClient.lockFreeStream().fetchState(0)::get)
                .hasMessageContaining("ledger version 3");
        assertThat(client.append(createEntry("a")).get().getIndex()).isZero();
    }

    @Test
    void entryOfSealVersion1HasNoVerifiedAuthor() throws Exception {
        shard.addEntries(OTHER_PRODUCER, List.of(Version1Seals.sealEntry(keys, createEntry("copied"))));
        client.append(createEntry("own")).get();
        List<Boolean> verdicts = new ArrayList<>();
        for (LogEntry entry : readEntries()) {
            Bytes document = Bytes.fromUtf8(Disclosure.format(entry, keys.createOpener(), shard.chain));
            verdicts.add(Disclosure.verify(document, shard.chain).isAuthorVerified());
        }

        assertThat(verdicts).containsExactly(false, true);
        assertThat(readViews().getFirst())
                .isEqualTo(new EntryView(
                        EntryView.Seal.AUTHOR_UNVERIFIED, Bytes.fromUtf8("key"), Bytes.fromUtf8("copied")));
    }

    @Test
    void nothingNewIsSealedWithoutAnAuthor() throws Exception {
        assertThatThrownBy(() -> new SealingDirectory(keys.path()).createSealer(1))
                .hasMessageContaining("without an author");
        Sealer resumed = keys.createSealer(1).resumeSession(Version1Seals.exportSession(keys));
        assertThatThrownBy(() -> resumed.seal(createEntry("a"), 5)).hasMessageContaining("exportSession");

        resumed.exportSession(5);
        client.append(resumed.seal(createEntry("a"), 5)).get();

        assertThat(readViews()).containsExactly(createOpenedView(Bytes.fromUtf8("a")));
    }

    private static EntryView createOpenedView(Bytes data) {
        return new EntryView(EntryView.Seal.OPENED, Bytes.fromUtf8("key"), data);
    }

    private void replaceKeys() throws IOException {
        keys.createKeys("second");
        Files.delete(keys.getRecipientFile("first"));
        Files.delete(keys.path().resolve("first.identity"));
        Files.setLastModifiedTime(keys.path(), FileTime.fromMillis(0));
    }

    /** Submits {@code texts} from sequence 0 in a new client, and returns their indexes. */
    private List<Long> replayEntries(String... texts) throws Exception {
        try (AuditLogClient restarted = shard.openClientWithOptions(ClientOptions.DEFAULT)) {
            Producer producer = restarted.lockStream(firstProducer.stream()).openProducer(0, ProducerState.INITIAL);
            List<Long> indexes = new ArrayList<>();
            for (Entry entry : createEntries(texts)) {
                indexes.add(producer.append(indexes.size(), entry).get().getIndex());
            }
            return indexes;
        }
    }

    private AppendException failReplay(String text) {
        return (AppendException) catchThrowableOfType(ExecutionException.class, () -> replayEntries(text))
                .getCause();
    }

    private List<LogEntry> readEntries() throws Exception {
        List<LogEntry> entries = new ArrayList<>();
        try (LogReader reader = client.read(0, ReadOptions.from(0))) {
            while (entries.size() < shard.entries.size()) {
                entries.addAll(reader.readNext());
            }
        }
        return entries;
    }

    private List<EntryView> readViews() throws Exception {
        List<EntryView> views = new ArrayList<>();
        for (LogEntry entry : readEntries()) {
            views.add(client.openEntry(entry));
        }
        return views;
    }
}
