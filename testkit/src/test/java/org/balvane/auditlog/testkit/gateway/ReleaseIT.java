package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.jar.JarFile;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds the archives from an unbuilt copy of the sources, and runs them in another directory. */
class ReleaseIT {
    private static final Path SOURCES = Path.of(System.getProperty("auditlog.root"));

    @TempDir
    Path root;

    /** Other tests create and delete files in their working directory meanwhile, which tar reports as a failure. */
    private static void copySources(Path sourceDirectory, Path targetDirectory) throws IOException {
        try (DirectoryStream<Path> children = Files.newDirectoryStream(sourceDirectory)) {
            for (Path child : children) {
                String name = child.getFileName().toString();
                if (name.equals("target") || name.equals(".git")) {
                    continue;
                }
                try {
                    Path copy = Files.copy(
                            child,
                            targetDirectory.resolve(name),
                            StandardCopyOption.COPY_ATTRIBUTES,
                            LinkOption.NOFOLLOW_LINKS);
                    if (Files.isDirectory(copy, LinkOption.NOFOLLOW_LINKS)) {
                        copySources(child, copy);
                    }
                } catch (NoSuchFileException _) {
                    // A temporary file; without a source file, the build fails.
                }
            }
        }
    }

    @Test
    void demoAndExampleRunFromTheArchives() throws Exception {
        Path sources = Files.createDirectory(root.resolve("sources"));
        Path user = Files.createDirectory(root.resolve("a user's directory"));
        copySources(SOURCES, sources);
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
        assertThat(Commands.runSuccessfully(
                        server,
                        System.getProperty("java.home") + "/bin/java",
                        "@conf/common.jvm.options",
                        "-Djava.io.tmpdir=" + root,
                        "-cp",
                        "lib/*",
                        "org.balvane.auditlog.cli.CacheTraining",
                        "gateway"))
                .doesNotContain("Exception in thread \"shutdown\"");
        assertThat(server.resolve("lib")).isDirectoryNotContaining("glob:**testkit*");
        // Oracle's JDK refuses a node the ciphers of an unsigned provider.
        try (DirectoryStream<Path> jars = Files.newDirectoryStream(server.resolve("lib"), "AmazonCorretto*.jar");
                JarFile provider = new JarFile(jars.iterator().next().toFile())) {
            assertThat(provider.getEntry("META-INF/PROVIDER.SF")).isNotNull();
        }
        assertThat(Commands.runSuccessfully(
                        server,
                        "bin/auditlog",
                        "verify",
                        "receipts",
                        "--genesis",
                        "vectors/v1/genesis.json",
                        "vectors/v1/receipts/every-epoch.jsonl"))
                .contains("21 receipts");

        Path client = user.resolve("auditlog-client-" + version);
        String mavenClassPath = resolveWithMaven(client, version);
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE)) {
            for (String classPath : List.of("lib/*", mavenClassPath)) {
                assertThat(Commands.runSuccessfully(
                                client,
                                System.getProperty("java.home") + "/bin/java",
                                "--enable-native-access=ALL-UNNAMED",
                                "-cp",
                                classPath + ":examples",
                                "AppendAndRead",
                                cluster.getDirectory()
                                        .getMember(0)
                                        .getClientFile()
                                        .toString()))
                        .contains("read back: nurse-4 read the chart");
            }
        }

        ExternalPrograms.requireProgram("go", "golang-go");
        assertThat(Commands.runSuccessfully(server.resolve("verifier"), "go", "test", "./..."))
                .contains("ok");
    }

    @Test
    void testScriptNamesTheMissingProgramsBeforeItStartsMaven() throws Exception {
        Path programs = Files.createDirectory(root.resolve("programs"));
        Commands.runSuccessfully(
                programs,
                "bash",
                "-c",
                "ln -s $(type -P bash dirname readlink nproc sed) . && ln -s $(type -P echo) mvn");

        String output = Commands.runSuccessfully(root, "env", "CI=", "PATH=" + programs, SOURCES + "/bin/test");

        assertThat(output)
                .containsSubsequence(
                        "will be skipped", "apt install spin", "apt install nftables", "seaweedfs", "--batch-mode");
    }

    /** Returns the class path of a project with the documented POM elements and an empty local repository. */
    private String resolveWithMaven(Path client, String version) throws Exception {
        Path project = Files.createDirectory(root.resolve("project"));
        Files.writeString(project.resolve("pom.xml"), """
                <project>
                  <modelVersion>4.0.0</modelVersion>
                  <groupId>example</groupId><artifactId>example</artifactId><version>1</version>
                  %s
                </project>
                """.formatted(Documentation.readCodeBlock(
                        "client.md", "<repositories>")
                .replace("file:///opt/auditlog-client-VERSION/", client.toUri().toString())
                .replace("VERSION", version)));
        // The build's own local repository stands in for Maven Central, so that nothing is downloaded again.
        Files.writeString(project.resolve("settings.xml"), """
                <settings>
                  <localRepository>%s</localRepository>
                  <mirrors><mirror><id>cache</id><mirrorOf>central</mirrorOf><url>%s</url></mirror></mirrors>
                </settings>
                """.formatted(
                        project.resolve("repository"),
                        Path.of(System.getProperty("localRepository")).toUri()));
        Path classPathFile = project.resolve("class-path.txt");
        Commands.runSuccessfully(
                SOURCES,
                "bash",
                "-c",
                "source bin/common.sh && run_maven \"$@\"",
                "bash",
                "--file",
                project.resolve("pom.xml").toString(),
                "--settings",
                project.resolve("settings.xml").toString(),
                "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath",
                "-Dmdep.outputFile=" + classPathFile);
        return Files.readString(classPathFile);
    }
}
