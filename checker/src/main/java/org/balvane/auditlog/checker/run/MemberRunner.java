package org.balvane.auditlog.checker.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.checker.history.Event;
import org.balvane.auditlog.checker.history.FaultKind;
import org.balvane.auditlog.checker.history.HistoryFile;
import org.balvane.auditlog.testkit.liar.Lie;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Runs one member's nodes and workload, performs its steps of the plan, and records each fault. */
public final class MemberRunner {
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final long WAIT_TIMEOUT_MILLIS = 120_000;

    private final MemberHost host;
    private final RunDirectory.Settings settings;
    private final List<Step> plan;
    private final long planStartMillis;
    private final HistoryFile history;
    private final List<Node> nodes = new ArrayList<>();
    private final Set<FaultKind> activeFaults = EnumSet.of(FaultKind.DOWN);
    private final boolean mayLie;
    private long planDelayMillis;
    private boolean isUpgraded;
    private @Nullable Process workload;

    public MemberRunner(MemberHost host, long planStartMillis) throws IOException {
        this.host = host;
        this.planStartMillis = planStartMillis;
        settings = host.run().readSettings();
        plan = host.run().readPlan();
        history = new HistoryFile(host.getHistoryDirectory());
        for (int shard = 0; shard < settings.shardCount(); shard++) {
            nodes.add(new Node(host, shard));
        }
        mayLie = plan.stream()
                .anyMatch(step -> step.namesMember(host.member())
                        && (step.action() == Step.Action.LIE || step.action() == Step.Action.EQUIVOCATE));
        isUpgraded = settings.oldRoot() == null;
    }

