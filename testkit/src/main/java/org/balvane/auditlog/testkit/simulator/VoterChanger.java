package org.balvane.auditlog.testkit.simulator;

import java.util.List;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.RandomChoices;

/** Adds and retires random members. It keeps the members of producers, and each epoch within its own fault limit. */
final class VoterChanger {
    private static final int MAX_GAP_MILLIS = 3000;

    private final Simulation simulation;
    private final List<FaultInjector> injectors;
    private final Settings settings;
    private final RandomGenerator random;
    private MemberSet producingMembers = MemberSet.EMPTY;
    private boolean isStopped;

    VoterChanger(Simulation simulation, List<FaultInjector> injectors) {
        this.simulation = simulation;
        this.injectors = injectors;
        settings = simulation.getSettings();
        random = simulation.getRandom();
        for (SimulatedShard shard : simulation.getShards()) {
            shard.getWorkload()
                    .getProducers()
                    .forEach(producer -> producingMembers =
                            producingMembers.with(producer.getId().member()));
        }
        if (settings.genesisMemberCount < settings.memberCount) {
            scheduleChange();
        }
    }

    void stop() {
        isStopped = true;
    }

    private void scheduleChange() {
        simulation.getLoop().schedule(random.nextInt(MAX_GAP_MILLIS), () -> {
            if (!isStopped) {
                changeVoters();
                scheduleChange();
            }
        });
    }

    private void changeVoters() {
        int epoch = simulation.getConsortium().getNewest().getEpoch();
        if (simulation.getShards().stream().allMatch(shard -> shard.getEpoch() < epoch)) {
            return;
        }
        MemberSet voters = simulation.getConsortium().getVoters(epoch);

        MemberSet outsiders = MemberSet.ofAll(settings.memberCount).subtract(voters);
        for (int attempt = 0; attempt < 20; attempt++) {
            MemberSet continuing = voters.subtract(chooseSubset(voters.subtract(producingMembers)));
            MemberSet next = continuing.union(chooseSubset(outsiders));
            if (!next.equals(voters)
                    && next.size() >= Limits.MIN_MEMBER_COUNT
                    && injectors.stream()
                            .allMatch(injector -> Settings.isWithinFaultLimit(injector.getFaultyMembers(), next))
                    && continuing.size() >= Settings.computeQuorum(next)) {
                simulation.changeVoters(next);
                return;
            }
        }
    }

    private MemberSet chooseSubset(MemberSet members) {
        return RandomChoices.chooseMembers(random, members, random.nextInt(members.size() + 1));
    }
}
