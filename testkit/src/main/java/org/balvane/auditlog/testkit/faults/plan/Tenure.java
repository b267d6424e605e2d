package org.balvane.auditlog.testkit.faults.plan;

/** Where one member is in the changes that the plan has reached. */
final class Tenure {
    /** The other members need this long to see that a leaver's last checkpoint is theirs too. */
    private static final long RETIREMENT_DELAY_MILLIS = 5000;

    enum Phase {
        WAITING,
        JOINING,
        VOTING,
        LEAVING,
        RETIRED
    }

    private final int member;
    private Phase phase;
    private int plannedEpoch;
    private int changeEpoch;
    private long retiredMillis = Long.MAX_VALUE;

    Tenure(int member, PlannedEpochs epochs) {
        this.member = member;
        phase = epochs.getNewcomers().contains(member) ? Phase.WAITING : Phase.VOTING;
    }

    Phase getPhase() {
        return phase;
    }

    int getPlannedEpoch() {
        return plannedEpoch;
    }

    boolean runsNodes() {
        return phase != Phase.WAITING && phase != Phase.RETIRED;
    }

    boolean awaitsActivation() {
        return phase == Phase.JOINING || phase == Phase.LEAVING;
    }

    /** Takes the plan's next configuration, and returns whether it adds or removes this member. */
    boolean applyStep(Step step) {
        plannedEpoch++;
        boolean joins = step.parseNewcomers().contains(member);
        if (!joins && !step.parseLeavers().contains(member)) {
            return false;
        }
        phase = joins ? Phase.JOINING : Phase.LEAVING;
        changeEpoch = plannedEpoch;
        return true;
    }

    /** Takes the lowest epoch of the member's nodes, and returns whether its own change is now complete. */
    boolean observeEpoch(int epoch) {
        if (!awaitsActivation() || epoch < changeEpoch) {
            return false;
        }
        if (phase == Phase.LEAVING) {
            retiredMillis = Math.min(retiredMillis, System.currentTimeMillis());
            if (System.currentTimeMillis() - retiredMillis < RETIREMENT_DELAY_MILLIS) {
                return false;
            }
        }
        phase = phase == Phase.JOINING ? Phase.VOTING : Phase.RETIRED;
        return true;
    }
}
