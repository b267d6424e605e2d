package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.balvane.auditlog.testkit.faults.system.Programs;

/** Runs one member's operator commands in the background and in order. Each is repeated until it succeeds, since faults make it fail. */
final class OperatorTasks {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final MemberHost host;
    private final PlannedEpochs epochs;

    /** A consent must not queue behind a configuration that waits for it. */
    private final ExecutorService consents = Executors.newSingleThreadExecutor();

    private final ExecutorService submissions = Executors.newSingleThreadExecutor();

    OperatorTasks(MemberHost host, PlannedEpochs epochs) {
        this.host = host;
        this.epochs = epochs;
    }

    void submitConfiguration(int epoch) {
        submissions.execute(() -> {
            try {
                epochs.installConfigurations(epoch - 1);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            repeatCommand(
                    "configuration",
                    "submit",
                    "--wait",
                    "--genesis",
                    host.run().getGenesisFile(),
                    epochs.getSignedFile(epoch));
        });
    }

    void giveConsent() {
        consents.execute(() -> repeatCommand("upgrade", "activate"));
    }

    void stop() {
        for (ExecutorService executor : List.of(consents, submissions)) {
            executor.shutdownNow();
            executor.close();
        }
    }

    private void repeatCommand(Object... arguments) {
        try {
            while (runCommand(arguments) != 0) {
                Thread.sleep(RETRY_DELAY);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException _) {
            // The member was stopped.
        }
    }

    private int runCommand(Object... arguments) throws IOException, InterruptedException {
        Process command = Programs.startProgram(
                host.outputDirectory().resolve("commands.log"),
                host.getCommandPrefix(),
                Programs.getAuditlog(),
                Programs.createCommand(arguments),
                "--client",
                host.getMemberDirectory().resolve("operator.toml"));
        try {
            return command.waitFor();
        } finally {
            command.destroyForcibly().onExit().join();
        }
    }
}
