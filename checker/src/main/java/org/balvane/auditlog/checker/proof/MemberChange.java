package org.balvane.auditlog.checker.proof;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Checks that the voters change only after an announcement, and after each newcomer has stated its readiness. */
final class MemberChange {
    /** One less than the ledger's, since a header has the window after its block. */
    private static final long LEARNER_TIMEOUT_WINDOW_COUNT = 302_399;

    private final BitSet readyMembers = new BitSet();
    private @Nullable Epoch pending;
    private long announcedWindow;

    void announce(Epoch next, long window) {
        ProofException.requireTrue(pending == null, "a configuration is pending already");
        pending = next;
        announcedWindow = window;
    }

    void applyReadiness(Input input, byte[] origin) {
        readyMembers.set(verifyStatement(input, origin, 21, "a readiness"));
    }

    void verifyClaim(Input input, byte[] origin) {
        verifyStatement(input, origin, 26, "a custody claim");
    }

    void activate(Epoch previous, Epoch next, long window) {
        ProofException.requireTrue(
                pending == null ? next.voters.equals(previous.voters) : Arrays.equals(pending.message, next.message),
                "the configuration of epoch " + next.number + " is not the pending one");
        readyMembers.or(previous.voters);
        ProofException.requireTrue(
                next.voters.stream().allMatch(readyMembers::get)
                        || window >= announcedWindow + LEARNER_TIMEOUT_WINDOW_COUNT,
                "a newcomer of epoch " + next.number + " was never ready");
        readyMembers.clear();
        pending = null;
    }

    /** Verifies an epoch and a number that a member of the pending configuration has signed, and returns that member. */
    private int verifyStatement(Input input, byte[] origin, int signatureTag, String name) {
        if (pending == null) {
            throw new ProofException(name + " precedes its configuration");
        }
        int member = input.readU16();
        byte[] message = Epoch.createMessage(signatureTag, origin, input.readRaw(Integer.BYTES + Long.BYTES));
        Epoch.verifySignature(pending.getMember(member).signingKey(), message, input.readSignature(), name);
        return member;
    }
}
