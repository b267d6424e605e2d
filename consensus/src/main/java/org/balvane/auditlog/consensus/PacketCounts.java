package org.balvane.auditlog.consensus;

/** The datagrams to one peer on which it has reported, and those that it did not receive. A new connection begins at 0. */
public record PacketCounts(long reportedCount, long lostCount) {
    public static final PacketCounts NONE = new PacketCounts(0, 0);
}
