package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.checker.history.Event;
import org.balvane.auditlog.checker.history.FaultKind;
import org.balvane.auditlog.checker.history.HistoryFile;
import org.balvane.auditlog.testkit.liar.Lie;
import tools.jackson.databind.json.JsonMapper;

/** Performs one member's steps of the plan. */
public final class MemberRunner {
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final long WAIT_TIMEOUT_MILLIS = 120_000;

    private final MemberHost host;
    private final RunDirectory.Settings settings;
    private final List<Step> plan;
    private final long planStartMillis;
    private final FaultRecorder faults;
    private final Firewall firewall;
    private final WorkloadProcess workload;
    private final Pruner pruner;
    private final List<Node> nodes = new ArrayList<>();
    private final boolean mayLie;
    private long planDelayMillis;
    private boolean isUpgraded;

    public MemberRunner(MemberHost host, long planStartMillis) throws IOException {
        this.host = host;
        this.planStartMillis = planStartMillis;
        settings = host.run().readSettings();
        plan = host.run().readPlan();
        faults = new FaultRecorder(host.member(), host.getHistoryDirectory());
        firewall = new Firewall(host, settings.hosts(), faults);
        workload = new WorkloadProcess(host, planStartMillis, faults);
        pruner = new Pruner(host);
        for (int shard = 0; shard < settings.shardCount(); shard++) {
            nodes.add(new Node(host, shard));
        }
        mayLie = plan.stream()
                .anyMatch(step -> step.namesMember(host.member())
                        && (step.action() == Step.Action.LIE || step.action() == Step.Action.EQUIVOCATE));
        // The old release does not know the newer lies.
        isUpgraded = settings.oldRoot() == null || mayLie;
    }

    /** Returns once the load has ended and the nodes have caught up. After a reboot, it skips the steps that are past. */
    public void runPlan() throws IOException, InterruptedException {
        Thread.sleep(Math.max(0, planStartMillis - System.currentTimeMillis()));
        long bootMillis = System.currentTimeMillis();
        startNodes();
        workload.start();
        for (Step step : plan) {
            long dueMillis = getDueMillis(step);
            // A virtual host never reboots. It starts late on a slow machine, and later steps depend on the first ones.
            if (!host.isVirtual() && dueMillis < bootMillis && step.action() != Step.Action.END) {
                resumeFault(step);
                continue;
            }
            while (System.currentTimeMillis() < dueMillis) {
                pollProcesses();
                Thread.sleep(Math.clamp(dueMillis - System.currentTimeMillis(), 0, POLL_INTERVAL_MILLIS));
            }
            if (step.members().equals(Step.LEADER) ? isLeader() : step.namesMember(host.member())) {
                performStep(step);
            }
        }
        awaitCatchUp();
    }

    public long getEndMillis() {
        return getDueMillis(plan.getLast());
    }

    /** Stops the nodes, which seals their segments. */
    public void stopMember() throws IOException, InterruptedException {
        pruner.stop();
        stopNodes("TERM");
        faults.close();
        if (host.isVirtual()) {
            forEachNode(Node::removeDiskImage);
        }
    }

    private long getDueMillis(Step step) {
        return planStartMillis + planDelayMillis + Math.round(1000 * step.seconds());
    }

    /** Tracks a fault that a step before the reboot began, so that its end is recorded and P8 covers the member again. */
    private void resumeFault(Step step) {
        if (step.namesMember(host.member())) {
            switch (step.action()) {
                case LIE -> faults.trackFault(FaultKind.LYING, !step.argument().isEmpty());
                case RESTORE, WIPE -> faults.trackFault(FaultKind.RECOVERING, true);
                default -> {}
            }
        }
    }

