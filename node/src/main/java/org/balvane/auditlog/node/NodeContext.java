package org.balvane.auditlog.node;

import org.balvane.auditlog.node.monitoring.NodeMetrics;
import org.balvane.auditlog.node.monitoring.WarningLog;
import org.balvane.auditlog.transport.Endpoint;

/** The parts of a node that outlive each {@link ReplicaSession}. */
record NodeContext(
        NodeFiles files,
        NodeThreads threads,
        Endpoint endpoint,
        NodeMetrics metrics,
        WarningLog warnings,
        NodeDecorator decorator) {}
