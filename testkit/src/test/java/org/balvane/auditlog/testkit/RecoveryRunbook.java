package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.Auditlog.runSuccessfully;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;

/** The steps of docs/disaster-recovery.md for shard 0. The lowest quorum of members signs, and the others continue as after a lost disk. */
public final class RecoveryRunbook {

    private final LocalCluster cluster;
    private final Path directory;
    private final Path genesis;

    public RecoveryRunbook(LocalCluster cluster, Path directory) {
        this.cluster = cluster;
        this.directory = directory;
        genesis = cluster.getDirectory().getGenesisFile();
    }

    public void loseDisks(int... members) throws Exception {
        cluster.kill(cluster.getNodes());
        for (int member : members) {
            ClusterGenerator.deleteTree(getMember(member).getDataDirectory(0));
        }
    }

    public void restartShard(int... survivors) throws Exception {
        orderRestart(survivors);
        startNodes(cluster.getNodes());
    }

    /** Returns the changes that the proposal shows. */
    public String orderRestart(int... survivors) throws Exception {
        List<Integer> signers = IntStream.range(
                        0, GenesisFile.read(genesis).getNewest().getQuorum())
                .boxed()
                .toList();
        Path proposal = directory.resolve("proposal.json");
        List<Object> propose =
                new ArrayList<>(List.of("configuration", "propose", "--genesis", genesis, "--output", proposal));
        for (int member : survivors) {
            Path report = getReportDirectory().resolve(member + ".json");
            runOnNode(member, "report", "--output", report).expectExitCode(0);
            propose.addAll(List.of("--recover", report));
        }
        assertThat(Auditlog.run(propose.toArray()).expectExitCode(2).errors())
                .contains("rotates the signing keys of members []");
        for (int member : signers) {
            propose.add("--member=" + member + "="
                    + runSuccessfully(
                                    "member",
                                    "rotate",
                                    "--directory",
                                    getMember(member).path(),
                                    "--genesis",
                                    genesis)
                            .strip());
        }
        String changes = runSuccessfully(propose.toArray());
        List<Path> signed = ProposalSigning.signProposal(
                genesis,
                proposal,
                changes.substring(changes.lastIndexOf(' ')).strip(),
                signers.stream().map(member -> getMember(member).path()).toList());
        for (int member : signers) {
            runOnNode(
                            member,
                            "start",
                            Stream.concat(Stream.of("--reports=" + getReportDirectory()), signed.stream())
                                    .toArray())
                    .expectExitCode(0);
        }
        return changes;
    }

    public void startNodes(List<NodeId> nodes) throws Exception {
        cluster.start(nodes);
        assertThat(cluster.waitUntilReady(nodes, Duration.ofMinutes(1))).isEmpty();
    }

    public Auditlog.Result runOnNode(int member, String subcommand, Object... arguments) throws Exception {
        return Auditlog.run(Stream.concat(
                        Stream.of(
                                "recovery",
                                subcommand,
                                "--config",
                                getMember(member).getNodeSettingsFile(0)),
                        Stream.of(arguments))
                .toArray());
    }

    private Path getReportDirectory() throws IOException {
        return Files.createDirectories(directory.resolve("reports"));
    }

    private MemberDirectory getMember(int member) {
        return cluster.getDirectory().getMember(member);
    }
}
