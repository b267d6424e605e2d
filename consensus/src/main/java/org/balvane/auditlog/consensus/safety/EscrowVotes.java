package org.balvane.auditlog.consensus.safety;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.message.EscrowCommit;
import org.balvane.auditlog.consensus.message.EscrowedSignature;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Signature;

/** The {@link EscrowCommit}s for one block, and the decryption of their signatures. */
final class EscrowVotes {
    /** One liar can spoil the search on its own signature, but not on the next one too. */
    private static final int MAX_SEARCH_COUNT = 2;

    private final EscrowCode code;
    private final int quorum;

    /** In order of arrival, so that a later vote does not change a signature's sources. */
    private final Map<Integer, EscrowCommit> votes = new LinkedHashMap<>();

    private final Map<Integer, Bytes> padsByVoter = new HashMap<>();
    private final Map<Integer, EscrowedSignature> encrypted = new TreeMap<>();
    private final Map<Integer, MemberSet> failedSourcesBySigner = new HashMap<>();
    private MemberSet voters = MemberSet.EMPTY;
    private MemberSet searchedSigners = MemberSet.EMPTY;

    EscrowVotes(EscrowCode code, int quorum) {
        this.code = code;
        this.quorum = quorum;
    }

    MemberSet getVoters() {
        return voters;
    }

    void add(int voter, EscrowCommit vote) {
        votes.put(voter, vote);
        encrypted.put(voter, vote.signature());
        voters = voters.with(voter);
    }

    /** Returns the signatures that have become readable. The seed of {@code suspect} is used only where it is needed. */
    Map<Integer, Signature> decrypt(int suspect) {
        Map<MemberSet, Map<Integer, EscrowedSignature>> groups = new LinkedHashMap<>();
        encrypted.forEach((signer, escrowed) -> {
            MemberSet usable = voters.intersect(escrowed.padSenders());
            MemberSet sources = selectEarliest(usable.size() > quorum ? usable.without(suspect) : usable, quorum);
            if (sources.size() == quorum && !sources.equals(failedSourcesBySigner.put(signer, sources))) {
                groups.computeIfAbsent(sources, _ -> new TreeMap<>()).put(signer, escrowed);
            }
        });
        Map<Integer, Signature> signatures = new TreeMap<>();
        groups.forEach((sources, group) -> signatures.putAll(code.decrypt(group, sources, this::getPads)));
        encrypted.keySet().removeAll(signatures.keySet());
        return signatures;
    }

    /**
     * Returns a voter without whose seed a signature decrypts that {@link #decrypt} has failed on, or -1. That takes one
     * vote more than a quorum, and finds nobody if two of those seeds are false.
     */
    int findFalseSeed() {
        for (Map.Entry<Integer, EscrowedSignature> entry : encrypted.entrySet()) {
            MemberSet usable = voters.intersect(entry.getValue().padSenders());
            if (searchedSigners.size() < MAX_SEARCH_COUNT
                    && usable.size() > quorum
                    && !searchedSigners.contains(entry.getKey())) {
                searchedSigners = searchedSigners.with(entry.getKey());
                MemberSet candidates = selectEarliest(usable, quorum + 1);
                for (int candidate : candidates) {
                    if (!code.decrypt(Map.ofEntries(entry), candidates.without(candidate), this::getPads)
                            .isEmpty()) {
                        return candidate;
                    }
                }
            }
        }
        return -1;
    }

    private MemberSet selectEarliest(MemberSet members, int maxCount) {
        if (members.size() <= maxCount) {
            return members;
        }
        return MemberSet.of(votes.keySet().stream()
                .mapToInt(Integer::intValue)
                .filter(members::contains)
                .limit(maxCount)
                .toArray());
    }

    private Bytes getPads(int voter) {
        return padsByVoter.computeIfAbsent(
                voter,
                _ -> code.expandSeed(Objects.requireNonNull(votes.get(voter)).seed()));
    }
}
