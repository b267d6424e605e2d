package org.balvane.auditlog.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.custody.index.LookupIndex;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Release;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.ledger.TestCertificates;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.ledger.TestReports;
import org.balvane.auditlog.storage.LogStore;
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
import org.balvane.auditlog.transport.tls.Credentials;
import org.balvane.auditlog.transport.tls.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One client's TLS connection to a {@link ClientService} over a {@link StubReplica}. */
final class ClientServiceTest implements ConnectionHandler {
    private static final ProducerId PRODUCER = new ProducerId(0, 0, 0);
    private static final int ENTRY_BYTES = 4096;
    private static final int PACED_PAGE_BYTES = 128 << 10;

    private final TestNetwork network = new TestNetwork(4, 1);
    private final TestChain chain = new TestChain(network.keys, 0);
    private final StubReplica replica = new StubReplica(chain);
    private final BlockingQueue<Runnable> computeTasks = new LinkedBlockingQueue<>();
    private final BlockingQueue<Runnable> codedReadTasks = new LinkedBlockingQueue<>();
    private final AtomicInteger blockingTaskCount = new AtomicInteger();
    private final BlockingQueue<Envelope<Response>> responses = new LinkedBlockingQueue<>();
    private Path dataDirectory;
    private LogStore store;
    private ClientService service;
    private Connection connection;
    private long lastRequestId;

    @BeforeEach
    void connectToService(@TempDir Path directory) throws Exception {
        chain.appendEntries(256, ENTRY_BYTES);
        dataDirectory = directory;
        store = StoredChain.createStore(directory, chain);
        service = new ClientService(
                replica,
                store.getHistory(),
                new LookupIndex(directory, store.getHistory(), () -> 0, System::nanoTime),
                new ServiceHost(
                        0,
                        network.getEventLoop(),
                        computeTasks::add,
                        task -> {
                            blockingTaskCount.incrementAndGet();
                            task.run();
                        },
                        codedReadTasks::add,
                        () -> network.chain,
                        new UpgradeConsentFile(directory),
                        directory,
                        _ -> {}));
        Identity.Node node = new Identity.Node(0, 0);
        Endpoint server = network.createEndpoint(network.authorities.getFirst().issueNode(0));
        server.listen(node, Sockets.resolveAddress(server.getAddress(node)), service, service);
        connectAsMember(0);
    }

    @AfterEach
    void closeService() throws Exception {
        network.close();
        store.close();
    }

    @Test
    void forgedBundleIsRefusedAndTheRestOfItsBatchIsAdmitted() throws Exception {
        Signer key = chain.getClientKey(PRODUCER.getClientId());
        Bundle first = signBundle(chain.getState().getProducerState(PRODUCER), key);
        Bundle second = signBundle(first.getEnd(), key);
        Bundle forged = signBundle(second.getEnd(), Ed25519.generate());
        Bundle third = signBundle(second.getEnd(), key);

        // The others queue up while the first is being verified.
        sendAppend(first);
        sendAppend(second);
        long forgedRequestId = sendAppend(forged);
        sendAppend(third);
        assertThat(takeEarlierResponses()).isEmpty();
        TestNetwork.takeNext(computeTasks).run();
        TestNetwork.takeNext(computeTasks).run();

        assertThat(takeEarlierResponses()).singleElement().satisfies(response -> {
            assertThat(response.requestId()).isEqualTo(forgedRequestId);
            assertThat(((Response.Refusal) response.message()).reason()).isEqualTo(RefusalReason.INVALID);
        });
        assertThat(computeTasks).isEmpty();
        assertThat(replica.submittedBundles)
                .extracting(Bundle::getEnd)
                .containsExactly(first.getEnd(), second.getEnd(), third.getEnd());
    }

