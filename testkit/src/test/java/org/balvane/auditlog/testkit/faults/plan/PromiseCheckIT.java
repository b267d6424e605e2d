package org.balvane.auditlog.testkit.faults.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.balvane.auditlog.checker.proof.Epoch;
import org.balvane.auditlog.checker.verdict.MemberCheck;
import org.balvane.auditlog.checker.verdict.MemberReport;
import org.balvane.auditlog.checker.verdict.Promise;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.HistoryFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** Runs a short plan on real processes, and then plants violations in one member's record. */
final class PromiseCheckIT {
    private static final Path ROOT = Path.of(System.getProperty("auditlog.root"));
    private static final int MEMBER = 0;

    @TempDir
    static Path directory;

    private static MemberHost host;
    private static List<Event> recordedHistory;

    @BeforeAll
    static void runShortPlan() throws IOException, InterruptedException {
        ExternalPrograms.requireCondition(
                new UnixSystem().getUid() == 0
                        && Files.isWritable(Path.of("/dev/net/tun"))
                        && Files.isWritable(Path.of("/dev/loop-control")),
                "needs root, /dev/net/tun and loop devices");
        ExternalPrograms.requireProgram("ip", "iproute2");
        ExternalPrograms.requireProgram("nft", "nftables");
        ExternalPrograms.requireProgram("mkfs.ext4", "e2fsprogs");
        ProcessBuilder builder = new ProcessBuilder(
                ROOT.resolve("bin/check-promises").toString(),
                "local",
                "--directory",
                directory.toString(),
                "--plan",
                ROOT.resolve("checker/plans/short.txt").toString(),
                "--front-ends",
                "0",
                "--profile",
                "lan",
                "--rate",
                "40",
                "--set",
                "tuning.block_interval_millis = 100");
        // The time goes into starting JVMs, which the optimizing compiler only slows down.
        builder.environment().put("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1");
        Process check = builder.redirectErrorStream(true).start();
        String output = new String(check.getInputStream().readAllBytes(), UTF_8);
        assertThat(check.waitFor()).as(output).isZero();
        assertThat(output).containsPattern("P2 +held").containsPattern("P5 +held");
        host = LocalRun.getMemberHost(directory, MEMBER);
        recordedHistory = HistoryFile.readDirectory(host.getHistoryDirectory());
    }

    @Test
    void catchesAReceiptBelowTheQuorum() throws IOException {
        assertThat(checkWithChange(Event.Saved.class, saved -> {
                    String note = saved.receipt().required("checkpoint").asString();
                    ObjectNode receipt = saved.receipt().deepCopy().asObject();
                    receipt.put("checkpoint", note.lines().limit(5 + 2).collect(Collectors.joining("\n", "", "\n")));
                    return List.of(new Event.Saved(
                            MEMBER,
                            0,
                            saved.sentUs(),
                            saved.completedUs(),
                            saved.entryHash(),
                            saved.index(),
                            null,
                            receipt));
                }))
                .containsExactly(Promise.P1);
    }

    @Test
    void catchesASavedEntryThatIsNotInTheLog() throws IOException {
        assertThat(checkWithChange(
                        Event.Saved.class,
                        saved -> List.of(
                                createUnloggedSend("other", false),
                                createUnloggedSend("other", false).toSaved(saved.completedUs(), saved.receipt()))))
                .containsExactly(Promise.P2);
    }

    @Test
    void catchesAReadOfOtherEntries() throws IOException {
        assertThat(checkWithChange(Event.Read.class, read -> List.of(copyRead(read, 0, "00"))))
                .containsExactly(Promise.P3);
    }

    @Test
    void catchesALogWithoutItsSegments() throws IOException {
        MemberReport report = MemberCheck.checkMember(
                Epoch.readGenesis(host.run().getGenesisFile()), MEMBER, List.of(), List.of(List.of()));
        assertThat(report.findings().getViolatedPromises()).containsExactly(Promise.P4);
    }

    @Test
    void catchesAReadBehindThePresentedReceipt() throws IOException {
        assertThat(checkWithChange(Event.Read.class, read -> List.of(copyRead(read, Long.MAX_VALUE, read.digest()))))
                .containsExactly(Promise.P5);
    }

    @Test
    void catchesAnEntryThatNobodySent() throws IOException {
        assertThat(checkHistory(List.of())).containsExactly(Promise.EXACTLY_ONCE);
    }

    @Test
    void catchesALoggedEntryThatWasCalledUnsaved() throws IOException {
        assertThat(checkWithChange(
                        Event.Saved.class,
                        saved -> List.of(
                                new Event.Unconfirmed(MEMBER, 0, saved.sentUs(), saved.entryHash(), false, "TIMEOUT"))))
                .containsExactly(Promise.EXACTLY_ONCE);
    }

    @Test
    void catchesAGapInARetriedStream() throws IOException {
        assertThat(checkWithChange(Event.Sent.class, sent -> List.of(createUnloggedSend("spool", true), sent)))
                .containsExactly(Promise.EXACTLY_ONCE);
    }

    @Test
    void catchesEntriesOutOfCallOrder() throws IOException {
        assertThat(checkHistory(recordedHistory.reversed())).contains(Promise.ORDER);
    }

    private static Event.Sent createUnloggedSend(String stream, boolean isRetried) {
        return new Event.Sent(
                MEMBER,
                0,
                recordedHistory.stream()
                        .filter(Event.Sent.class::isInstance)
                        .map(Event.Sent.class::cast)
                        .findFirst()
                        .orElseThrow()
                        .sentUs(),
                "00",
                "key",
                stream,
                isRetried);
    }

    private static Event.Read copyRead(Event.Read read, long presentedSize, String digest) {
        return new Event.Read(
                read.member(),
                read.shard(),
                read.node(),
                read.sentUs(),
                read.completedUs(),
                read.isConfirmed(),
                presentedSize,
                read.checkpoint(),
                read.firstIndex(),
                read.entryCount(),
                digest,
                read.isComplete());
    }

    /** Replaces the first event of {@code type} by the result of {@code change}. */
    private static <T extends Event> Set<Promise> checkWithChange(Class<T> type, Function<T, List<Event>> change)
            throws IOException {
        List<Event> history = new ArrayList<>(recordedHistory);
        int index = history.indexOf(
                history.stream().filter(type::isInstance).findFirst().orElseThrow());
        history.addAll(index, change.apply(type.cast(history.remove(index))));
        return checkHistory(history);
    }

    private static Set<Promise> checkHistory(List<Event> history) throws IOException {
        return MemberCheck.checkMember(
                        Epoch.readGenesis(host.run().getGenesisFile()), MEMBER, history, host.findLogDirectories())
                .findings()
                .getViolatedPromises();
    }
}
