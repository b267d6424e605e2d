package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.balvane.auditlog.transport.TestNetwork.takeNext;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Mutations;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.Sockets;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.api.Envelope;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.IncludedRun;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a real node does with requests that the client library would never send. */
@Timeout(600)
final class ClientServiceIT {
    private static final int SHARD_COUNT = 2;
    private static final Bytes KEY = findKey(0);

    private static LocalCluster cluster;
    private static EventLoopGroup loops;
    private static ConfigurationChain chain;
    private static MemberDirectory member;
    private static Endpoint endpoint;
    private static AuditLogClient client;
    private static int clientCount = 100;

    private ProducerId producer;
    private Ed25519 key;
    private ClientCertificate certificate;

    /** A connection to the node of member 0 in shard 0. */
    private static final class RawConnection implements ConnectionHandler {
        final BlockingQueue<Response> responses = new LinkedBlockingQueue<>();
        final CompletableFuture<String> closeReason = new CompletableFuture<>();
        final Connection connection;

        RawConnection() throws Exception {
            connection = endpoint.connect(0, 0, this).get();
        }

        void runOnLoop(Consumer<Connection> action) throws Exception {
            endpoint.getEventLoop().submit(() -> action.accept(connection)).get();
        }

        void send(Request request) throws Exception {
            runOnLoop(open -> open.send(new Envelope<>(1, request).encode(Request.CODEC)));
        }

        Response call(Request request) throws Exception {
            send(request);
            return takeNext(responses);
        }

        @Override
        public void onMessage(Connection source, int channel, Bytes frame) {
            responses.add(Envelope.decode(frame, Response.CODEC).message());
        }

        @Override
        public void onClosed(Connection source, String reason) {
            closeReason.complete(reason);
        }
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        // The stalled readers ask for several times this heap, and a node exits when it runs out of memory.
        cluster = LocalCluster.startNew(directory, 4, SHARD_COUNT, new LaunchHooks() {
            @Override
            public List<String> getJvmOptions(NodeId node) {
                return List.of("-Xms192m", "-Xmx192m");
            }
        });
        loops = Sockets.createEventLoops("test", 1);
        member = cluster.getDirectory().getMember(0);
        client = PlaintextClients.openClient(member.getClientFile());
        chain = client.getConfigurations();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        loops.close();
        cluster.close();
    }

    @BeforeEach
    void issueCredential() throws IOException {
        producer = new ProducerId(0, clientCount++, 0);
        key = Ed25519.generate();
        certificate = ClientCertificate.issue(
                chain.getGenesisHash(), producer.getClientId(), key.getPublicKey(), member.readAdminKey());
        endpoint = new Endpoint(
                loops.next(),
                chain,
                CertificateAuthority.read(member.getAuthorityFile()).issueClient(producer.client()),
                0);
    }

    @AfterEach
    void closeEndpoint() {
        endpoint.close();
    }

    private static Bytes findKey(int shard) {
        return IntStream.range(0, 1000)
                .mapToObj(number -> Bytes.fromUtf8("key-" + number))
                .filter(candidate -> Entry.computeShard(candidate, SHARD_COUNT) == shard)
                .findFirst()
                .orElseThrow();
    }

    private Request.Append createAppend(ProducerState start, String... texts) {
        List<Entry> entries = Stream.of(texts)
                .map(text -> new Entry(KEY, Bytes.fromUtf8(text)))
                .toList();
        return new Request.Append(certificate, Bundle.sign(chain.getOrigin(0), producer, start, entries, key));
    }

    private static void assertRefused(Request request, RefusalReason reason, String detail) throws Exception {
        assertThat(new RawConnection().call(request)).isInstanceOfSatisfying(Response.Refusal.class, refusal -> {
            assertThat(refusal.reason()).isEqualTo(reason);
            assertThat(refusal.detail()).contains(detail);
        });
    }

    @Test
    void invalidAndUnauthorizedRequestsChangeNothing() throws Exception {
        long treeSize = client.fetchCheckpoint(0).checkpoint().treeSize();
        Origin origin = chain.getOrigin(0);
        List<Entry> entries = List.of(new Entry(KEY, Bytes.fromUtf8("a")));
        Ed25519 otherKey = Ed25519.generate();
        Bundle otherKeysBundle = Bundle.sign(origin, producer, ProducerState.INITIAL, entries, otherKey);
        assertRefused(new Request.Append(certificate, otherKeysBundle), RefusalReason.INVALID, "signature");
        assertRefused(
                new Request.Append(
                        ClientCertificate.issue(
                                chain.getGenesisHash(), producer.getClientId(), otherKey.getPublicKey(), otherKey),
                        otherKeysBundle),
                RefusalReason.FORBIDDEN,
                "admin key");
        assertRefused(
                new Request.Append(
                        certificate, Bundle.sign(origin, new ProducerId(1, 0, 0), ProducerState.INITIAL, entries, key)),
                RefusalReason.FORBIDDEN,
                "cannot append as producer 1.0.0");
        assertRefused(
                new Request.Append(
                        certificate,
                        Bundle.sign(origin, producer, ProducerState.INITIAL, List.of(new Entry(findKey(1), KEY)), key)),
                RefusalReason.INVALID,
                "does not route to shard 0");
        String longest = "x".repeat(Limits.MAX_ENTRY_BYTES);
        assertRefused(
                createAppend(ProducerState.INITIAL, longest, longest), RefusalReason.INVALID, "the limit is 524288");
        assertRefused(new Request.HandOver(), RefusalReason.FORBIDDEN, "only an operator");
        assertRefused(new Request.GetCheckpoint(new Freshness(treeSize + 1, false)), RefusalReason.BEHIND, "tree size");
        Configuration successor = new Configuration(
                1, chain.getGenesisHash(), SHARD_COUNT, chain.getNewest().members(), List.of(), List.of());
        assertRefused(
                new Request.SubmitConfiguration(new SignedConfiguration(successor, MemberSignatures.EMPTY)),
                RefusalReason.INVALID,
                "signers");
        assertThat(client.fetchCheckpoint(0).checkpoint().treeSize()).isEqualTo(treeSize);
    }

