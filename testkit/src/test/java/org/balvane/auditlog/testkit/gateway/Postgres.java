package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.launcher.ClusterGenerator;

/** A real PostgreSQL server with pgaudit, which listens on a Unix socket in its own directory and rotates its logs often. */
final class Postgres implements AutoCloseable {
    private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    private final Path programs = findPrograms();
    private final Path directory;

    /** Uses the settings of docs/sources.md, and then {@code overrides}. */
    Postgres(String... overrides) throws IOException, InterruptedException {
        directory = Files.createTempDirectory("auditlog-postgres");
        if (IS_ROOT) {
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("postgres"));
        }
        runProgram("", "initdb", "--pgdata=data", "--encoding=UTF8", "--no-locale", "--no-sync");
        Files.writeString(
                directory.resolve("data/postgresql.conf"),
                Documentation.readCodeBlock("sources.md", "logging_collector")
                        + """
                listen_addresses = ''
                unix_socket_directories = '%s'
                fsync = off
                shared_preload_libraries = 'pgaudit'
                pgaudit.log = 'read, write, ddl'
                pgaudit.log_parameter = on
                log_directory = 'log'
                log_destination = 'jsonlog, csvlog'
                log_rotation_size = 64kB
                """.formatted(directory)
                        + String.join("\n", overrides),
                StandardOpenOption.APPEND);
        start();
    }

    void start() throws IOException, InterruptedException {
        runProgram("", "pg_ctl", "start", "--pgdata=data", "--log=server.log");
    }

    Path getLogDirectory() {
        return directory.resolve("data/log");
    }

    void execute(String sql) throws IOException, InterruptedException {
        runProgram(sql, "psql", "--host=" + directory, "--quiet", "--set=ON_ERROR_STOP=1", "postgres");
    }

    /** Stops the server, and waits until its log collector has written everything. */
    void stop() throws IOException, InterruptedException {
        Path pidFile = directory.resolve("data/postmaster.pid");
        if (Files.exists(pidFile)) {
            List<ProcessHandle> children = ProcessHandle.of(
                            Long.parseLong(Files.readAllLines(pidFile).getFirst()))
                    .orElseThrow()
                    .children()
                    .toList();
            runProgram("", "pg_ctl", "stop", "--pgdata=data", "--mode=fast");
            // An exited child that nobody has reaped yet counts as alive, but has no command.
            while (children.stream().anyMatch(child -> child.info().command().isPresent())) {
                Thread.sleep(50);
            }
        }
    }

    @Override
    public void close() throws IOException, InterruptedException {
        stop();
        ClusterGenerator.deleteTree(directory);
    }

    private void runProgram(String input, String name, String... arguments) throws IOException, InterruptedException {
        // PostgreSQL refuses to run as root.
        if (IS_ROOT) {
            ExternalPrograms.requireProgram("setpriv", "util-linux");
        }
        List<String> command = new ArrayList<>(
                IS_ROOT ? List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups") : List.of());
        command.add(programs.resolve(name).toString());
        command.addAll(List.of(arguments));
        Path outputFile = directory.resolve("output.txt");
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectInput(
                        Files.writeString(directory.resolve("input.txt"), input).toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        assertThat(process.waitFor())
                .as(() -> Assertions.contentOf(outputFile.toFile()))
                .isZero();
    }

    private static Path findPrograms() {
        Optional<Path> installation = IntStream.rangeClosed(15, 30)
                .mapToObj(version -> INSTALLATIONS.resolve(Integer.toString(version)))
                .filter(path -> Files.exists(path.resolve("lib/pgaudit.so")))
                .findFirst();
        ExternalPrograms.requireCondition(
                installation.isPresent(),
                "PostgreSQL 15 or later with pgaudit is missing (Debian: apt install postgresql-15-pgaudit)");
        return installation.orElseThrow().resolve("bin");
    }
}
