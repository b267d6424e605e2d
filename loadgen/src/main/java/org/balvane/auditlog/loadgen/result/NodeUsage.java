package org.balvane.auditlog.loadgen.result;

/** What one node process used during the measured period. {@code peakRssBytes} covers its whole life. */
public record NodeUsage(int member, int shard, double cpuSeconds, long peakRssBytes, long sentBytes) {}