    @Test
    void eventLoopBuildsOneProofPerLoggedBundle() throws Exception {
        Signer key = chain.getClientKey(PRODUCER.getClientId());
        Bundle bundle = signBundle(chain.getState().getProducerState(PRODUCER), key);
        int sessionCount = 5;
        for (int session = 0; session < sessionCount; session++) {
            connectAsMember(0);
            sendAppend(bundle);
            TestNetwork.takeNext(computeTasks).run();
            TestNetwork.takeNext(replica.submittedBundles);
        }

        network.runOnLoop(() -> {
            Block block = chain.append(List.of(), List.of(bundle), Handover.NONE);
            Snapshot snapshot = chain.createSnapshot(chain.getHeight());
            store.writeBlock(block, () -> {});
            store.commit(snapshot.certified(), () -> snapshot);
            service.onCheckpoint(List.of(block), snapshot.certified());
        });

        for (int session = 0; session < sessionCount; session++) {
            assertThat(((Response.Receipts) TestNetwork.takeNext(responses).message()).runs())
                    .singleElement()
                    .extracting(IncludedRun::firstSequence)
                    .isEqualTo(bundle.getFirstSequence());
        }
        assertThat(blockingTaskCount).hasValue(sessionCount - 1);
    }

    @Test
    void onlyVerifiedRecordsReachTheReplica() throws Exception {
        Evidence proof = chain.createEvidence(2);
        for (Request invalid : List.of(
                new Request.SubmitEvidence(new Evidence(proof.first(), proof.first())),
                new Request.SubmitEvidence(new Evidence(
                        proof.first(), SignedHeader.sign(proof.second().header(), Ed25519.generate()))),
                new Request.SubmitConfiguration(Bytes.wrap(new byte[100_000])))) {
            sendRequest(invalid);
            assertThat(((Response.Refusal) TestNetwork.takeNext(responses).message()).reason())
                    .isEqualTo(RefusalReason.INVALID);
        }

        sendRequest(new Request.SubmitEvidence(proof));

        assertThat(((Response.Refusal) TestNetwork.takeNext(responses).message()).reason())
                .isEqualTo(RefusalReason.BEHIND);

        network.runOnLoop(() -> chain.appendRecords(List.of(proof)));
        sendRequest(new Request.SubmitEvidence(proof));

        assertThat(TestNetwork.takeNext(responses).message()).isEqualTo(new Response.Accepted());
        assertThat(replica.submittedRecords).containsExactly(proof);
    }

    @Test
    void adminKeyRotationEndsOnlyTheEarlierCredentials() throws Exception {
        List<Member> members = new ArrayList<>(network.keys.chain.getNewest().members());
        Member old = members.getFirst();
        PublicKey newKey = Ed25519.generate().getPublicKey();
        members.set(0, new Member(old.name(), newKey, old.signingKey(), old.tlsAuthority(), old.addresses()));
        network.runOnLoop(() -> chain.activateConfiguration(members, List.of()));
        CertificateAuthority authority = network.authorities.getFirst();

        assertThat(requestEvidence(authority.issueClient(1, old.adminKey()))).isInstanceOf(Response.Refusal.class);
        assertThat(requestEvidence(authority.issueClient(1))).isInstanceOf(Response.Refusal.class);
        assertThat(requestEvidence(authority.renew(authority.issueClient(1, newKey))))
                .isInstanceOf(Response.EvidenceList.class);
        assertThat(requestEvidence(network.authorities.get(1).issueClient(1)))
                .isInstanceOf(Response.EvidenceList.class);
    }

    @Test
    void recoveringNodeAnswersOnlyAReadThatAReceiptBounds() throws Exception {
        replica.recovered = false;

        for (Freshness freshness :
                List.of(new Freshness(0, false), new Freshness(256, true), new Freshness(257, false))) {
            sendRequest(new Request.Read(freshness, 0, 1, false));
            assertThat(((Response.Refusal) TestNetwork.takeNext(responses).message()).reason())
                    .isEqualTo(RefusalReason.RECOVERING);
        }
        sendRequest(new Request.Read(new Freshness(256, false), 0, 1, false));
        assertThat(TestNetwork.takeNext(responses).message()).isInstanceOf(Response.Page.class);
    }

    @Test
    void nodeOnALostDiskAnswersNoReadUntilItHasRecovered() throws Exception {
        replica.recovered = false;
        replica.diskIntact = false;
        Request read = new Request.Read(new Freshness(256, false), 0, 1, false);

        sendRequest(read);
        assertThat(((Response.Refusal) TestNetwork.takeNext(responses).message()).reason())
                .isEqualTo(RefusalReason.RECOVERING);

        replica.recovered = true;
        sendRequest(read);
        assertThat(TestNetwork.takeNext(responses).message()).isInstanceOf(Response.Page.class);
    }

