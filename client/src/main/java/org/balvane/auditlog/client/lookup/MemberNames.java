package org.balvane.auditlog.client.lookup;

import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ConfigurationChain;

/** The names of members over all epochs. A member that replaces another takes over its number. */
public record MemberNames(ConfigurationChain chain) {
    public List<String> listNames(int member) {
        return IntStream.rangeClosed(0, chain.getEpoch())
                .mapToObj(epoch ->
                        chain.getConfiguration(epoch).members().get(member).name())
                .distinct()
                .toList();
    }

    public String formatMember(int member) {
        return member + " (" + String.join(", then ", listNames(member)) + ")";
    }
}