    private void performStep(Step step) throws IOException, InterruptedException {
        switch (step.action()) {
            case KILL -> stopNodes("KILL");
            case STOP -> stopNodes("TERM");
            case POWER_OFF -> changeDisks(Node::discardUnsyncedWrites);
            case START -> startNodes();
            case PAUSE -> setPaused(true);
            case RESUME -> setPaused(false);
            case PARTITION ->
                firewall.blockPeers(IntStream.range(0, settings.hosts().size())
                        .filter(peer -> peer != host.member() && !step.namesMember(peer))
                        .filter(peer -> step.argument().isEmpty()
                                || Step.parseMembers(step.argument()).contains(peer))
                        .boxed()
                        .toList());
            case HEAL -> firewall.blockPeers(List.of());
            case LIMIT_LINK -> firewall.limitRate(step.argument());
            case BACK_UP -> {
                boolean wasPaused = faults.isActive(FaultKind.PAUSED);
                setPaused(true);
                forEachNode(Node::backUpDisk);
                setPaused(wasPaused);
            }
            case RESTORE, WIPE -> {
                changeDisks(step.action() == Step.Action.WIPE ? Node::wipeDisk : Node::restoreDisk);
                faults.setFault(FaultKind.RECOVERING, true, System.currentTimeMillis());
            }
            case LIE -> {
                long startMillis = System.currentTimeMillis();
                writeLies(
                        step,
                        step.argument().isEmpty()
                                ? List.of()
                                : List.of(step.argument().split(",", -1)));
                faults.setFault(FaultKind.LYING, !step.argument().isEmpty(), startMillis);
            }
            // The node is honest while it does not lead, and records the fault itself when it does.
            case EQUIVOCATE -> writeLies(step, List.of(Lie.EQUIVOCATE.name()));
            case HAND_OVER -> {
                if (isLeader()) {
                    startCommand(
                            "handover",
                            "--shard",
                            0,
                            "--client",
                            host.getMemberDirectory().resolve("operator.toml"));
                }
            }
            case HAND_OVER_UNTIL_BAN -> {
                if (isLeader() && matchesAllNodes(metrics -> !hasBannedMember(metrics))) {
                    workload.requestHandover();
                }
            }
            case RESTART_CLIENT -> workload.restart();
            case PRUNE -> pruner.start();
            case ROTATE_KEYS -> submitRotation();
            case UPGRADE -> {
                boolean needsRestart = !isUpgraded && !faults.isActive(FaultKind.DOWN);
                isUpgraded = true;
                if (needsRestart) {
                    stopNodes("TERM");
                    startNodes();
                }
            }
            case AWAIT_ANSWERS -> {
                awaitAnswers();
                planDelayMillis += System.currentTimeMillis() - getDueMillis(step);
            }
            case END -> workload.stop();
        }
    }

    private interface NodeAction {
        void applyTo(Node node) throws IOException, InterruptedException;
    }

    private void forEachNode(NodeAction action) throws IOException, InterruptedException {
        for (Node node : nodes) {
            action.applyTo(node);
        }
    }

    private void changeDisks(NodeAction action) throws IOException, InterruptedException {
        stopNodes("KILL");
        pruner.stop();
        forEachNode(action);
    }

    private void startNodes() throws IOException, InterruptedException {
        if (faults.isActive(FaultKind.DOWN)) {
            faults.setFault(FaultKind.STARTING, true, System.currentTimeMillis());
            faults.setFault(FaultKind.DOWN, false, System.currentTimeMillis());
            Path root = isUpgraded ? Programs.ROOT : Path.of(Objects.requireNonNull(settings.oldRoot()));
            forEachNode(node -> node.startProcess(root, mayLie));
        }
    }

    private void stopNodes(String signal) throws IOException, InterruptedException {
        pollProcesses();
        checkInternalFailures();
        long startMillis = System.currentTimeMillis();
        forEachNode(node -> node.sendSignal(signal));
        setPaused(false);
        for (Node node : nodes) {
            if (!node.awaitExit()) {
                faults.recordDefect("a node did not exit after SIG" + signal);
            }
        }
        faults.setFault(FaultKind.DOWN, true, startMillis);
    }

    private void setPaused(boolean isPaused) throws IOException, InterruptedException {
        if (isPaused != faults.isActive(FaultKind.PAUSED) && !faults.isActive(FaultKind.DOWN)) {
            long startMillis = System.currentTimeMillis();
            forEachNode(node -> node.sendSignal(isPaused ? "STOP" : "CONT"));
            faults.setFault(FaultKind.PAUSED, isPaused, startMillis);
        }
    }

    private void writeLies(Step step, List<String> lies) throws IOException {
        List<Integer> liars = Step.parseMembers(step.members());
        int victim = IntStream.iterate(0, member -> member + 1)
                .filter(member -> !liars.contains(member))
                .findFirst()
                .orElseThrow();
        Path temporaryFile = host.getMemberDirectory().resolve("lies.tmp");
        Files.write(
                temporaryFile,
                JsonMapper.shared().writeValueAsBytes(Map.of("lies", lies, "liars", liars, "victim", victim)),
                StandardOpenOption.CREATE,
                StandardOpenOption.SYNC);
        Files.move(temporaryFile, temporaryFile.resolveSibling("lies.json"), StandardCopyOption.ATOMIC_MOVE);
    }

