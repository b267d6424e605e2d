package org.balvane.auditlog.testkit.simulator;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.ledger.LeaderRing;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.WideAreaSites;

/** Recognizes a genesis whose first leaders have no more central successor on the wide-area profile. */
final class CentralStart {
    private CentralStart() {}

    static boolean areFirstLeadersCentral(ConfigurationChain genesis, Settings settings) {
        int[] distancesMillis = new int[settings.memberCount];
        Arrays.setAll(distancesMillis, member -> computeDistanceMillis(member, settings));
        int leastMillis = Arrays.stream(distancesMillis).min().orElseThrow();
        return IntStream.range(0, settings.shardCount)
                .map(shard -> new LeaderRing(genesis.getOrigin(shard), settings.memberCount)
                        .getCandidate(LedgerState.createGenesis(genesis, shard).getHeader(), 1))
                .allMatch(leader -> distancesMillis[leader] == leastMillis);
    }

    /** Returns the round trip from {@code member} to its (q - 1)-th nearest peer. */
    private static int computeDistanceMillis(int member, Settings settings) {
        return IntStream.range(0, settings.memberCount)
                .filter(peer -> peer != member)
                .map(peer -> WideAreaSites.getRoundTripMillis(member, peer))
                .sorted()
                .toArray()[settings.getQuorum() - 2];
    }
}
