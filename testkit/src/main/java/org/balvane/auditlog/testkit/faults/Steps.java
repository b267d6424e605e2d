package org.balvane.auditlog.testkit.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.faults.Schedule.Action;
import org.balvane.auditlog.testkit.faults.Schedule.Facility;
import org.balvane.auditlog.testkit.faults.disk.DataFiles;
import org.balvane.auditlog.testkit.faults.probe.StalledReaders;
import org.balvane.auditlog.testkit.liar.Lie;

/** Parses one step of a schedule. */
final class Steps {
    private interface MemberAction {
        void run(Testbed testbed, MemberSet members) throws Exception;
    }

    private final String keyword;
    private final Words words;
    private final Schedule schedule;

    private Steps(String keyword, Words words, Schedule schedule) {
        this.keyword = keyword;
        this.words = words;
        this.schedule = schedule;
    }

    static Action parse(String keyword, Words words, Schedule schedule) {
        return new Steps(keyword, words, schedule).parseAction();
    }

    private Action parseAction() {
        return switch (keyword) {
            case "kill" -> parseFault((testbed, members) -> testbed.injector.kill(members));
            case "stop" -> parseFault((testbed, members) -> testbed.injector.stop(members));
            case "start" -> parseFault((testbed, members) -> testbed.injector.start(members));
            case "pause" -> parseFault((testbed, members) -> testbed.injector.pause(members));
            case "resume" -> parseFault((testbed, members) -> testbed.injector.resume(members));
            case "hand-over" -> parseFault(Steps::requestHandover);
            case "clock" -> {
                Duration offset = words.readDuration();
                yield parseFault(
                        Facility.SHIM, (testbed, members) -> testbed.getShim().setClockOffset(members, offset));
            }
            case "stall-readers" -> {
                int count = (int) words.readNumber();
                yield parseFault((testbed, members) -> {
                    for (NodeId node : testbed.getNodes(members)) {
                        StalledReaders.connectReaders(testbed.observer, node, count, testbed.all.size());
                    }
                });
            }

            case "lie" -> {
                schedule.facilities.add(Facility.LYING_NODES);
                Selector liars = schedule.readSelector(words);
                Set<Lie> lies = Lies.parse(words.readAll());
                yield recordFault(liars, (testbed, members) -> Lies.apply(testbed, members, lies));
            }

            case "back-up" -> parseFault((testbed, members) -> testbed.injector.backUp(members));
            case "restore" -> parseFault((testbed, members) -> testbed.injector.restoreBackups(members));
            case "wipe" -> parseFault((testbed, members) -> testbed.injector.replaceData(members, DataFiles::wipe));
            case "tear-tail" -> parseFault(DiskFaults::tearTails);
            case "flip-bit" ->
                parseFault((testbed, members) -> testbed.injector.changeFiles(members, DataFiles::flipBit));
            case "power-loss" ->
                parseFault(Facility.DISK_IMAGES, (testbed, members) -> testbed.injector.cutPower(members));
            case "fill-disk" -> parseFault(Facility.DISK_IMAGES, DiskFaults::fill);
            case "free-disk" -> parseFault(Facility.DISK_IMAGES, DiskFaults::free);
            case "skip-syncs" ->
                parseFault(
                        Facility.SHIM, (testbed, members) -> testbed.getShim().skipSyncs(members));
            case "slow-disk" -> {
                Duration delay = words.readDuration();
                yield parseFault(Facility.SHIM, (testbed, members) -> DiskFaults.delaySyncs(testbed, members, delay));
            }

            case "partition" -> parsePartition();
            case "block" -> {
                Selector sources = schedule.readSelector(words);
                yield parseFault(
                        Facility.NETWORK,
                        (testbed, destinations) ->
                                NetworkFaults.block(testbed, sources.evaluate(testbed), destinations));
            }
            case "slow-link" -> {
                double megabits = Math.max(0.001, words.readNumber());
                Duration delay = words.readDuration();
                yield parseFault(
                        Facility.NETWORK,
                        (testbed, members) -> NetworkFaults.degrade(testbed, members, megabits, delay));
            }
            case "loss" -> {
                double percent = words.readNumber();
                yield recordNetworkChange(
                        "loss " + percent, testbed -> testbed.getNetwork().setLossRate(percent / 100));
            }
            case "tcp-flow" -> {
                Selector source = schedule.readSelector(words);
                yield parseFault(
                        Facility.NETWORK,
                        (testbed, destination) ->
                                NetworkFaults.startFlow(testbed, source.evaluate(testbed), destination));
            }
            case "heal" -> recordNetworkChange("heal", NetworkFaults::heal);
            case "clone" -> {
                Selector original = schedule.readSelector(words);
                yield parseFault(
                        Facility.NETWORK, (testbed, peers) -> Clones.start(testbed, original.evaluate(testbed), peers));
            }
            case "kill-clone" -> recordNetworkChange("kill-clone", Clones::kill);

            default -> parseExpectation();
        };
    }

