package org.balvane.auditlog.format.history;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/**
 * Which fragments the voters of one epoch hold. Member numbers only grow, so each voter has a <em>position</em>: the lowest that was free
 * when it joined. A newcomer thus takes over the fragments of a member that has left, or else spare ones.
 *
 * @param codes those of the earlier epochs that had a policy
 */
public record FragmentAssignment(
        Configuration configuration, Map<Integer, Integer> positionsByMember, Set<CodeParameters> codes) {
    /** Returns the assignment of the newest epoch of {@code chain}. */
    public static FragmentAssignment compute(ConfigurationChain chain) {
        FragmentAssignment assignment = create(chain.getConfiguration(0), Map.of(), Set.of());
        for (int epoch = 1; epoch <= chain.getEpoch(); epoch++) {
            assignment = assignment.computeSuccessor(chain.getConfiguration(epoch));
        }
        return assignment;
    }

    public FragmentAssignment computeSuccessor(Configuration next) {
        Set<CodeParameters> usedCodes = new LinkedHashSet<>(codes);
        if (HistoryPolicy.find(configuration) != null) {
            usedCodes.add(getCode());
        }
        return create(next, positionsByMember, usedCodes);
    }

    /** Returns the code of the ranges that are certified in this epoch. */
    public CodeParameters getCode() {
        // Of any quorum, q - f members are honest. The smallest clusters share one code, so that they can shrink.
        return new CodeParameters(
                Collections.max(positionsByMember.values()) + 1,
                configuration.getFaultLimit() == 1 ? 2 : configuration.getQuorum() - configuration.getFaultLimit());
    }

    /** Returns why {@code holders} could not rebuild every range of an earlier epoch beside {@code f} liars and the margin, or null. */
    public @Nullable String findShortage(MemberSet holders, boolean needsMargin) {
        int margin = needsMargin ? CodeParameters.getRequiredHolderCount(configuration) - configuration.getQuorum() : 0;
        for (CodeParameters code : codes) {
            MemberSet distinct = holders.intersect(configuration.getVoters())
                    .filter(member -> positionsByMember.getOrDefault(member, 0) < code.getFragmentCount());
            int requiredCount = code.dataCount() + configuration.getFaultLimit() + margin;
            if (distinct.size() < requiredCount) {
                return "of the voters of epoch " + configuration.epoch() + ", only " + distinct
                        + " hold distinct fragments of the history that was coded for " + code.memberCount()
                        + " members; expected " + requiredCount;
            }
        }
        return null;
    }

    private static FragmentAssignment create(
            Configuration configuration, Map<Integer, Integer> previousPositions, Set<CodeParameters> codes) {
        Map<Integer, Integer> positions = new HashMap<>(previousPositions);
        positions.keySet().removeIf(member -> !configuration.isVoter(member));
        BitSet taken = new BitSet();
        positions.values().forEach(taken::set);
        for (int member : configuration.getVoters()) {
            taken.set(positions.computeIfAbsent(member, _ -> taken.nextClearBit(0)));
        }
        return new FragmentAssignment(configuration, Map.copyOf(positions), codes);
    }
}
