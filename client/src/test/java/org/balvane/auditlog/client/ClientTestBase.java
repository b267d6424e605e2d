package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A {@link MockShard} and a client of it for each test. */
@Timeout(120)
abstract class ClientTestBase {
    static final ProducerId OTHER_PRODUCER = new ProducerId(1, 0, 0);
    static final ClientOptions SHORT_TIMEOUT = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(3));

    MockShard shard;
    AuditLogClient client;
    ProducerId firstProducer;

    @BeforeEach
    void startShard(@TempDir Path directory) throws IOException {
        shard = new MockShard(directory, MockShard.MEMBER_COUNT);
        client = shard.openClient(ClientOptions.DEFAULT);
        firstProducer = new ProducerId(
                0, 0, StreamLock.computeFirstStream(client.getConfig().getLockDirectory()));
    }

    @AfterEach
    void stopShard() throws IOException {
        shard.close();
    }

    static Entry createEntry(String text) {
        return new Entry(Bytes.fromUtf8("key"), Bytes.fromUtf8(text));
    }

    static List<Entry> createEntries(String... texts) {
        return Stream.of(texts).map(ClientTestBase::createEntry).toList();
    }

    static AppendException awaitFailure(CompletableFuture<SavedEntry> result) {
        return (AppendException)
                catchThrowableOfType(ExecutionException.class, result::get).getCause();
    }

    /** Makes {@code member} rewrite its responses of one type. */
    <T extends Response> void setLie(int member, Class<T> type, Function<T, Response> rewrite) {
        shard.lies.put(member, response -> type.isInstance(response) ? rewrite.apply(type.cast(response)) : response);
    }

    /** Returns the checkpoint with the signatures of two members, one short of the quorum. */
    CertifiedCheckpoint removeSignature(CertifiedCheckpoint certified) {
        return new CertifiedCheckpoint(
                certified.checkpoint(),
                shard.network.keys.sign(certified.checkpoint().getSignedMessage(), 2));
    }
}
