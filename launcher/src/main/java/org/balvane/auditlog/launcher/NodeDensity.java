package org.balvane.auditlog.launcher;

import org.balvane.auditlog.node.NodeSettings;

/** How many nodes share a machine's cores. An idle node of a 45-member shard takes about a tenth of a core. */
record NodeDensity(int nodeCount, int coreCount) {
    private static final int MAX_SPARSE_NODES_PER_CORE = 8;

    /** The number of nodes per core that each step of the timer scale allows; idle, they take under half of the core. */
    private static final int NODES_PER_CORE_AND_SCALE = 4;

    static NodeDensity createForLocalMachine(int nodeCount) {
        return new NodeDensity(nodeCount, Runtime.getRuntime().availableProcessors());
    }

    /** Returns whether idle nodes with the usual settings would take about all processor time. */
    boolean isDense() {
        return nodeCount > MAX_SPARSE_NODES_PER_CORE * coreCount;
    }

    int getCoresPerNode() {
        return Math.max(1, coreCount / nodeCount);
    }

    int getTimerScale() {
        return isDense()
                ? Math.min(Math.ceilDiv(nodeCount, NODES_PER_CORE_AND_SCALE * coreCount), NodeSettings.MAX_TIMER_SCALE)
                : 1;
    }
}
