package org.balvane.auditlog.client.lookup;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;

/** The names of members over all epochs. A member that replaces another takes over its number. */
record MemberNames(ConfigurationChain chain) {
    /** Refuses a name or number that no member has had, whose scope would be empty and therefore complete. */
    void checkKnown(List<String> namesOrNumbers) {
        Set<String> names = new LinkedHashSet<>();
        for (int epoch = 0; epoch <= chain.getEpoch(); epoch++) {
            chain.getConfiguration(epoch).members().forEach(member -> names.add(member.name()));
        }
        int memberCount = chain.getNewest().getSlotCount();
        List<String> numbers =
                IntStream.range(0, memberCount).mapToObj(Integer::toString).toList();
        for (String member : namesOrNumbers) {
            if (!names.contains(member) && !numbers.contains(member)) {
                throw new FormatException("the member is '" + member + "'; expected a number below " + memberCount
                        + " or one of " + String.join(", ", names));
            }
        }
    }

    /** Lists the organizations that have had the number {@code member}, in the order of the epochs. */
    List<String> listNames(int member) {
        return IntStream.rangeClosed(0, chain.getEpoch())
                .mapToObj(epoch -> chain.getConfiguration(epoch).members())
                .filter(members -> member < members.size())
                .map(members -> members.get(member).name())
                .distinct()
                .toList();
    }
}
