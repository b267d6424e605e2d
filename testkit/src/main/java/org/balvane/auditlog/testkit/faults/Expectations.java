package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.Main;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.EvidenceFile;
import org.balvane.auditlog.launcher.NodeId;

/** The steps that check the cluster once, instead of polling a {@link Condition}. */
final class Expectations {
    private Expectations() {}

    /** Appends to every shard through the busiest member's client, and so behind the largest backlog. */
    static void waitForAppend(Testbed testbed, Duration timeout)
            throws IOException, InterruptedException, ExecutionException, ExpectationException {
        long startNanos = System.nanoTime();
        AuditLogClient client = testbed.clients.getClient(0);
        for (int shard = 0; shard < client.getShardCount(); shard++) {
            int target = shard;
            Bytes key = Stream.generate(() -> Bytes.fromUtf8(UUID.randomUUID().toString()))
                    .filter(candidate -> client.computeShard(candidate) == target)
                    .findFirst()
                    .orElseThrow();
            try {
                client.append(new Entry(key, key))
                        .get(startNanos + timeout.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                throw new ExpectationException("shard " + shard + " gave no receipt");
            }
        }
        testbed.printProgress("  saved after " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
    }

    /** Requires that the {@code append} and {@code read} commands report the cluster as unavailable. */
    static void requireRefusal(Testbed testbed) throws IOException, ExpectationException {
        Path client = getClientFile(testbed);
        Path scratch = Files.createTempDirectory(testbed.directory.path(), "refusal");
        Path input = Files.writeString(scratch.resolve("input"), UUID.randomUUID() + "\n");
        requireExitCode(
                testbed,
                ExitCode.UNAVAILABLE,
                "append",
                "--client",
                client,
                "--key",
                "k",
                "--receipts",
                scratch.resolve("receipts"),
                "--timeout",
                2,
                input);
        requireExitCode(testbed, ExitCode.UNAVAILABLE, "read", "--client", client, "--shard", 0, "--timeout", 2);
    }

    /** Requires that every shard hands out a proof against each of {@code accused} that {@code verify evidence} accepts. */
    static void requireProofs(Testbed testbed, MemberSet accused)
            throws IOException, InterruptedException, VerificationException, ExpectationException {
        for (int shard = 0; shard < testbed.schedule.shardCount; shard++) {
            int honestMember = testbed.state.getResponsive().toArray()[0];
            List<Evidence> proofs = testbed.clients.getClient(honestMember).fetchEvidence(shard, honestMember);
            for (int member : accused) {
                Evidence proof = proofs.stream()
                        .filter(candidate -> candidate.getAccused() == member)
                        .findFirst()
                        .orElseThrow(() -> new ExpectationException("a shard has no proof against member " + member));
                Path file = EvidenceFile.write(testbed.directory.path(), proof, testbed.chain);
                requireExitCode(
                        testbed,
                        ExitCode.SUCCESS,
                        "verify",
                        "evidence",
                        "--genesis",
                        testbed.directory.getGenesisFile(),
                        file);
            }
        }
    }

    static void markMetrics(Testbed testbed) throws IOException {
        for (NodeId node : testbed.getNodes(testbed.state.getResponsive())) {
            testbed.markedMetrics.put(node, testbed.cluster.getProbe(node).readMetricValues());
        }
    }

    static void requireGrowthAtMost(Testbed testbed, MemberSet members, String metric, double limit)
            throws IOException, ExpectationException {
        double largest = Double.NEGATIVE_INFINITY;
        for (NodeId node : testbed.getNodes(members)) {
            Double before = testbed.markedMetrics.getOrDefault(node, Map.of()).get(metric);
            Double after = testbed.cluster.getProbe(node).readMetricValues().get(metric);
            if (before == null || after == null || after - before > limit) {
                throw new ExpectationException(node + " went from " + before + " to " + after);
            }
            largest = Math.max(largest, after - before);
        }
        testbed.printProgress("  grew by at most " + Math.round(largest));
    }

    private static Path getClientFile(Testbed testbed) {
        return testbed.directory
                .getMember(testbed.state.getResponsive().toArray()[0])
                .getClientFile();
    }

    private static void requireExitCode(Testbed testbed, int expected, Object... arguments)
            throws ExpectationException {
        StringWriter output = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
        testbed.printProgress("  " + arguments[0] + ": "
                + output.toString().lines().findFirst().orElse(""));
        if (exitCode != expected) {
            throw new ExpectationException(arguments[0] + " exited with " + exitCode + "; expected " + expected);
        }
    }
}