    @Test
    void malformedFramesCloseOnlyTheirConnection() throws Exception {
        RawConnection futureVersion = new RawConnection();
        futureVersion.runOnLoop(open -> open.send(Bytes.wrap(new byte[] {2, 0})));
        assertThat(futureVersion.closeReason.get()).contains("client protocol version is 2");

        Random random = new Random(1);
        List<Request> requests = List.of(
                createAppend(new ProducerState(5, Hash.ZERO), "a", "b"),
                new Request.Read(new Freshness(1, false), 0, 100, false),
                new Request.ProveInclusion(new Freshness(0, false), 0));
        for (int i = 0; i < 300; i++) {
            Bytes frame = Mutations.mutate(
                    new Envelope<>(1, requests.get(i % requests.size())).encode(Request.CODEC), random);
            new RawConnection().runOnLoop(open -> open.send(frame));
        }
        client.append(new Entry(KEY, KEY)).get();
        assertThat(member.getLogFile(0)).content().doesNotContain("ERROR");
    }

    @Test
    void resubmissionGetsItsOriginalIndexesAndOtherBytesAProof() throws Exception {
        Request.Append first = createAppend(ProducerState.INITIAL, "a", "b");
        long firstIndex = ((Response.Receipts) new RawConnection().call(first))
                .runs()
                .getFirst()
                .firstIndex();
        client.append(new Entry(KEY, KEY)).get();
        new RawConnection().call(createAppend(first.bundle().getEnd(), "c"));

        Response.Receipts repeated =
                (Response.Receipts) new RawConnection().call(createAppend(ProducerState.INITIAL, "a", "b", "c"));
        assertThat(repeated.runs()).extracting(IncludedRun::firstIndex).containsExactly(firstIndex, firstIndex + 3);

        RawConnection connection = new RawConnection();
        Response.Receipts prefix =
                (Response.Receipts) connection.call(createAppend(ProducerState.INITIAL, "a", "different"));
        assertThat(prefix.runs()).extracting(IncludedRun::entryCount).containsExactly(1);
        Receipt proof = ((Response.Conflict) takeNext(connection.responses)).proof();
        proof.verify(chain);
        assertThat(proof.leaf()).isEqualTo(first.bundle().getLeaf(1));

        Response wrongStart = new RawConnection().call(createAppend(new ProducerState(3, Hash.ZERO), "d"));
        assertThat(((Response.Conflict) wrongStart).proof().leaf().sequence()).isEqualTo(2);
    }

    @Test
    void proofsLinkAnOldReceiptToTheCurrentTree() throws Exception {
        Receipt old = client.append(new Entry(KEY, KEY)).get().getReceipt();
        client.append(new Entry(KEY, KEY)).get();

        assertThat(client.proveConsistency(old.certified()).getTreeSize()).isEqualTo(old.index() + 2);
        client.proveInclusion(0, old.index(), old.leaf()).verify(chain);
        assertThatThrownBy(() -> client.proveInclusion(0, old.index() + 1, old.leaf()))
                .isInstanceOf(VerificationException.class);
    }

    @Test
    void stalledReadersBlockNeitherAppendsNorReads() throws Exception {
        Entry entry = new Entry(KEY, TestNetwork.createRandomBytes(64 * 1024));
        List<CompletableFuture<SavedEntry>> results = new ArrayList<>();
        for (int i = 0; i < 256; i++) {
            results.add(client.append(entry));
        }
        results.getLast().get();
        long firstIndex = results.getFirst().get().getIndex();
        Optional<Long> pid = cluster.findPid(new NodeId(0, 0));

        for (int i = 0; i < 200; i++) {
            RawConnection reader = new RawConnection();
            reader.runOnLoop(Connection::pauseReading);
            for (int request = 0; request < 20; request++) {
                reader.send(new Request.Read(new Freshness(0, false), firstIndex, Integer.MAX_VALUE, false));
            }
        }
        for (int i = 0; i < 20; i++) {
            client.append(entry).get();
        }
        int entryCount = 0;
        try (LogReader reader = client.read(0, ReadOptions.from(firstIndex).withMember(0))) {
            for (List<LogEntry> page = reader.readNext(); !page.isEmpty(); page = reader.readNext()) {
                entryCount += page.size();
            }
        }
        assertThat(entryCount).isEqualTo(276);
        assertThat(cluster.findPid(new NodeId(0, 0))).isEqualTo(pid);
    }
}
