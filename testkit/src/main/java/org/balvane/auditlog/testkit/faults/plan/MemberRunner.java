package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.history.HistoryFile;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.faults.FaultInjector;
import org.balvane.auditlog.testkit.faults.FaultState;
import org.balvane.auditlog.testkit.faults.disk.DataFiles;
import org.balvane.auditlog.testkit.faults.disk.DiskImage;
import org.balvane.auditlog.testkit.faults.system.Programs;
import org.balvane.auditlog.testkit.liar.Lie;

/** Performs one member's steps of the plan. */
public final class MemberRunner {
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final long WAIT_TIMEOUT_MILLIS = 120_000;
    private static final Duration IDLE_TIME = Duration.ofSeconds(3);
    private static final int DISK_IMAGE_MIB = 4096;
    private static final int PASSING_SCORE = 90;

    private final MemberHost host;
    private final RunDirectory.Settings settings;
    private final List<Step> plan;
    private final long planStartMillis;
    private final HistoryFile history;
    private final FaultState faults;
    private final Firewall firewall;
    private final WorkloadProcess workload;
    private final Pruner pruner;
    private final PlannedEpochs epochs;
    private final Tenure tenure;
    private final OperatorTasks operator;
    private final MemberSet self;
    private final LocalCluster cluster;
    private final FaultInjector injector;
    private final boolean mayLie;
    private long planDelayMillis;
    private boolean isUpgraded;
    private boolean hasLoadEnded;

    public MemberRunner(MemberHost host, long planStartMillis) throws IOException, InterruptedException {
        this.host = host;
        this.planStartMillis = planStartMillis;
        settings = host.run().readSettings();
        plan = host.run().readPlan();
        self = MemberSet.of(host.member());
        history = HistoryFile.createUnbuffered(host.getHistoryDirectory());
        faults = new FaultState(self, history::writeEvent, System::currentTimeMillis);
        cluster = LocalCluster.open(host.run().path(), new Hooks());
        injector = new FaultInjector(cluster, faults, host.outputDirectory());
        firewall = new Firewall(host, settings.hosts(), faults);
        workload = new WorkloadProcess(host, planStartMillis, faults);
        pruner = new Pruner(host);
        epochs = PlannedEpochs.of(host.run(), plan);
        tenure = new Tenure(host.member(), epochs);
        operator = new OperatorTasks(host, epochs);
        if (host.isVirtual()) {
            injector.changeImages(self, image -> image.create(DISK_IMAGE_MIB));
        }
        mayLie = plan.stream()
                .anyMatch(step -> step.namesMember(host.member())
                        && (step.action() == Step.Action.LIE || step.action() == Step.Action.EQUIVOCATE));

        isUpgraded = runsOnlyNewRelease();
    }

    /** Returns once the load has ended and the nodes have caught up. After a reboot, it skips the steps that are past. */
    public void runPlan() throws IOException, InterruptedException {
        Thread.sleep(Math.max(0, planStartMillis - System.currentTimeMillis()));
        long bootMillis = System.currentTimeMillis();
        workload.stop();
        // A virtual host never reboots. It starts late on a slow machine, and later steps depend on the first ones.
        List<Step> pastSteps = plan.stream()
                .takeWhile(step ->
                        !host.isVirtual() && getDueMillis(step) < bootMillis && step.action() != Step.Action.END)
                .toList();
        for (Step step : pastSteps) {
            resumeStep(step);
        }
        launchNodes();
        if (tenure.getPhase() == Tenure.Phase.VOTING) {
            startWorkload();
        }
        for (Step step : plan.subList(pastSteps.size(), plan.size())) {
            long dueMillis = getDueMillis(step);
            while (System.currentTimeMillis() < dueMillis) {
                pollProcesses();
                Thread.sleep(Math.clamp(dueMillis - System.currentTimeMillis(), 0, POLL_INTERVAL_MILLIS));
            }
            if (step.startsEpoch()) {
                enterEpoch(step);

            } else if (step.members().equals(Step.LEADER) ? isLeader() : step.namesMember(host.member())) {
                performStep(step);
            }
        }
        if (!epochs.getLeavers().contains(host.member())) {
            awaitCatchUp();
            if (epochs.codesHistory() && host.run().readLogHosts().contains(host.member())) {
                rebuildFullCopies();
            }
        }
    }

    public long getEndMillis() {
        return getDueMillis(plan.getLast());
    }

