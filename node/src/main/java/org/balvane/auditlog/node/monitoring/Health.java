package org.balvane.auditlog.node.monitoring;

/**
 * The body of {@code /health} and {@code /ready}.
 *
 * @param leader the leader that the node knows, or -1
 * @param ready whether the node takes appends
 * @param reason why it does or does not
 */
public record Health(long pid, int member, int shard, int leader, boolean ready, String reason) {}
