package org.balvane.auditlog.format.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.MemberSet;

/**
 * Which fragments the voters of one epoch hold of each range with one code. A voter keeps its fragments through a change as far as the
 * {@linkplain CodeParameters#countCopies limit on copies} allows, and then takes those with the fewest holders.
 *
 * @param fragmentsByMember in the order in which the member took them
 */
public record FragmentAssignment(CodeParameters code, Map<Integer, List<Integer>> fragmentsByMember) {
    /** Returns the assignment of the newest epoch of {@code chain}. */
    public static FragmentAssignment compute(ConfigurationChain chain, CodeParameters code) {
        FragmentAssignment assignment = createEmpty(code);
        for (int epoch = 0; epoch <= chain.getEpoch(); epoch++) {
            assignment = assignment.computeSuccessor(chain.getConfiguration(epoch));
        }
        return assignment;
    }

    /** Returns the assignment before genesis. */
    public static FragmentAssignment createEmpty(CodeParameters code) {
        return new FragmentAssignment(code, Map.of());
    }

    /** Returns the codes of the epochs of {@code chain} that have a policy. */
    public static Set<CodeParameters> listCodes(ConfigurationChain chain) {
        return IntStream.rangeClosed(0, chain.getEpoch())
                .mapToObj(chain::getConfiguration)
                .filter(configuration -> HistoryPolicy.find(configuration) != null)
                .map(CodeParameters::of)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Returns none for a member that is no voter. */
    public List<Integer> getFragments(int member) {
        return fragmentsByMember.getOrDefault(member, List.of());
    }

    public FragmentAssignment computeSuccessor(Configuration next) {
        MemberSet voters = next.getVoters();
        if (voters.size() == fragmentsByMember.size()
                && fragmentsByMember.keySet().stream().allMatch(voters::contains)) {
            return this;
        }
        int fragmentsPerVoter = code.countFragmentsPerVoter(next);
        int maxCopyCount = code.countCopies(next);
        int[] copyCounts = new int[code.getFragmentCount()];
        Map<Integer, List<Integer>> assigned = new HashMap<>();
        for (int member : voters) {
            List<Integer> kept = new ArrayList<>();
            for (int fragment : getFragments(member)) {
                if (kept.size() < fragmentsPerVoter && copyCounts[fragment] < maxCopyCount) {
                    kept.add(fragment);
                    copyCounts[fragment]++;
                }
            }
            assigned.put(member, kept);
        }
        for (int member : voters) {
            List<Integer> fragments = Objects.requireNonNull(assigned.get(member));
            // No fragment repeats here: if a voter holds several, there are enough for all without copies.
            while (fragments.size() < fragmentsPerVoter) {
                int fragment = findRarestFragment(copyCounts);
                fragments.add(fragment);
                copyCounts[fragment]++;
            }
            assigned.put(member, List.copyOf(fragments));
        }
        return new FragmentAssignment(code, Map.copyOf(assigned));
    }

    private static int findRarestFragment(int[] copyCounts) {
        int rarest = 0;
        for (int fragment = 1; fragment < copyCounts.length; fragment++) {
            rarest = copyCounts[fragment] < copyCounts[rarest] ? fragment : rarest;
        }
        return rarest;
    }
}