    /** Stops the nodes, which seals their segments. */
    public void stopMember() throws IOException, InterruptedException {
        operator.stop();
        pruner.stop();
        stopNodes();
        history.close();
        if (host.isVirtual()) {
            injector.changeImages(self, DiskImage::convertToDirectory);
        }
    }

    private long getDueMillis(Step step) {
        return planStartMillis + planDelayMillis + Math.round(1000 * step.seconds());
    }

    /** Tracks a fault that a step before the reboot began, so that its end is recorded and P8 covers the member again. */
    private void resumeStep(Step step) throws IOException, InterruptedException {
        if (step.startsEpoch()) {
            enterEpoch(step);
        } else if (step.namesMember(host.member())) {
            switch (step.action()) {
                case UPGRADE -> isUpgraded = true;
                case ROLL_BACK -> isUpgraded = runsOnlyNewRelease();
                case CONSENT -> operator.giveConsent();
                case LIE ->
                    faults.trackFault(FaultKind.LYING, self, !step.argument().isEmpty());
                case RESTORE, WIPE -> faults.trackFault(FaultKind.RECOVERING, self, true);
                default -> {}
            }
        }
    }

    private void performStep(Step step) throws IOException, InterruptedException {
        switch (step.action()) {
            case KILL -> killNodes();
            case STOP -> stopNodes();
            case POWER_OFF -> {
                killNodes();
                pruner.stop();
                injector.cutPower(self);
            }
            case START -> launchNodes();
            case PAUSE -> injector.pause(self);
            case RESUME -> injector.resume(self);
            case PARTITION ->
                firewall.blockPeers(MemberSet.select(
                        settings.hosts().size(),
                        peer -> peer != host.member()
                                && !step.namesMember(peer)
                                && (step.argument().isEmpty()
                                        || Step.parseMembers(step.argument()).contains(peer))));
            case HEAL -> firewall.blockPeers(MemberSet.EMPTY);
            case LIMIT_LINK -> firewall.limitRate(step.argument());
            case BACK_UP -> injector.backUp(self);
            case RESTORE, WIPE -> {
                killNodes();
                pruner.stop();
                if (step.action() == Step.Action.WIPE) {
                    injector.replaceData(self, DataFiles::wipe);
                } else {
                    injector.restoreBackups(self);
                }
                injector.changeFiles(self, DataFiles::syncFileSystem);
            }
            case LIE ->
                faults.setFault(
                        FaultKind.LYING,
                        self,
                        !step.argument().isEmpty(),
                        () -> injector.writeLies(self, Step.parseMembers(step.members()), step.parseLies()));
            // The node is honest while it does not lead, and records the fault itself when it does.
            case EQUIVOCATE -> injector.writeLies(self, Step.parseMembers(step.members()), Set.of(Lie.EQUIVOCATE));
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
            case ROTATE_KEYS, CHANGE_MEMBERS, CODE_HISTORY ->
                throw new IllegalArgumentException("'" + step.formatLine() + "' concerns every member");
            case UPGRADE -> selectRelease(true);
            case ROLL_BACK -> selectRelease(runsOnlyNewRelease());
            case CONSENT -> operator.giveConsent();
            case AWAIT_ANSWERS -> {
                if (workload.isRunning()) {
                    awaitAnswers();
                }
                planDelayMillis += System.currentTimeMillis() - getDueMillis(step);
            }
            case AWAIT_READY, AWAIT_SCORES -> {
                awaitFounders(metrics ->
                        isReady(metrics) && (step.action() == Step.Action.AWAIT_READY || hasPassingScores(metrics)));
                planDelayMillis += System.currentTimeMillis() - getDueMillis(step);
            }
            case END -> {
                awaitLastEpoch();
                hasLoadEnded = true;
                workload.stop();
            }
        }
    }

    private void killNodes() throws IOException, InterruptedException {
        checkNodes();
        injector.kill(self);
    }

    private void stopNodes() throws IOException, InterruptedException {
        checkNodes();
        injector.stop(self);
    }

    /** The old release knows neither the newer lies nor newcomers. */
    private boolean runsOnlyNewRelease() {
        return settings.oldRoot() == null || mayLie || epochs.getNewcomers().contains(host.member());
    }

    private void launchNodes() throws IOException {
        if (tenure.runsNodes()) {
            injector.launch(self);
        }
    }

    private void startWorkload() throws IOException {
        if (host.member() < settings.clientCount() && !hasLoadEnded) {
            workload.start();
        }
    }

