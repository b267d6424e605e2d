package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.testkit.faults.FaultState;
import org.balvane.auditlog.testkit.faults.network.VirtualNetwork;
import org.balvane.auditlog.testkit.faults.system.Programs;

/** Drops or limits the packets between one member's host and its peers. */
final class Firewall {
    private final MemberHost host;
    private final List<String> hostNames;
    private final FaultState faults;
    private boolean isBlocking;

    /** {@code hostNames} has one host per member. */
    Firewall(MemberHost host, List<String> hostNames, FaultState faults) {
        this.host = host;
        this.hostNames = hostNames;
        this.faults = faults;
    }

    /** Limits the host's uplink to {@code megabits} a second, unless that is empty. A limit excuses no promise, so it is not recorded. */
    void limitRate(String megabits) throws IOException {
        String queue = megabits.isEmpty() ? "pfifo" : "tbf rate " + megabits + "mbit burst 64k latency 70ms";
        String command = "tc qdisc replace dev " + VirtualNetwork.getName(host.member()) + " root " + queue;
        Programs.runProgram(host.getCommandPrefix(), List.of(command.split(" ", -1)));
    }

    /** Replaces the set of blocked peers. */
    void blockPeers(MemberSet peers) throws IOException {
        if (peers.isEmpty() && !isBlocking) {
            return;
        }
        isBlocking = !peers.isEmpty();
        String rules = "add table ip checker; delete table ip checker";
        if (isBlocking) {
            // Outgoing packets are dropped too, which their sender sees as an error from its firewall.
            rules += """
                    ; table ip checker {
                      chain input { type filter hook input priority 0; ip saddr { %1$s } drop; }
                      chain output { type filter hook output priority 0; ip daddr { %1$s } drop; }
                    }""".formatted(
                    IntStream.of(peers.toArray()).mapToObj(hostNames::get).collect(Collectors.joining(",")));
        }
        long startMillis = System.currentTimeMillis();
        Programs.runProgram(host.getCommandPrefix(), "nft", rules);
        faults.writeFault(host.member(), FaultKind.BLOCKED, isBlocking, peers, startMillis);
    }
}
