package org.balvane.auditlog.node.service;

import org.balvane.auditlog.format.Limits;

/** Bounds what all sessions hold for appends outside the replica, with a separate share for each member. */
final class AppendBudget {
    private static final long OWN_MEMBER_BYTES = 32 << 20;
    private static final long OTHER_MEMBER_BYTES = 4 << 20;

    /** Once the other members together hold this much, each is limited to {@link #RESERVED_MEMBER_BYTES}. */
    private static final long SHARED_BYTES = 32 << 20;

    private static final long RESERVED_MEMBER_BYTES = 1 << 20;

    private final int ownMember;
    private final long[] usedBytes = new long[Limits.MAX_MEMBER_COUNT];
    private long totalBytes;

    AppendBudget(int ownMember) {
        this.ownMember = ownMember;
    }

    boolean tryAcquire(int member, long byteCount) {
        if (usedBytes[member] + byteCount > getLimit(member, byteCount)) {
            return false;
        }
        usedBytes[member] += byteCount;
        totalBytes += byteCount;
        return true;
    }

    void release(int member, long byteCount) {
        usedBytes[member] -= byteCount;
        totalBytes -= byteCount;
    }

    private long getLimit(int member, long addedBytes) {
        if (member == ownMember) {
            return OWN_MEMBER_BYTES;
        }
        return totalBytes - usedBytes[ownMember] + addedBytes > SHARED_BYTES
                ? RESERVED_MEMBER_BYTES
                : OTHER_MEMBER_BYTES;
    }
}
