package org.balvane.auditlog.consensus.safety;

import java.util.Arrays;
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

/**
 * Collects signed votes on subjects of type {@code K}, at most one per member and height. Their signatures are verified
 * together once there are enough to prove something, which takes less than half the time of single checks.
 */
final class SignatureTally<K> {
    /** The votes on one subject. */
    final class Votes {
        private final K subject;
        private final Map<Integer, Signature> signatures = new HashMap<>();
        private MemberSet voters = MemberSet.EMPTY;
        private MemberSet unverifiedVoters = MemberSet.EMPTY;

        private Votes(K subject) {
            this.subject = subject;
        }

        /** Includes the members whose signatures are not verified yet. */
        MemberSet getVoters() {
            return voters;
        }

        /** Returns {@code minCount} valid signatures, or null if there are fewer. Rejects the sender of an invalid one. */
        @Nullable
        MemberSignatures tryProve(int minCount) {
            if (voters.size() >= minCount && !unverifiedVoters.isEmpty()) {
                MemberSet invalid = context.getCommittee()
                        .selectInvalidSigners(getMessage.apply(subject), collectSignatures(unverifiedVoters));
                unverifiedVoters = MemberSet.EMPTY;
                voters = voters.subtract(invalid);
                for (int voter : invalid) {
                    signatures.remove(voter);
                    context.reject(voter, "invalid signature on a vote for " + subject);
                }
            }
            return voters.size() >= minCount
                    ? collectSignatures(voters.filter(voter -> voters.getRank(voter) < minCount))
                    : null;
        }

        private MemberSignatures collectSignatures(MemberSet signers) {
            return new MemberSignatures(
                    signers,
                    Arrays.stream(signers.toArray()).mapToObj(signatures::get).toList());
        }
    }

    private final Context context;
    private final Function<K, Bytes> getMessage;
    private final NavigableMap<Long, Map<K, Votes>> votesByHeight = new TreeMap<>();

    SignatureTally(Context context, Function<K, Bytes> getMessage) {
        this.context = context;
        this.getMessage = getMessage;
    }

    /** Counts a vote without verifying it. Returns the subject's votes, or null if the voter has voted at this height. */
    @Nullable
    Votes add(int voter, long height, K subject, Signature signature) {
        Map<K, Votes> subjects = votesByHeight.computeIfAbsent(height, _ -> new LinkedHashMap<>());
        for (Votes other : subjects.values()) {
            if (other.voters.contains(voter)) {
                return null;
            }
        }
        Votes votes = subjects.computeIfAbsent(subject, Votes::new);
        votes.signatures.put(voter, signature);
        votes.voters = votes.voters.with(voter);
        if (voter != context.self) {
            votes.unverifiedVoters = votes.unverifiedVoters.with(voter);
        }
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
