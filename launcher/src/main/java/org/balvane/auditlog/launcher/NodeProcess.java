package org.balvane.auditlog.launcher;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.json.Json;

/**
 * A node's operating system process. Process ids are reused and directories are copied, so the process file also
 * holds a random marker, and a process is only signalled if its command line contains that marker.
 */
final class NodeProcess {
    private static final String PROCESS_FILE_NAME = "process.json";

    record ProcessFile(int version, long pid, String marker, String directory) {}

    private final ProcessHandle handle;

    private NodeProcess(ProcessHandle handle) {
        this.handle = handle;
    }

    /** Runs the command that {@code createCommand} returns for the marker, a JVM option. It outlives this process. */
    static NodeProcess start(Path directory, Path logFile, Function<String, List<String>> createCommand)
            throws IOException {
        String marker = "-Dauditlog.instance=" + UUID.randomUUID();
        List<String> command = new ArrayList<>(List.of("nohup"));
        command.addAll(createCommand.apply(marker));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .redirectErrorStream(true);
        // glibc otherwise creates an arena for each thread and keeps the compiler's freed memory in it.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        Process process = builder.start();
        try {
            Json.write(
                    directory.resolve(PROCESS_FILE_NAME),
                    new ProcessFile(
                            Domain.FORMAT_VERSION,
                            process.pid(),
                            marker,
                            directory.toRealPath().toString()));
        } catch (IOException e) {
            process.destroyForcibly();
            throw e;
        }
        return new NodeProcess(process.toHandle());
    }

    static Optional<NodeProcess> find(Path directory) throws IOException {
        Path file = directory.resolve(PROCESS_FILE_NAME);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        ProcessFile recorded = Json.read(file, ProcessFile.class);
        Json.checkVersion(recorded.version());
        Path original = Path.of(recorded.directory());
        boolean isCopy = Files.exists(original) && !Files.isSameFile(original, directory);
        return ProcessHandle.of(recorded.pid())
                .filter(handle ->
                        !isCopy && handle.info().commandLine().orElse("").contains(recorded.marker()))
                .map(NodeProcess::new);
    }

    /** Sends a signal such as {@code STOP} to all of {@code processes} at once. One that has exited is ignored. */
    static void sendSignal(List<NodeProcess> processes, String signal) throws IOException, InterruptedException {
        if (processes.isEmpty()) {
            return;
        }
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
        processes.forEach(process -> command.add(Long.toString(process.getPid())));
        new ProcessBuilder(command).redirectError(Redirect.DISCARD).start().waitFor();
    }

    long getPid() {
        return handle.pid();
    }

    /** Returns whether the process has released its ports and file locks. */
    boolean hasExited() {
        return !handle.isAlive() || isZombie();
    }

    /** The first process of a container often reaps no orphans, and {@link ProcessHandle} counts a zombie as alive. */
    private boolean isZombie() {
        try (Stream<String> lines = Files.lines(Path.of("/proc", Long.toString(handle.pid()), "status"))) {
            return lines.filter(line -> line.startsWith("State:\tZ") || line.equals("Threads:\t1"))
                            .count()
                    == 2;
        } catch (IOException | java.io.UncheckedIOException e) {
            return false;
        }
    }
}
