package org.balvane.auditlog.node.service;

import org.balvane.auditlog.format.Limits;

/** Bounds what all sessions hold for appends outside the replica, with a separate share for each member. */
final class AppendBudget {
    private static final long OWN_MEMBER_BYTES = 32 << 20;
    private static final long OTHER_MEMBER_BYTES = 4 << 20;

    private final int ownMember;
    private final long[] usedBytes = new long[Limits.MAX_MEMBER_COUNT];

    AppendBudget(int ownMember) {
        this.ownMember = ownMember;
    }

    boolean tryAcquire(int member, long byteCount) {
        if (usedBytes[member] + byteCount > (member == ownMember ? OWN_MEMBER_BYTES : OTHER_MEMBER_BYTES)) {
            return false;
        }
        usedBytes[member] += byteCount;
        return true;
    }

    void release(int member, long byteCount) {
        usedBytes[member] -= byteCount;
    }
}
