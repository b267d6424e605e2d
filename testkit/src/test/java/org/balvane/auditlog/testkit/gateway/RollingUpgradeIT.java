package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.Release;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Takes a cluster of the {@link PreviousRelease} to this one, one member at a time, while clients of both releases append. */
@Timeout(900)
final class RollingUpgradeIT implements LaunchHooks {
    private static final int MEMBER_COUNT = 4;
    private static final int SHARD_COUNT = 2;
    private static final Path CURRENT_PROGRAM = Path.of(System.getProperty("auditlog.root"), "bin/auditlog");

    private final Set<Integer> upgradedMembers = ConcurrentHashMap.newKeySet();
    private final List<SteadyAppend> appends = new ArrayList<>();

    @TempDir
    private Path directory;

    private Path previousProgram;
    private LocalCluster cluster;

    @Override
    public Optional<Path> findLaunchScript(NodeId node) {
        return Optional.of(upgradedMembers.contains(node.member()) ? CURRENT_PROGRAM : previousProgram);
    }

    private void startPreviousRelease(int ledgerVersion) throws Exception {
        previousProgram = PreviousRelease.buildProgram();
        HostAssignment hosts = HostAssignment.createLoopback(MEMBER_COUNT, SHARD_COUNT);
        ClusterGenerator.generate(
                directory.resolve("cluster"),
                hosts,
                ClusterGenerator.findFreeBasePort(hosts),
                List.of(),
                List.of(),
                ledgerVersion);
        cluster = LocalCluster.open(directory.resolve("cluster"), this);
        startNodes(cluster.getNodes());
    }

    @AfterEach
    void stopProcesses() throws IOException {
        appends.forEach(SteadyAppend::close);
        if (cluster != null) {
            cluster.close();
        }
    }

    /** The previous release may run either of its last two ledger versions. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void everyReceiptOutlastsUpgradesRollbacksAndTheActivation(int initialVersion) throws Exception {
        startPreviousRelease(initialVersion);
        startAppend(previousProgram, 0, 0);
        startAppend(CURRENT_PROGRAM, 1, 1);
        waitForReceipts();

        upgradeMember(0);
        giveConsent(0);
        upgradeMember(1);
        rollBackMember(0);
        upgradeMember(2);
        upgradeMember(3);
        upgradeMember(0);
        rollBackMember(3);
        giveConsent(1);
        giveConsent(2);
        // A quorum consents, since member 0 has kept its consent. An activation would take one window.
        Thread.sleep(4 * LedgerState.WINDOW_MILLIS);
        assertThat(listActiveVersions()).containsOnly(initialVersion);

        upgradeMember(3);
        assertReleasesAreShown();
        giveConsent(3);
        waitUntil("every node has activated the newest version", this::isNewestVersionActive);
        waitForReceipts();
        replaceDisks(2);
        waitUntil("the wiped nodes have learned of the activation", this::isNewestVersionActive);

        assertLogHoldsEveryReceipt();
    }

    private void startAppend(Path program, int member, int shard) throws IOException {
        String key = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "patient-" + number)
                .filter(candidate -> Entry.computeShard(Bytes.fromUtf8(candidate), SHARD_COUNT) == shard)
                .findFirst()
                .orElseThrow();
        appends.add(new SteadyAppend(
                program, getMember(member).getClientFile(), key, directory.resolve("receipts-" + shard)));
    }

    private void upgradeMember(int member) throws Exception {
        stopMember(member);
        upgradedMembers.add(member);
        startNodes(listNodes(member));
        waitForReceipts();
    }

    /** The previous release must open what this one has stored. */
    private void rollBackMember(int member) throws Exception {
        stopMember(member);
        upgradedMembers.remove(member);
        startNodes(listNodes(member));
        waitForReceipts();
    }

    private void replaceDisks(int member) throws Exception {
        stopMember(member);
        for (NodeId node : listNodes(member)) {
            ClusterGenerator.deleteTree(getMember(member).getDataDirectory(node.shard()));
        }
        startNodes(listNodes(member));
    }

