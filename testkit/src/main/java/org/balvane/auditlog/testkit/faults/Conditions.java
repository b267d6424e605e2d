package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.node.monitoring.Health;
import org.balvane.auditlog.transport.api.NodeStatus;

/** The conditions of {@code await} and {@code hold}. Each applies to every node of the selected members. */
final class Conditions {
    private interface NodeTest {
        boolean test(NodeId node) throws IOException;
    }

    /** Prepares one poll. */
    private interface Property {
        NodeTest observe(Testbed testbed) throws IOException;
    }

    private Conditions() {}

    static Condition parse(Words words, Schedule schedule) {
        boolean isNegated = words.skipWord("not");
        String name = words.readWord("a condition");
        Selector selector = schedule.readSelector(words);
        Property property = parseProperty(name, words);
        return testbed -> findFailingNodes(testbed, selector.evaluate(testbed), property, isNegated);
    }

    /** Returns the condition that the nodes of {@code members} are ready and hold the whole log as of now. */
    static Condition createCaughtUp(Testbed testbed, MemberSet members) throws IOException {
        Map<Integer, Long> heights = new HashMap<>();
        for (int shard = 0; shard < testbed.schedule.shardCount; shard++) {
            heights.put(shard, testbed.fetchHeader(shard).height());
        }
        NodeTest isCaughtUp = node -> isReady(testbed, node)
                && testbed.injector.getFiles(node).isGapless()
                && readMetric(testbed, node, "auditlog_height") >= heights.getOrDefault(node.shard(), 0L);
        return _ -> findFailingNodes(testbed, members, _ -> isCaughtUp, false);
    }

    private static Property parseProperty(String name, Words words) {
        return switch (name) {
            case "ready" -> testbed -> node -> isReady(testbed, node);
            case "leading" ->
                fromStatus((status, member) ->
                        Objects.requireNonNull(status.checkpoint()).header().leader() == member);
            case "eligible" ->
                fromStatus((status, member) -> status.standings().get(member).eligible());
            case "banned" ->
                fromStatus((status, member) -> status.standings().get(member).banned());
            case "score" -> {
                double minimum = words.readNumber();
                yield fromStatus(
                        (status, member) -> status.standings().get(member).score() >= minimum);
            }
            case "reason" -> {
                Pattern pattern = Pattern.compile(words.readRest("a regular expression"));
                yield testbed -> node -> testbed.cluster
                        .getProbe(node)
                        .readHealth()
                        .filter(health -> pattern.matcher(health.reason()).find())
                        .isPresent();
            }
            case "logged" -> {
                Pattern pattern = Pattern.compile(words.readRest("a regular expression"));
                yield testbed -> node -> pattern.matcher(Files.readString(
                                testbed.directory.getMember(node.member()).getLogFile(node.shard())))
                        .find();
            }
            default -> throw new FormatException("unknown condition '" + name + "'");
        };
    }

    private static Property fromStatus(BiPredicate<NodeStatus, Integer> predicate) {
        return testbed -> {
            List<NodeStatus> statuses = new ArrayList<>();
            for (int shard = 0; shard < testbed.schedule.shardCount; shard++) {
                statuses.add(testbed.fetchStatus(shard));
            }
            return node -> predicate.test(statuses.get(node.shard()), node.member());
        };
    }

    private static List<NodeId> findFailingNodes(
            Testbed testbed, MemberSet members, Property property, boolean isNegated) throws IOException {
        NodeTest test = property.observe(testbed);
        List<NodeId> failing = new ArrayList<>();
        for (NodeId node : testbed.getNodes(members)) {
            if (test.test(node) == isNegated) {
                failing.add(node);
            }
        }
        return failing;
    }

    private static boolean isReady(Testbed testbed, NodeId node) throws IOException {
        boolean isReady = testbed.cluster
                .getProbe(node)
                .readHealth()
                .filter(Health::ready)
                .isPresent();
        if (isReady) {
            testbed.state.setFault(FaultKind.RECOVERING, MemberSet.of(node.member()), false);
        }
        return isReady;
    }

    private static double readMetric(Testbed testbed, NodeId node, String name) throws IOException {
        return testbed.cluster.getProbe(node).readMetricValues().getOrDefault(name, 0.0);
    }
}
