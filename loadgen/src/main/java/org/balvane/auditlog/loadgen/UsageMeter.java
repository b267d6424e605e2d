package org.balvane.auditlog.loadgen;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.loadgen.result.NodeUsage;

/** A reading of the cumulative resource use of this process and of the nodes on this machine. */
final class UsageMeter {
    private static final Pattern PEAK_RSS = Pattern.compile("VmHWM:\\s*([0-9]+) kB");

    private record Reading(long pid, NodeUsage usage) {}

    private final double ownCpuSeconds = readCpuSeconds(ProcessHandle.current());
    private final Map<NodeId, Reading> readings = new HashMap<>();

    UsageMeter(LocalCluster cluster) throws IOException {
        Map<NodeId, ProcessHandle> processes = new HashMap<>();
        for (NodeId node : cluster.getNodes()) {
            cluster.findPid(node).flatMap(ProcessHandle::of).ifPresent(process -> processes.put(node, process));
        }
        Map<NodeId, Double> cpuSeconds = new HashMap<>();
        processes.forEach((node, process) -> cpuSeconds.put(node, readCpuSeconds(process)));
        processes.forEach((node, process) -> readUsage(cluster, node, process, cpuSeconds.getOrDefault(node, 0.0))
                .ifPresent(usage -> readings.put(node, new Reading(process.pid(), usage))));
    }

    double getOwnCpuSecondsSince(UsageMeter earlier) {
        return ownCpuSeconds - earlier.ownCpuSeconds;
    }

    /** Leaves out each node that has restarted or did not answer. */
    List<NodeUsage> getNodeUsageSince(UsageMeter earlier) {
        List<NodeUsage> differences = new ArrayList<>();
        readings.forEach((node, end) -> {
            Reading start = earlier.readings.get(node);
            if (start != null && start.pid() == end.pid()) {
                differences.add(new NodeUsage(
                        node.member(),
                        node.shard(),
                        end.usage().cpuSeconds() - start.usage().cpuSeconds(),
                        end.usage().peakRssBytes(),
                        end.usage().sentBytes() - start.usage().sentBytes()));
            }
        });
        return differences;
    }

    private static Optional<NodeUsage> readUsage(
            LocalCluster cluster, NodeId node, ProcessHandle process, double cpuSeconds) {
        try {
            Map<String, Double> metrics = cluster.getProbe(node).readMetricValues();
            double sentBytes = metrics.getOrDefault("auditlog_transport_stream_sent_bytes_total", 0.0)
                    + metrics.getOrDefault("auditlog_transport_datagram_sent_bytes_total", 0.0);
            return Optional.of(new NodeUsage(
                    node.member(), node.shard(), cpuSeconds, readPeakRssBytes(process), (long) sentBytes));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static long readPeakRssBytes(ProcessHandle process) throws IOException {
        Matcher matcher = PEAK_RSS.matcher(Files.readString(Path.of("/proc/" + process.pid() + "/status")));
        return matcher.find() ? Long.parseLong(matcher.group(1)) * 1024 : 0;
    }

    private static double readCpuSeconds(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000.0;
    }
}
