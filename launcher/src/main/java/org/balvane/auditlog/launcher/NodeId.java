package org.balvane.auditlog.launcher;

/** One member's node in one shard. */
public record NodeId(int member, int shard) {
    @Override
    public String toString() {
        return "member " + member + ", shard " + shard;
    }
}