    private Action parseExpectation() {
        return switch (keyword) {
            case "wait" -> {
                Duration duration = words.readDuration();
                yield _ -> Thread.sleep(duration);
            }
            case "period" -> {
                String name = words.readRest("a name");
                yield testbed ->
                        testbed.history.write(new Event.Period(testbed.state.readClockMillis(), "period " + name));
            }
            case "await", "hold" -> {
                Duration duration = words.readDuration();
                Condition condition = Conditions.parse(words, schedule);
                yield keyword.equals("await")
                        ? testbed -> condition.waitUntilTrue(testbed, duration)
                        : testbed -> condition.requireThroughout(testbed, duration);
            }
            case "await-append" -> {
                Duration timeout = words.readDuration();
                yield testbed -> Expectations.waitForAppend(testbed, timeout);
            }
            case "expect-refusal" -> Expectations::requireRefusal;
            case "expect-proof" -> {
                Selector accused = schedule.readSelector(words);
                yield testbed -> Expectations.requireProofs(testbed, accused.evaluate(testbed));
            }
            case "mark" -> {
                schedule.hasMark = true;
                yield testbed -> {
                    Expectations.markMetrics(testbed);
                    testbed.markProgress();
                };
            }
            case "expect-no-election" ->
                requireMark(testbed -> testbed.getMark().requireSameTerms(testbed));
            case "expect-throughput" -> {
                double minRate = words.readNumber();
                yield requireMark(testbed -> testbed.getMark().requireThroughput(testbed, minRate));
            }
            case "expect-flow" -> {
                double minMegabits = words.readNumber();
                yield requireMark(testbed -> testbed.getMark().requireFlowRate(testbed, minMegabits));
            }
            case "expect-growth" -> {
                String metric = words.readWord("a metric");
                double limit = words.readNumber();
                Selector selector = schedule.readSelector(words);
                yield requireMark(testbed ->
                        Expectations.requireGrowthAtMost(testbed, selector.evaluate(testbed), metric, limit));
            }
            default -> throw new FormatException("unknown step '" + keyword + "'");
        };
    }

    /** Asks {@code members} to give up the leadership of shard 0. Fails for one that does not lead. */
    private static void requestHandover(Testbed testbed, MemberSet members) throws Exception {
        for (int member : members) {
            ClientConfig config =
                    ClientConfig.read(testbed.directory.getMember(member).getOperatorFile());
            try (AuditLogClient operator = AuditLogClient.open(config, ClientOptions.DEFAULT)) {
                operator.requestHandover(0);
            }
        }
    }

    private Action requireMark(Action action) {
        if (!schedule.hasMark) {
            throw new FormatException("'" + keyword + "' requires an earlier 'mark'");
        }
        return action;
    }

    private Action parsePartition() {
        schedule.facilities.add(Facility.NETWORK);
        List<Selector> selectors = new ArrayList<>();
        do {
            selectors.add(schedule.readSelector(words));
        } while (words.hasNext());
        return testbed -> {
            List<MemberSet> sides = new ArrayList<>();
            MemberSet remaining = testbed.all;
            for (Selector selector : selectors) {
                sides.add(selector.evaluate(testbed).intersect(remaining));
                remaining = remaining.subtract(sides.getLast());
            }
            sides.add(remaining);
            testbed.runChange(
                    "partition " + sides.stream().map(MemberSet::size).toList(),
                    _ -> NetworkFaults.partition(testbed, sides));
        };
    }

    private Action recordNetworkChange(String cause, Action action) {
        schedule.facilities.add(Facility.NETWORK);
        return testbed -> testbed.runChange(cause, action);
    }

    private Action parseFault(Facility facility, MemberAction action) {
        schedule.facilities.add(facility);
        return parseFault(action);
    }

    /** Reads the members that end the line. */
    private Action parseFault(MemberAction action) {
        return recordFault(schedule.readSelector(words), action);
    }

    private Action recordFault(Selector selector, MemberAction action) {
        return testbed -> {
            MemberSet members = selector.evaluate(testbed);
            String description = members.size() <= 3 ? members.toString() : members.size() + " members";
            testbed.runChange(keyword + " " + description, _ -> action.run(testbed, members));
        };
    }
}