    private void submitRotation() throws IOException {
        try (Stream<Path> signatureFiles = Files.list(host.run().getRotationDirectory())) {
            startCommand(Stream.concat(
                            Stream.of(
                                    "configuration",
                                    "submit",
                                    "--genesis",
                                    host.run().getGenesisFile(),
                                    "--client",
                                    host.getMemberDirectory().resolve("client.toml")),
                            signatureFiles)
                    .toArray());
        }
    }

    /** Starts an auditlog command. It may fail, because it runs during faults. */
    private void startCommand(Object... arguments) throws IOException {
        Programs.startProgram(
                host.outputDirectory().resolve("commands.log"),
                Programs.extendCommand(host.getCommandPrefix(), Programs.AUDITLOG),
                arguments);
    }

    private void pollProcesses() throws IOException, InterruptedException {
        workload.restartIfExited();
        if (!isRunning()) {
            return;
        }
        if (!nodes.stream().allMatch(Node::isAlive)) {
            faults.recordDefect("a node exited by itself");
            faults.setFault(FaultKind.DOWN, true, System.currentTimeMillis());
            forEachNode(node -> node.sendSignal("KILL"));
        } else if (faults.isActive(FaultKind.STARTING) && matchesAllNodes(metrics -> !metrics.isEmpty())) {
            faults.setFault(FaultKind.STARTING, false, System.currentTimeMillis());
        } else if (faults.isActive(FaultKind.RECOVERING) && matchesAllNodes(MemberRunner::isReady)) {
            faults.setFault(FaultKind.RECOVERING, false, System.currentTimeMillis());
        }
    }

    private void checkInternalFailures() throws InterruptedException {
        if (isRunning()
                && !mayLie
                && !matchesAllNodes(
                        metrics -> metrics.getOrDefault("replica_failures_total{cause=\"internal\"}", 0.0) == 0)) {
            faults.recordDefect("a replica failed with an internal error");
        }
    }

    private void awaitAnswers() throws IOException, InterruptedException {
        long startMillis = System.currentTimeMillis();
        while (System.currentTimeMillis() < startMillis + WAIT_TIMEOUT_MILLIS) {
            List<Event> events = HistoryFile.readDirectory(host.getHistoryDirectory());
            if (events.stream()
                            .anyMatch(event -> event instanceof Event.Saved saved && saved.timeMillis() > startMillis)
                    && events.stream()
                            .anyMatch(event -> event instanceof Event.Read read
                                    && read.isConfirmed()
                                    && read.endMillis() > startMillis)) {
                return;
            }
            pollProcesses();
            Thread.sleep(5 * POLL_INTERVAL_MILLIS);
        }
        faults.recordDefect("no receipt and read within " + WAIT_TIMEOUT_MILLIS + " ms");
    }

    /** Waits until each node holds all that its shard has certified since the load ended. */
    private void awaitCatchUp() throws IOException, InterruptedException {
        long deadlineMillis = System.currentTimeMillis() + WAIT_TIMEOUT_MILLIS;
        Thread.sleep(Duration.ofSeconds(2));
        while (!matchesAllNodes(metrics -> isReady(metrics)
                && metrics.getOrDefault("missing_blocks", 1.0) == 0
                && metrics.getOrDefault("checkpoint_age_seconds", 1.0) < 1
                && metrics.getOrDefault("certified_height", 0.0) <= metrics.getOrDefault("height", 0.0))) {
            if (System.currentTimeMillis() > deadlineMillis) {
                faults.recordDefect("a node has not caught up " + WAIT_TIMEOUT_MILLIS + " ms after the load ended");
                return;
            }
            pollProcesses();
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    private static boolean isReady(Map<String, Double> metrics) {
        return metrics.getOrDefault("ready", 0.0) == 1;
    }

    private static boolean hasBannedMember(Map<String, Double> metrics) {
        return metrics.entrySet().stream()
                .anyMatch(metric -> metric.getKey().startsWith("member_banned{") && metric.getValue() == 1);
    }

    private boolean isRunning() {
        return !faults.isActive(FaultKind.DOWN) && !faults.isActive(FaultKind.PAUSED);
    }

    private boolean isLeader() throws InterruptedException {
        return isRunning() && nodes.getFirst().fetchMetrics().getOrDefault("is_leader", 0.0) == 1;
    }

    private boolean matchesAllNodes(Predicate<Map<String, Double>> condition) throws InterruptedException {
        for (Node node : nodes) {
            if (!condition.test(node.fetchMetrics())) {
                return false;
            }
        }
        return true;
    }
}