    private void selectRelease(boolean isNew) throws IOException, InterruptedException {
        boolean needsRestart = isUpgraded != isNew && !faults.isActive(FaultKind.DOWN);
        isUpgraded = isNew;
        if (needsRestart) {
            stopNodes();
            launchNodes();
        }
    }

    /** Follows a step that submits a configuration, whichever member it names. */
    private void enterEpoch(Step step) throws IOException, InterruptedException {
        if (tenure.applyStep(step)) {
            workload.stop();
            if (tenure.getPhase() == Tenure.Phase.JOINING) {
                epochs.installConfigurations(tenure.getPlannedEpoch());
                launchNodes();
            }
        }
        if (step.namesMember(host.member())) {
            operator.submitConfiguration(tenure.getPlannedEpoch());
        }
    }

    /** Starts an auditlog command. It may fail, because it runs during faults. */
    private void startCommand(Object... arguments) throws IOException {
        Programs.startProgram(
                host.outputDirectory().resolve("commands.log"),
                host.getCommandPrefix(),
                Programs.getAuditlog(),
                Programs.createCommand(arguments));
    }

    private void pollProcesses() throws IOException, InterruptedException {
        workload.restartIfExited();
        if (!isRunning()) {
            return;
        }
        if (tenure.awaitsActivation() && tenure.observeEpoch(fetchLowestEpoch())) {
            if (tenure.runsNodes()) {
                startWorkload();
            } else {
                injector.stop(self);
                return;
            }
        }
        if (hasExitedNode()) {
            faults.recordDefect("a node exited by itself");
            injector.kill(self);
        } else if (faults.isActive(FaultKind.STARTING) && matchesAllNodes(metrics -> !metrics.isEmpty())) {
            faults.setFault(FaultKind.STARTING, self, false);
        } else if (faults.isActive(FaultKind.RECOVERING) && matchesAllNodes(MemberRunner::isReady)) {
            faults.setFault(FaultKind.RECOVERING, self, false);
        }
    }

