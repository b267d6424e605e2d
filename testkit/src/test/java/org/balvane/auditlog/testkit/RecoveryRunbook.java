package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.Auditlog.runSuccessfully;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;

/** The steps of docs/disaster-recovery.md for one shard of four members. Member 3 takes no part, and continues as after a lost disk. */
public final class RecoveryRunbook {
    private static final List<Integer> SIGNERS = List.of(0, 1, 2);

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
        Path proposal = directory.resolve("proposal.json");
        List<Object> propose =
                new ArrayList<>(List.of("configuration", "propose", "--genesis", genesis, "--output", proposal));
        for (int member : survivors) {
            Path report = directory.resolve("report-" + member + ".json");
            runOnNode(member, "report", "--output", report).expectExitCode(0);
            propose.addAll(List.of("--recover", report));
        }
        assertThat(Auditlog.run(propose.toArray()).expectExitCode(2).errors())
                .contains("rotates the signing keys of members []");
        for (int member : SIGNERS) {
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
                SIGNERS.stream().map(member -> getMember(member).path()).toList());
        for (int member : SIGNERS) {
            runOnNode(member, "start", signed.toArray()).expectExitCode(0);
        }
        cluster.start(cluster.getNodes());
        assertThat(cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(1)))
                .isEmpty();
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

    private MemberDirectory getMember(int member) {
        return cluster.getDirectory().getMember(member);
    }
}
