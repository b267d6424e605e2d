package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.balvane.auditlog.testkit.faults.system.Programs;

/** Archives and prunes one member's nodes in the background, so that a slow command delays no fault of the plan. */
final class Pruner {
    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(15);

    private final MemberHost host;
    private ExecutorService executor = Executors.newSingleThreadExecutor();

    Pruner(MemberHost host) {
        this.host = host;
    }

    /** A command that fails, for example because the node is paused, is left in the log. */
    void start() {
        executor.execute(() -> {
            try {
                for (int shard = 0; shard < host.run().readSettings().shardCount(); shard++) {
                    runCommand(shard, "archive");
                    runCommand(shard, "prune", "--before-index", 1L << 60);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (InterruptedException _) {
                // The member was stopped.
            }
        });
    }

    /** Kills the running command, as a power loss would, and drops those that wait. */
    void stop() {
        executor.shutdownNow();
        executor.close();
        executor = Executors.newSingleThreadExecutor();
    }

    private void runCommand(int shard, Object... words) throws IOException, InterruptedException {
        Process command = Programs.startProgram(
                host.outputDirectory().resolve("commands.log"),
                Programs.getAuditlog(),
                List.of(words),
                "--genesis",
                host.run().getGenesisFile(),
                "--archive",
                host.getArchiveDirectory(),
                host.getDataDirectory(shard));
        try {
            command.waitFor(COMMAND_TIMEOUT);
        } finally {
            command.destroyForcibly().onExit().join();
        }
    }
}