    @Test
    void memberThatHoldsThePageBudgetWaitsAndOthersDoNot() throws Exception {
        storeCodedRange();
        // These pages are never built, so they hold their budget as those of stalled readers do.
        for (int count = 0; count < 128; count++) {
            connectAsMember(0);
            sendRequest(new Request.Read(new Freshness(0, false), 255, 1, false));
            assertThat(takeEarlierResponses()).isEmpty();
        }
        connectAsMember(0);
        long waitingRequestId = sendRequest(new Request.Read(new Freshness(0, false), 256, 1, false));
        assertThat(takeEarlierResponses()).isEmpty();

        connectAsMember(1);
        long servedRequestId = sendRequest(new Request.Read(new Freshness(0, false), 256, 1, false));
        assertThat(TestNetwork.takeNext(responses).requestId()).isEqualTo(servedRequestId);

        TestNetwork.waitUntil("the waiting reader gets its page", () -> {
            for (Runnable task = codedReadTasks.poll(); task != null; task = codedReadTasks.poll()) {
                task.run();
            }
            return responses.stream().anyMatch(response -> response.requestId() == waitingRequestId);
        });
    }

    private void connectAsMember(int member) throws Exception {
        connection = network.createEndpoint(network.authorities.get(member).issueClient(0))
                .connect(0, 0, this)
                .get();
    }

    private void storeCodedRange() throws Exception {
        network.runOnLoop(() -> {
            TestCertificates certificates = new TestCertificates(network.keys, chain);
            chain.appendRecords(List.of(chain.signSettings(new HistoryPolicy(1000, 1 << 20).toSettings())));
            Custody custody = certificates.createCustody(2);
            new TestReports(network.keys, chain).appendWindows(1, MemberSet.EMPTY);
            chain.appendRecords(List.of(certificates.signCustody(custody, 4)));
            chain.appendEntries(1, ENTRY_BYTES);
            for (long height = 3; height <= chain.getHeight(); height++) {
                Snapshot snapshot = chain.createSnapshot(height);
                store.writeBlock(chain.getBlock(height), () -> {});
                store.commit(snapshot.certified(), () -> snapshot);
            }
        });
    }

    @Test
    void aReadOfCodedHistoryDelaysNoOtherReader() throws Exception {
        storeCodedRange();
        sendRequest(new Request.Read(new Freshness(0, false), 255, 1, false));
        Runnable codedRead = TestNetwork.takeNext(codedReadTasks);

        connectAsMember(0);
        sendRequest(new Request.Read(new Freshness(0, false), 256, 1, false));

        assertThat(TestNetwork.takeNext(responses).message()).isInstanceOf(Response.Page.class);
        codedRead.run();
        assertThat(TestNetwork.takeNext(responses).message()).isInstanceOf(Response.Page.class);
    }

    @Test
    void readerIsPacedOnlyWhileTheShardIsCongested() throws Exception {
        replica.congested = true;
        long startNanos = System.nanoTime();
        for (int count = 0; count < 4; count++) {
            assertThat(readPageBytes()).isBetween(PACED_PAGE_BYTES / 2, PACED_PAGE_BYTES + ENTRY_BYTES);
        }
        // Three pages at about 500 KB/s.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(700));

        replica.congested = false;

        assertThat(readPageBytes()).isGreaterThan(2 * PACED_PAGE_BYTES);
    }

    @Override
    public void onMessage(Connection source, int channel, Bytes frame) {
        responses.add(Envelope.decode(frame, Response.CODEC));
    }

    @Override
    public void onClosed(Connection source, String reason) {}

    /** The node closes a denied client's connection periodically, which counts as a refusal. */
    private Response requestEvidence(Credentials credentials) throws Exception {
        CompletableFuture<Response> result = new CompletableFuture<>();
        Connection other = network.createEndpoint(credentials)
                .connect(0, 0, new ConnectionHandler() {
                    @Override
                    public void onMessage(Connection source, int channel, Bytes frame) {
                        result.complete(Envelope.decode(frame, Response.CODEC).message());
                    }

                    @Override
                    public void onClosed(Connection source, String reason) {
                        result.complete(new Response.Refusal(RefusalReason.FORBIDDEN, reason));
                    }
                })
                .get();
        network.runOnLoop(() -> other.send(new Envelope<Request>(1, new Request.GetEvidence()).encode(Request.CODEC)));
        return result.get();
    }

