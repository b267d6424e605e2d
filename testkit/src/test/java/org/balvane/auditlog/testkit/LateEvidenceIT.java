package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.Auditlog.runSuccessfully;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentReader;
import org.balvane.auditlog.storage.StoreListener;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Headers in the data directory of a stopped node lead to a ban: through an audit, and through the node's restart. */
final class LateEvidenceIT {
    private static final List<NodeId> WITNESS = List.of(new NodeId(3, 0));

    @TempDir
    private Path directory;

    private LocalCluster cluster;
    private Path clientFile;
    private Path dataDirectory;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.startNew(directory.resolve("cluster"), 4, 1, LaunchHooks.NONE);
        clientFile = cluster.getDirectory().getMember(0).getClientFile();
        dataDirectory = cluster.getDirectory().getMember(3).getDataDirectory(0);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void storedHeadersConvictTheirSigners() throws Exception {
        try (AuditLogClient client =
                PlaintextClients.openClient(cluster.getDirectory().getMember(3).getClientFile())) {
            client.append(new Entry(Bytes.EMPTY, Bytes.fromUtf8("entry"))).get(1, TimeUnit.MINUTES);
        }
        cluster.stop(WITNESS);
        BlockHeader committed = readFirstHeader();
        int follower = (committed.leader() + 1) % 4;

        writeHeaders(signHeader(committed, follower, 1), signHeader(committed, follower, 2));
        Path exportDirectory = directory.resolve("export");
        assertThat(runSuccessfully(
                        "audit",
                        "--genesis",
                        cluster.getDirectory().getGenesisFile(),
                        "--export",
                        exportDirectory,
                        dataDirectory))
                .contains("member-" + follower + " signed conflicting headers");
        Path proofFile = exportDirectory.resolve("evidence-member-" + follower + "-epoch-0.json");
        // Two nodes accept the proof, but cannot log it.
        List<NodeId> quorumNode = List.of(new NodeId(2, 0));
        cluster.stop(quorumNode);
        Auditlog.run("evidence", "--client", clientFile, "--timeout", 3, "--submit", proofFile)
                .expectExitCode(3);
        cluster.start(quorumNode);
        runSuccessfully("evidence", "--client", clientFile, "--timeout", 60, "--submit", proofFile);
        waitUntil("the submitted proof bans member " + follower, () -> isBanned(follower));
        assertThat(isBanned(committed.leader())).isFalse();

        writeHeaders(signHeader(committed, committed.leader(), 1));
        cluster.start(WITNESS);
        waitUntil("the restarted node convicts member " + committed.leader(), () -> isBanned(committed.leader()));
    }

    private BlockHeader readFirstHeader() throws Exception {
        try (SegmentReader reader =
                SegmentReader.open(SegmentFiles.list(dataDirectory).getFirst())) {
            return reader.readSignedHeaders(true).getFirst().header();
        }
    }

    private SignedHeader signHeader(BlockHeader base, int signer, long bootId) throws IOException {
        Leadership leadership = new Leadership(0, base.term(), signer, bootId, base.height());
        return SignedHeader.sign(
                new BlockHeader(
                        base.origin(),
                        leadership,
                        base.height(),
                        base.parentHash(),
                        base.payload(),
                        base.summary(),
                        Handover.NONE),
                readSigningKey(signer));
    }

    private Signer readSigningKey(int member) throws IOException {
        try (Stream<Path> files =
                Files.list(cluster.getDirectory().getMember(member).getSigningKeyDirectory())) {
            return Ed25519.importPrivateKey(Files.readString(files.findFirst().orElseThrow()));
        }
    }

    private void writeHeaders(SignedHeader... headers) throws Exception {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        StoreListener listener = new StoreListener() {
            @Override
            public void onFailure(IOException cause) {
                durable.completeExceptionally(cause);
            }

            @Override
            public void onDamage(String description) {
                durable.completeExceptionally(new IOException(description));
            }
        };
        try (LogStore store = LogStore.open(
                dataDirectory, headers[0].header().origin(), 3, LogStore.DEFAULT_SEGMENT_BYTES, listener)) {
            store.writeRetainedHeaders(
                    new RetainedHeaders(List.of(headers), List.of(), List.of()), () -> durable.complete(true));
            durable.get(1, TimeUnit.MINUTES);
        }
    }

    private boolean isBanned(int member) throws Exception {
        String status = Auditlog.run("status", "--client", clientFile, "--json").output();
        return JsonMapper.shared()
                .readTree(status)
                .at("/shards/0/nodes/" + member + "/banned")
                .asBoolean(false);
    }
}
