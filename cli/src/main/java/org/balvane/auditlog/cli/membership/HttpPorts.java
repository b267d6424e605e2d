package org.balvane.auditlog.cli.membership;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.transport.HostAddresses;

/** Selects the monitoring ports of a member's nodes. */
final class HttpPorts {
    private HttpPorts() {}

    /**
     * Returns, for each of {@code addresses}, the first later port that the member does not use yet. Different host names may be one machine,
     * unless their node ports are equal.
     */
    static List<Integer> selectPorts(List<String> addresses) {
        List<Integer> nodePorts = addresses.stream().map(HostAddresses::getPort).toList();
        Set<Integer> usedPorts = new HashSet<>(nodePorts);
        Map<Integer, Integer> httpPortsByNodePort = new HashMap<>();
        for (int nodePort : nodePorts) {
            httpPortsByNodePort.computeIfAbsent(nodePort, _ -> {
                int port = nodePort + 1;
                while (!usedPorts.add(port)) {
                    port++;
                }
                return port;
            });
        }
        return nodePorts.stream().map(httpPortsByNodePort::get).toList();
    }
}
