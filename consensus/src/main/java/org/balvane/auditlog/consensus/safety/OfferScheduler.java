package org.balvane.auditlog.consensus.safety;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Selects the next header to offer, by a hierarchical round robin, so that no group of headers can starve another. */
final class OfferScheduler {
    /** Each prefix of {@code groupPath} names a group. No path may be a prefix of another, and their number must be bounded. */
    record Candidate(HeldHeader held, List<Object> groupPath) {}

    private final Map<List<Object>, Long> lastTurnsByGroup = new HashMap<>();
    private long turn;

    /** Descends into the least recently served group of each level, and returns its header that has been due the longest. */
    HeldHeader selectNext(List<Candidate> candidates) {
        turn++;
        List<Candidate> remaining = candidates;
        for (int depth = 1; depth <= remaining.getFirst().groupPath.size(); depth++) {
            remaining = selectGroup(remaining, depth);
        }
        return remaining.stream()
                .map(Candidate::held)
                .min(HeldHeader.OFFER_ORDER)
                .orElseThrow();
    }

    private List<Candidate> selectGroup(List<Candidate> candidates, int depth) {
        Map<List<Object>, List<Candidate>> groups = candidates.stream()
                .collect(Collectors.groupingBy(
                        candidate -> candidate.groupPath.subList(0, depth), LinkedHashMap::new, Collectors.toList()));
        List<Object> next = Collections.min(
                groups.keySet(), Comparator.comparingLong(group -> lastTurnsByGroup.getOrDefault(group, 0L)));
        lastTurnsByGroup.put(next, turn);
        return Objects.requireNonNull(groups.get(next));
    }
}
