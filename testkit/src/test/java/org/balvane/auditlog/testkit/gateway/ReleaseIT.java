package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarFile;
import org.balvane.auditlog.cli.cluster.ClusterGenerator;
import org.balvane.auditlog.cli.cluster.LaunchHooks;
import org.balvane.auditlog.cli.cluster.LocalCluster;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds the archives from an unbuilt copy of the sources, and runs them in another directory. */
class ReleaseIT {
    @TempDir
    Path root;

    @Test
    void demoAndExampleRunFromTheArchives() throws Exception {
        Path sources = Files.createDirectory(root.resolve("sources"));
        Path user = Files.createDirectory(root.resolve("a user's directory"));
        Commands.runSuccessfully(
                root,
                "tar",
                "-cf",
                "sources.tar",
                "--exclude=target",
                "--exclude=.git",
                "-C",
                System.getProperty("auditlog.root"),
                ".");
        Commands.runSuccessfully(sources, "tar", "-xf", "../sources.tar");
        Commands.runSuccessfully(sources, "bin/release");
        try (DirectoryStream<Path> archives = Files.newDirectoryStream(sources.resolve("target/release"))) {
            for (Path archive : archives) {
                Commands.runSuccessfully(user, "tar", "-xzf", archive.toString());
            }
        }
        ClusterGenerator.deleteTree(sources);
        String version = Auditlog.runSuccessfully("--version").strip().replace("auditlog ", "");
        Path server = user.resolve("auditlog-" + version);

        assertThat(Commands.runSuccessfully(user, server.resolve("bin/auditlog").toString(), "demo"))
                .contains("the tampering was detected");
        assertThat(server.resolve("lib")).isDirectoryNotContaining("glob:**testkit*");
        // Oracle's JDK refuses a node the ciphers of an unsigned provider.
        try (DirectoryStream<Path> jars = Files.newDirectoryStream(server.resolve("lib"), "AmazonCorretto*.jar");
                JarFile provider = new JarFile(jars.iterator().next().toFile())) {
            assertThat(provider.getEntry("META-INF/PROVIDER.SF")).isNotNull();
        }
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE)) {
            assertThat(Commands.runSuccessfully(
                            user.resolve("auditlog-client-" + version),
                            System.getProperty("java.home") + "/bin/java",
                            "--enable-native-access=ALL-UNNAMED",
                            "-cp",
                            "lib/*:examples",
                            "AppendAndRead",
                            cluster.getDirectory().getMember(0).getClientFile().toString()))
                    .contains("read back: nurse-4 read the chart");
        }
    }
}
