package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.testkit.SeaweedServer;
import org.junit.jupiter.api.Test;

/** Four members convert a log that only their archives hold. Two move their fragments to S3, one to a directory, and one keeps them. */
final class FragmentStoreIT extends CodedClusterTestBase {
    private static final int ENTRY_COUNT = 2 * BATCH_ENTRY_COUNT;

    @Test
    void archivesConvertAndFragmentsLiveInTheMembersStores() throws Exception {
        cluster = new ClusterDirectory(root.resolve("cluster"));
        runClusterCommand("up", "--members=4");
        try (SeaweedServer s3 = new SeaweedServer(root.resolve("s3"))) {
            Path s3Config = s3.writeSettings(SeaweedServer.SECRET_KEY);
            appendBatch("old");
            for (int member = 0; member < 4; member++) {
                archiveAndPrune(member, s3Config);
            }
            runClusterCommand("down");
            for (int member = 0; member < 3; member++) {
                cluster.getMember(member)
                        .updateNodeSettings(
                                0,
                                List.of(
                                        "fragment_store = '" + getLocation(member) + "'",
                                        "s3_config_file = '" + s3Config + "'"));
            }
            runClusterCommand("up");

            changePolicy("--full-copy-period=2s", "--range-bytes=200000");
            appendBatch("new");
            waitUntil(
                    "all entries are coded",
                    () -> readStatus().get("coded_size").asLong() == ENTRY_COUNT);
            waitUntil(
                    "the files have moved",
                    () -> Stream.of(0, 1, 2).map(this::getFirstRangeFile).noneMatch(Files::exists));
            assertThat(getFirstRangeFile(3)).exists();

            assertStoreIsRepaired(s3);
            runClusterCommand("kill", "--member=1");
            ClusterGenerator.deleteTree(getDataDirectory(1));
            runClusterCommand("start", "--member=1");
            waitUntil(
                    "the wiped member is a holder",
                    () -> readStatus().get("fragment_holders").size() == 4);
            runClusterCommand("kill", "--member=3");
            assertThat(runCommand("read --shard=0 --node=1 --client", getClientFile())
                            .expectExitCode(0)
                            .output()
                            .lines())
                    .hasSize(ENTRY_COUNT);
            assertAuditOfStoresPasses(s3Config);
        }
    }

    private void archiveAndPrune(int member, Path s3Config) throws Exception {
        List<Object> options = new ArrayList<>(List.of(
                "--genesis", cluster.getGenesisFile(), "--archive", getLocation(member), getDataDirectory(member)));
        if (getLocation(member).startsWith("s3:")) {
            options.addAll(List.of("--s3-config", s3Config));
        }
        runCommand("archive", options.toArray()).expectExitCode(0);
        assertThat(runCommand("prune --before-index=" + BATCH_ENTRY_COUNT, options.toArray())
                        .expectExitCode(0)
                        .output())
                .contains("pruned 1 ");
    }

    private void assertStoreIsRepaired(SeaweedServer s3) throws Exception {
        waitUntil(
                "the store has two files",
                () -> s3.listKeys("member-0/fragments/").size() >= 2);
        List<String> keys = s3.listKeys("member-0/fragments/").subList(0, 2);
        byte[] intact = s3.readObject(keys.getFirst());
        byte[] damaged = intact.clone();
        damaged[0] ^= 1;
        s3.writeObject(keys.getFirst(), damaged);
        s3.deleteObject(keys.getLast());

        waitUntil(
                "both files are repaired",
                () -> s3.listKeys("member-0/fragments/").containsAll(keys)
                        && s3.readObject(keys.getFirst())[0] == intact[0]);
    }

    /** Only the range files are copied, so the archived segments play no part. */
    private void assertAuditOfStoresPasses(Path s3Config) throws Exception {
        Path download = root.resolve("download");
        runCommand(
                        "download --genesis",
                        cluster.getGenesisFile(),
                        "--archive",
                        getLocation(0),
                        "--s3-config",
                        s3Config,
                        download)
                .expectExitCode(0);
        runCommand("configuration fetch --genesis", cluster.getGenesisFile(), "--client", getClientFile())
                .expectExitCode(0);
        Path rebuilt = root.resolve("rebuilt");

        runCommand(
                        "verify log --genesis",
                        cluster.getGenesisFile(),
                        "--rebuild-directory",
                        rebuilt,
                        download.resolve("fragments"),
                        Path.of(getLocation(2), "fragments"),
                        getDataDirectory(1))
                .expectExitCode(0);

        assertThat(OfflineTestBase.runGoVerifier("log", cluster.getGenesisFile(), rebuilt))
                .startsWith(ENTRY_COUNT + " ");
        assertThat(runCommand(
                                "verify log --genesis",
                                cluster.getGenesisFile(),
                                download.resolve("fragments"),
                                getDataDirectory(1))
                        .expectExitCode(1)
                        .errors())
                .contains("add other members' data directories and fragment stores");
    }

    /** One location is both the member's archive and its fragment store. */
    private String getLocation(int member) {
        return member < 2
                ? "s3://" + SeaweedServer.BUCKET + "/member-" + member
                : root.resolve("store-" + member).toString();
    }

    private Path getFirstRangeFile(int member) {
        return getDataDirectory(member).resolve("coded/00000/000000000.range");
    }
}