    /** A node counts a message that its release cannot decode as malformed, and a file that it cannot read as damage. */
    private void stopMember(int member) throws Exception {
        for (NodeId node : listNodes(member)) {
            assertThat(cluster.getProbe(node).readMetricValues())
                    .as("the metrics of %s", node)
                    .containsEntry("auditlog_damage_reports_total", 0.0)
                    .containsEntry("auditlog_transport_malformed_messages_total", 0.0);
        }
        cluster.stop(listNodes(member));
    }

    private void startNodes(List<NodeId> nodes) throws Exception {
        cluster.start(nodes);
        waitUntil(
                "every node is ready",
                () -> cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2))
                        .isEmpty());
    }

    private void waitForReceipts() throws Exception {
        for (SteadyAppend append : appends) {
            long count = append.countReceipts();
            waitUntil(append.getReceiptFile() + " grows", () -> append.countReceipts() > count);
        }
    }

    private void giveConsent(int member) throws Exception {
        Auditlog.runSuccessfully(
                "upgrade", "activate", "--client", getMember(member).getOperatorFile());
    }

    private List<Integer> listActiveVersions() throws IOException {
        List<Integer> versions = new ArrayList<>();
        for (NodeId node : cluster.getNodes()) {
            versions.add(cluster.getProbe(node)
                    .readMetricValues()
                    .get("auditlog_ledger_version")
                    .intValue());
        }
        return versions;
    }

    private boolean isNewestVersionActive() throws IOException {
        return listActiveVersions().stream().allMatch(version -> version == LedgerVersion.NEWEST);
    }

    private void assertReleasesAreShown() throws Exception {
        Path clientFile = getMember(0).getClientFile();
        JsonNode status = readFirstShard(Auditlog.runSuccessfully("status", "--json", "--client", clientFile));
        assertThat(status.required("member_count").asInt()).isEqualTo(MEMBER_COUNT);
        assertThat(status.required("quorum").asInt()).isEqualTo(3);
        assertThat(status.findValuesAsString("release")).hasSize(MEMBER_COUNT).containsOnly(Release.NAME);
        JsonNode upgrade =
                readFirstShard(Auditlog.runSuccessfully("upgrade", "status", "--json", "--client", clientFile));
        assertThat(upgrade.findValues("consented_version"))
                .map(JsonNode::asInt)
                .containsExactly(LedgerVersion.NEWEST, LedgerVersion.NEWEST, LedgerVersion.NEWEST, 0);
        assertThat(cluster.getProbe(cluster.getNodes().getFirst()).readMetricValues())
                .containsEntry("auditlog_release{release=\"" + Release.NAME + "\"}", 1.0);
    }

    private static JsonNode readFirstShard(String json) {
        return GatewayProcess.JSON.readTree(json).required("shards").required(0);
    }

    /** Member 0 has run each release twice. */
    private void assertLogHoldsEveryReceipt() throws Exception {
        List<Object> audit = new ArrayList<>(
                List.of("audit", "--genesis", getGenesisFile(), getMember(0).path()));
        long receiptCount = 0;
        for (SteadyAppend append : appends) {
            receiptCount += append.finish();
            audit.add("--receipts=" + append.getReceiptFile());
        }
        long expectedSize = receiptCount;
        waitUntil("member 0 holds each entry once", () -> countEntries(0) == expectedSize);
        cluster.stop(cluster.getNodes());
        Auditlog.runSuccessfully(audit.toArray());
    }

    private long countEntries(int member) throws IOException {
        long count = 0;
        for (NodeId node : listNodes(member)) {
            count += cluster.getProbe(node)
                    .readMetricValues()
                    .get("auditlog_tree_size")
                    .longValue();
        }
        return count;
    }

    private List<NodeId> listNodes(int member) {
        return cluster.selectNodes(node -> node.member() == member);
    }

    private MemberDirectory getMember(int member) {
        return cluster.getDirectory().getMember(member);
    }

    private Path getGenesisFile() {
        return cluster.getDirectory().getGenesisFile();
    }
}