    /** Returns once the load has ended and the nodes have caught up. After a reboot, it skips the steps that are past. */
    public void runPlan() throws IOException, InterruptedException {
        Thread.sleep(Math.max(0, planStartMillis - System.currentTimeMillis()));
        long bootMillis = System.currentTimeMillis();
        startNodes();
        startWorkload();
        for (Step step : plan) {
            long dueMillis = getDueMillis(step);
            if (dueMillis < bootMillis && step.action() != Step.Action.END) {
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
        stopNodes("TERM");
        history.close();
        if (host.isVirtual()) {
            forEachNode(Node::removeDiskImage);
        }
    }

    private long getDueMillis(Step step) {
        return planStartMillis + planDelayMillis + Math.round(1000 * step.seconds());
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
                blockPeers(IntStream.range(0, settings.hosts().size())
                        .filter(peer -> peer != host.member() && !step.namesMember(peer))
                        .filter(peer -> step.argument().isEmpty()
                                || Step.parseMembers(step.argument()).contains(peer))
                        .boxed()
                        .toList());
            case HEAL -> blockPeers(List.of());
            case BACK_UP -> {
                boolean wasPaused = activeFaults.contains(FaultKind.PAUSED);
                setPaused(true);
                forEachNode(Node::backUpDisk);
                setPaused(wasPaused);
            }
            case RESTORE, WIPE -> {
                changeDisks(step.action() == Step.Action.WIPE ? Node::wipeDisk : Node::restoreDisk);
                setFault(FaultKind.RECOVERING, true, System.currentTimeMillis());
            }
            case LIE ->
                setLies(
                        step,
                        step.argument().isEmpty()
                                ? List.of()
                                : List.of(step.argument().split(",", -1)));
            case EQUIVOCATE -> {
                if (isLeader()) {
                    setFault(FaultKind.EQUIVOCATED, true, System.currentTimeMillis());
                    setLies(step, List.of(Lie.EQUIVOCATE.name()));
                }
            }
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
            case RESTART_CLIENT -> {
                stopWorkload();
                startWorkload();
            }
            case PRUNE -> forEachNode(Node::pruneDisk);
            case ROTATE_KEYS -> submitRotation();
            case UPGRADE -> {
                boolean needsRestart = !isUpgraded && !activeFaults.contains(FaultKind.DOWN);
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
            case END -> stopWorkload();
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
        forEachNode(action);
    }

    private void startNodes() throws IOException, InterruptedException {
        if (activeFaults.contains(FaultKind.DOWN)) {
            setFault(FaultKind.STARTING, true, System.currentTimeMillis());
            setFault(FaultKind.DOWN, false, System.currentTimeMillis());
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
                recordDefect("a node did not exit after SIG" + signal);
            }
        }
        setFault(FaultKind.DOWN, true, startMillis);
    }

    private void setPaused(boolean isPaused) throws IOException, InterruptedException {
        if (isPaused != activeFaults.contains(FaultKind.PAUSED) && !activeFaults.contains(FaultKind.DOWN)) {
            long startMillis = System.currentTimeMillis();
            forEachNode(node -> node.sendSignal(isPaused ? "STOP" : "CONT"));
            setFault(FaultKind.PAUSED, isPaused, startMillis);
        }
    }

    private void blockPeers(List<Integer> peers) throws IOException, InterruptedException {
        if (peers.isEmpty() && !activeFaults.remove(FaultKind.BLOCKED)) {
            return;
        }
        String rules = "add table ip checker; delete table ip checker";
        if (!peers.isEmpty()) {
            activeFaults.add(FaultKind.BLOCKED);
            // Outgoing packets are dropped too, which their sender sees as an error from its firewall.
            rules += """
                    ; table ip checker {
                      chain input { type filter hook input priority 0; ip saddr { %1$s } drop; }
                      chain output { type filter hook output priority 0; ip daddr { %1$s } drop; }
                    }""".formatted(peers.stream().map(settings.hosts()::get).collect(Collectors.joining(",")));
        }
        long startMillis = System.currentTimeMillis();
        Programs.runProgram(host.getCommandPrefix(), "nft", rules);
        history.writeEvent(new Event.Fault(
                host.member(), FaultKind.BLOCKED, !peers.isEmpty(), peers, startMillis, System.currentTimeMillis()));
    }

    private void setLies(Step step, List<String> lies) throws IOException {
        List<Integer> liars = Step.parseMembers(step.members());
        int victim = IntStream.iterate(0, member -> member + 1)
                .filter(member -> !liars.contains(member))
                .findFirst()
                .orElseThrow();
        long startMillis = System.currentTimeMillis();
        Path temporaryFile = host.getMemberDirectory().resolve("lies.tmp");
        Files.write(
                temporaryFile,
                JsonMapper.shared().writeValueAsBytes(Map.of("lies", lies, "liars", liars, "victim", victim)),
                StandardOpenOption.CREATE,
                StandardOpenOption.SYNC);
        Files.move(temporaryFile, temporaryFile.resolveSibling("lies.json"), StandardCopyOption.ATOMIC_MOVE);
        setFault(FaultKind.LYING, !lies.isEmpty(), startMillis);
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

    private void startWorkload() throws IOException {
        setFault(FaultKind.CLIENT_DOWN, true, System.currentTimeMillis());
        activeFaults.remove(FaultKind.CLIENT_DOWN); // The workload records the end of the fault, once it sends.
        workload = Programs.startProgram(
                host.outputDirectory().resolve("workload.log"),
                Programs.getJavaCommand(host.getCommandPrefix(), Programs.ROOT),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Xmx512m",
                "-Dauditlog.root=" + Programs.ROOT,
                "-cp",
                System.getProperty("java.class.path"),
                Workload.class.getName(),
                host.run().path(),
                host.getHistoryDirectory(),
                planStartMillis,
                host.member());
    }

    private void stopWorkload() throws InterruptedException {
        setFault(FaultKind.CLIENT_DOWN, true, System.currentTimeMillis());
        Objects.requireNonNull(workload).destroyForcibly().waitFor();
        workload = null;
    }

    private void pollProcesses() throws IOException, InterruptedException {
        if (workload != null && !workload.isAlive()) {
            recordDefect("the workload exited with " + workload.exitValue());
            workload = null;
            startWorkload();
        }
        if (!isRunning()) {
            return;
        }
        if (!nodes.stream().allMatch(Node::isAlive)) {
            recordDefect("a node exited by itself");
            setFault(FaultKind.DOWN, true, System.currentTimeMillis());
            forEachNode(node -> node.sendSignal("KILL"));
        } else if (activeFaults.contains(FaultKind.STARTING) && matchesAllNodes(metrics -> !metrics.isEmpty())) {
            setFault(FaultKind.STARTING, false, System.currentTimeMillis());
        } else if (activeFaults.contains(FaultKind.RECOVERING) && matchesAllNodes(MemberRunner::isReady)) {
            setFault(FaultKind.RECOVERING, false, System.currentTimeMillis());
        }
    }

    private void checkInternalFailures() throws InterruptedException {
        if (isRunning()
                && !mayLie
                && !matchesAllNodes(
                        metrics -> metrics.getOrDefault("replica_failures_total{cause=\"internal\"}", 0.0) == 0)) {
            recordDefect("a replica failed with an internal error");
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
        recordDefect("no receipt and read within " + WAIT_TIMEOUT_MILLIS + " ms");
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
                recordDefect("a node has not caught up " + WAIT_TIMEOUT_MILLIS + " ms after the load ended");
                return;
            }
            pollProcesses();
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    private static boolean isReady(Map<String, Double> metrics) {
        return metrics.getOrDefault("ready", 0.0) == 1;
    }

    private boolean isRunning() {
        return !activeFaults.contains(FaultKind.DOWN) && !activeFaults.contains(FaultKind.PAUSED);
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

    /** Records a change that took effect between {@code startMillis} and now. */
    private void setFault(FaultKind kind, boolean isActive, long startMillis) {
        if (isActive ? activeFaults.add(kind) : activeFaults.remove(kind)) {
            history.writeEvent(
                    new Event.Fault(host.member(), kind, isActive, List.of(), startMillis, System.currentTimeMillis()));
        }
    }

    private void recordDefect(String detail) {
        history.writeEvent(new Event.Defect(System.currentTimeMillis(), detail));
    }
}