    private boolean hasExitedNode() throws IOException {
        for (NodeId node : injector.getNodes(self)) {
            if (cluster.findPid(node).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Records the defects that the end of the nodes' processes would hide. */
    private void checkNodes() throws IOException, InterruptedException {
        pollProcesses();
        if (isRunning()
                && !mayLie
                && !matchesAllNodes(metrics ->
                        metrics.getOrDefault("auditlog_replica_failures_total{cause=\"internal\"}", 0.0) == 0)) {
            faults.recordDefect("a replica failed with an internal error");
        }
    }

    private void awaitAnswers() throws IOException, InterruptedException {
        long startMillis = System.currentTimeMillis();
        while (System.currentTimeMillis() < startMillis + WAIT_TIMEOUT_MILLIS) {
            List<Event> events = HistoryFile.readDirectory(host.getHistoryDirectory());
            if (events.stream()
                            .anyMatch(event ->
                                    event instanceof Event.Saved saved && saved.completedUs() > 1000 * startMillis)
                    && events.stream()
                            .anyMatch(event -> event instanceof Event.Read read
                                    && read.isConfirmed()
                                    && read.completedUs() > 1000 * startMillis)) {
                return;
            }
            pollProcesses();
            Thread.sleep(5 * POLL_INTERVAL_MILLIS);
        }
        faults.recordDefect("no receipt and read within " + WAIT_TIMEOUT_MILLIS + " ms");
    }

    private void awaitFounders(Predicate<Map<String, Double>> condition) throws IOException, InterruptedException {
        long deadlineMillis = System.currentTimeMillis() + WAIT_TIMEOUT_MILLIS;
        for (NodeId node : cluster.selectNodes(other -> !epochs.getNewcomers().contains(other.member()))) {
            while (!condition.test(fetchMetrics(node))) {
                if (System.currentTimeMillis() > deadlineMillis) {
                    faults.recordDefect(node + " is not ready after " + WAIT_TIMEOUT_MILLIS + " ms");
                    return;
                }
                pollProcesses();
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        }
    }

    /** A change can take longer than the plan expects, and must still happen under load. */
    private void awaitLastEpoch() throws IOException, InterruptedException {
        long startMillis = System.currentTimeMillis();
        long endMillis = startMillis;
        do {
            pollProcesses();
            if (!epochs.getLeavers().contains(host.member()) && fetchLowestEpoch() < epochs.getLastEpoch()) {
                endMillis = System.currentTimeMillis() + IDLE_TIME.toMillis();
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        } while (System.currentTimeMillis() <= Math.min(endMillis, startMillis + WAIT_TIMEOUT_MILLIS));
    }

    /** Waits until each node holds all that its shard has certified since the load ended. */
    private void awaitCatchUp() throws IOException, InterruptedException {
        long deadlineMillis = System.currentTimeMillis() + WAIT_TIMEOUT_MILLIS;
        Thread.sleep(Duration.ofSeconds(2));
        while (!matchesAllNodes(metrics -> isReady(metrics)
                && metrics.getOrDefault("auditlog_epoch", 0.0) == epochs.getLastEpoch()
                && metrics.getOrDefault("auditlog_missing_fragments", 0.0) == 0
                && (!epochs.codesHistory() || metrics.getOrDefault("auditlog_coded_size", 0.0) > 0)
                && metrics.getOrDefault("auditlog_missing_blocks", 1.0) == 0
                && metrics.getOrDefault("auditlog_checkpoint_age_seconds", 1.0) < 1
                && metrics.getOrDefault("auditlog_certified_height", 0.0)
                        <= metrics.getOrDefault("auditlog_height", 0.0))) {
            if (System.currentTimeMillis() > deadlineMillis) {
                faults.recordDefect("a node has not caught up " + WAIT_TIMEOUT_MILLIS + " ms after the load ended");
                return;
            }
            pollProcesses();
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    /** The checker reads segments, so each node rebuilds all coded ranges from its peers' fragments. */
    private void rebuildFullCopies() throws IOException, InterruptedException {

        // A member that has awaited answers ends its load later, and must not see this restart as a fault.
        for (double size = -1; size != fetchTreeSize(); Thread.sleep(IDLE_TIME)) {
            size = fetchTreeSize();
        }
        stopNodes();
        for (NodeId node : injector.getNodes(self)) {
            cluster.getDirectory()
                    .getMember(node.member())
                    .updateNodeSettings(node.shard(), List.of("keep_full_copies = true"));
        }
        launchNodes();
        awaitCatchUp();
    }

    private double fetchTreeSize() {
        return fetchMetrics(new NodeId(host.member(), 0)).getOrDefault("auditlog_tree_size", 0.0);
    }

    private int fetchLowestEpoch() {
        return injector.getNodes(self).stream()
                .mapToInt(node ->
                        fetchMetrics(node).getOrDefault("auditlog_epoch", 0.0).intValue())
                .min()
                .orElseThrow();
    }

    private static boolean isReady(Map<String, Double> metrics) {
        return metrics.getOrDefault("auditlog_ready", 0.0) == 1;
    }

    private static boolean hasPassingScores(Map<String, Double> metrics) {
        return metrics.entrySet().stream()
                .noneMatch(metric ->
                        metric.getKey().startsWith("auditlog_member_score{") && metric.getValue() < PASSING_SCORE);
    }

    private static boolean hasBannedMember(Map<String, Double> metrics) {
        return metrics.entrySet().stream()
                .anyMatch(metric -> metric.getKey().startsWith("auditlog_member_banned{") && metric.getValue() == 1);
    }

    private boolean isRunning() {
        return !faults.getRunning().isEmpty();
    }

    private boolean isLeader() {
        return isRunning() && fetchMetrics(new NodeId(host.member(), 0)).getOrDefault("auditlog_is_leader", 0.0) == 1;
    }

    private boolean matchesAllNodes(Predicate<Map<String, Double>> condition) {
        return injector.getNodes(self).stream().map(this::fetchMetrics).allMatch(condition);
    }

    /** Returns no values if {@code node} does not answer. */
    private Map<String, Double> fetchMetrics(NodeId node) {
        try {
            return cluster.getProbe(node).readMetricValues();
        } catch (IOException e) {
            return Map.of();
        }
    }

    /** An honest member runs {@code auditlog node} as an operator would. */
    private final class Hooks implements LaunchHooks {
        @Override
        public List<String> getCommandPrefix(NodeId node) {
            return host.getCommandPrefix();
        }

        @Override
        public Optional<Path> findLaunchScript(NodeId node) {
            Path root = isUpgraded ? Programs.getRoot() : Path.of(Objects.requireNonNull(settings.oldRoot()));
            return mayLie ? Optional.empty() : Optional.of(root.resolve("bin/auditlog"));
        }

        @Override
        public List<String> getJvmOptions(NodeId node) {
            return List.of("-D" + LiarMain.HISTORY_DIRECTORY_PROPERTY + "=" + host.getHistoryDirectory());
        }

        @Override
        public String getMainClass(NodeId node) {
            return LiarMain.class.getName();
        }
    }
}
