package org.balvane.auditlog.consensus.safety;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.jspecify.annotations.Nullable;

/** Collects signed votes on subjects of type {@code K}, at most one valid vote per member and height. */
final class SignatureTally<K> {
    /** The votes on one subject. */
    static final class Votes {
        private final Bytes message;
        private final Map<Integer, Signature> signatures = new HashMap<>();
        private MemberSet voters = MemberSet.EMPTY;

        private Votes(Bytes message) {
            this.message = message;
        }

        MemberSet getVoters() {
            return voters;
        }

        MemberSignatures toSignatures() {
            return MemberSignatures.of(signatures);
        }
    }

    private final Context context;
    private final Function<K, Bytes> getMessage;
    private final NavigableMap<Long, Map<K, Votes>> votesByHeight = new TreeMap<>();

    SignatureTally(Context context, Function<K, Bytes> getMessage) {
        this.context = context;
        this.getMessage = getMessage;
    }

    /**
     * Verifies and counts a vote. Returns the subject's votes, or null if this one is repeated or invalid. Checking on
     * arrival uses the time spent waiting for the quorum; the caller stops once it has one.
     */
    @Nullable
    Votes add(int voter, long height, K subject, Signature signature) {
        Map<K, Votes> subjects = votesByHeight.computeIfAbsent(height, _ -> new LinkedHashMap<>());
        for (Votes other : subjects.values()) {
            if (other.voters.contains(voter)) {
                return null;
            }
        }
        Votes votes = subjects.get(subject);
        if (votes == null) {
            votes = new Votes(getMessage.apply(subject));
        }
        if (voter != context.self && !context.getCommittee().isSignedBy(voter, votes.message, signature)) {
            context.reject(voter, "invalid signature on a vote at height " + height);
            return null;
        }
        subjects.put(subject, votes);
        votes.signatures.put(voter, signature);
        votes.voters = votes.voters.with(voter);
        return votes;
    }

    /** Returns the members whose votes on {@code subject} are held. */
    MemberSet getVoters(long height, K subject) {
        Votes votes = getSubjects(height).get(subject);
        return votes == null ? MemberSet.EMPTY : votes.voters;
    }

    Map<K, Votes> getSubjects(long height) {
        return votesByHeight.getOrDefault(height, Map.of());
    }

    void removeThrough(long height) {
        votesByHeight.headMap(height, true).clear();
    }

    void clear() {
        votesByHeight.clear();
    }
}