    private Bundle signBundle(ProducerState start, Signer key) {
        return Bundle.sign(chain.getOrigin(), PRODUCER, start, chain.createEntries(2, 10), key);
    }

    @Test
    void unknownRequestIsRefusedAndTheConnectionStaysOpen() throws Exception {
        Bytes frame = new Encoder()
                .writeU8(Envelope.VERSION)
                .writeI64(77)
                .writeU8(255)
                .writeString("a later release's field")
                .toBytes();
        network.runOnLoop(() -> connection.send(frame));

        assertThat(takeEarlierResponses())
                .containsExactly(new Envelope<>(
                        77,
                        new Response.Refusal(
                                RefusalReason.UNSUPPORTED,
                                "the node runs release " + Release.NAME + ", which does not know request 255")));
    }

    @Test
    void onlyTheOwnOperatorConsentsAndOnlyToAnImplementedVersion() throws Exception {
        UpgradeConsent consent = new UpgradeConsent(LedgerVersion.NEWEST, MemberSet.of(2));
        assertThat(requestConsent(consent)).hasFieldOrPropertyWithValue("reason", RefusalReason.FORBIDDEN);
        connectAsOperator(1);
        assertThat(requestConsent(consent)).hasFieldOrPropertyWithValue("reason", RefusalReason.FORBIDDEN);
        connectAsOperator(0);
        assertThat(requestConsent(new UpgradeConsent(LedgerVersion.NEWEST + 1, MemberSet.EMPTY)))
                .hasFieldOrPropertyWithValue("reason", RefusalReason.INVALID);
        assertThat(new UpgradeConsentFile(dataDirectory).getConsent()).isEqualTo(UpgradeConsent.NONE);

        assertThat(requestConsent(consent)).isEqualTo(new Response.Accepted());

        assertThat(new UpgradeConsentFile(dataDirectory).getConsent()).isEqualTo(consent);
    }

    @Test
    void configurationThatNeedsALaterLedgerVersionIsRefused() throws Exception {
        TestChain oldChain = new TestChain(TestCluster.createAtLedgerVersion(3, 4, 1), 0);
        oldChain.appendEntries(1, 1);
        replica.chain = oldChain;

        sendRequest(new Request.SubmitConfiguration(oldChain.signSettings(Map.of("a", 1L))));

        assertThat(TestNetwork.takeNext(responses).message())
                .isInstanceOfSatisfying(
                        Response.Refusal.class,
                        refusal -> assertThat(refusal.detail()).contains("ledger version 3 lacks"));
        assertThat(replica.submittedRecords).isEmpty();
    }

    private void connectAsOperator(int member) throws Exception {
        connection = network.createEndpoint(network.authorities.get(member).issueOperator())
                .connect(0, 0, this)
                .get();
    }

    private Response requestConsent(UpgradeConsent consent) throws Exception {
        sendRequest(new Request.SetUpgradeConsent(consent));
        return TestNetwork.takeNext(responses).message();
    }

    private long sendAppend(Bundle bundle) throws Exception {
        return sendRequest(new Request.Append(chain.issueCertificate(PRODUCER.getClientId()), bundle));
    }

    private long sendRequest(Request request) throws Exception {
        Bytes frame = new Envelope<>(++lastRequestId, request).encode(Request.CODEC);
        network.runOnLoop(() -> connection.send(frame));
        return lastRequestId;
    }

    /** Returns the responses that precede the answer to a new request. */
    private List<Envelope<Response>> takeEarlierResponses() throws Exception {
        long requestId = sendRequest(new Request.GetEvidence());
        List<Envelope<Response>> earlier = new ArrayList<>();
        for (var next = TestNetwork.takeNext(responses);
                next.requestId() != requestId;
                next = TestNetwork.takeNext(responses)) {
            earlier.add(next);
        }
        return earlier;
    }

    private int readPageBytes() throws Exception {
        sendRequest(new Request.Read(new Freshness(0, false), 0, 4 << 20, false));
        Response.Page page = (Response.Page) TestNetwork.takeNext(responses).message();
        return Objects.requireNonNull(page.excerpt()).runs().stream()
                .mapToInt(run -> run.entries().size() * ENTRY_BYTES)
                .sum();
    }
}
