package org.balvane.auditlog.node.service;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.PublicKey;

/** The admin keys that the current members have rotated, in a chain that only grows. */
final class RetiredAdminKeys {
    private final Map<Integer, Set<PublicKey>> keysByMember = new HashMap<>();
    private int epoch;

    Set<PublicKey> getKeys(ConfigurationChain chain, int member) {
        for (; epoch < chain.getEpoch(); epoch++) {
            recordChanges(
                    chain.getConfiguration(epoch).members(),
                    chain.getConfiguration(epoch + 1).members());
        }
        return keysByMember.getOrDefault(member, Set.of());
    }

    private void recordChanges(List<Member> previous, List<Member> next) {
        for (int member = 0; member < previous.size(); member++) {
            Set<PublicKey> keys = keysByMember.computeIfAbsent(member, _ -> new HashSet<>());
            keys.add(previous.get(member).adminKey());
            keys.remove(next.get(member).adminKey());
            // TLS rejects every certificate of a replaced authority.
            if (next.get(member).isReplacementOf(previous.get(member))) {
                keys.clear();
            }
        }
    }
}
