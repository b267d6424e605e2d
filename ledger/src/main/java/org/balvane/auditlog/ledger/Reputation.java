package org.balvane.auditlog.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Readiness;
import org.balvane.auditlog.format.Report;

/** The scores, strikes and bans of one shard; docs/reputation.md states the rules. */
record Reputation(ScoringWindows windows, List<MemberReputation> members, VerdictPolicy policy) implements Encodable {
    static Reputation createInitial(int slotCount) {
        return new Reputation(
                ScoringWindows.createInitial(slotCount),
                Collections.nCopies(slotCount, MemberReputation.INITIAL),
                VerdictPolicy.INITIAL);
    }

    static Reputation readFrom(Decoder decoder, int slotCount) {
        return new Reputation(
                ScoringWindows.readFrom(decoder, slotCount),
                decoder.readList("member", slotCount, MemberReputation::readFrom),
                VerdictPolicy.readFrom(decoder));
    }

    Gate computeGate(Configuration configuration, MemberSet exemptFromSuspension) {
        return Gate.compute(
                members,
                configuration.getVoters(),
                windows.openWindow(),
                configuration.getFaultLimit(),
                exemptFromSuspension);
    }

    /** Counts {@code report}. A verdict applies as soon as it has a majority, because no later report can overturn it. */
    Reputation withReport(Report report, Leadership leadership, Configuration configuration) {
        WindowTally previous = windows.getTally(report.observation().window());
        WindowTally tally = previous.withReport(report, leadership);
        List<MemberReputation> judged = new ArrayList<>(members);
        for (int member = 0; member < members.size(); member++) {
            MemberReputation reputation = members.get(member);
            Score score = tally.judgeMember(previous, member, reputation.score(), configuration.getVoterCount());
            if (!score.equals(reputation.score())) {
                judged.set(member, reputation.withScore(score));
            }
        }
        return new Reputation(
                windows.withTally(report.observation(), tally, configuration),
                judged,
                policy.withTurnaround(
                        tally.judgeTurnaround(previous, policy.turnaround(), configuration.getVoterCount())));
    }

    /** Starts the term of {@code leader} after {@code parent}, whose leader gets a strike unless it handed over. */
    Reputation withNewTerm(BlockHeader parent, int leader, Configuration configuration) {
        long window = windows.openWindow();
        Reputation struck = parent.height() > 0 && parent.handover() == Handover.NONE
                ? updateMember(parent.leader(), member -> member.withStrike(window))
                : this;
        boolean leaderEligible =
                struck.computeGate(configuration, MemberSet.EMPTY).eligible().contains(leader);
        return new Reputation(
                windows.withoutLeaderCounts(),
                struck.members,
                parent.isTermRenewedBy(leader)
                        ? policy.withRenewedTerm(window)
                        : policy.withNewTerm(window, leaderEligible));
    }

    Reputation withReadiness(Readiness readiness) {
        return new Reputation(windows.withLearner(readiness.member(), readiness.window()), members, policy);
    }

    /** Discards the open tallies, whose majorities and quorum are those of the former voters. */
    Reputation withOtherVoters(int slotCount) {
        List<MemberReputation> extended = new ArrayList<>(members);
        extended.addAll(Collections.nCopies(slotCount - members.size(), MemberReputation.INITIAL));
        return new Reputation(windows.withEmptyTallies(slotCount), extended, policy);
    }

    boolean canRenewTerm() {
        return policy.canRenewTerm(windows.openWindow());
    }

    Reputation withVerdictHandover() {
        return new Reputation(windows, members, policy.withHandover(windows.openWindow()));
    }

    /** A learner has no entry yet, and starts with a full budget. */
    boolean hasComplaintBudget(int member) {
        return member >= members.size() || members.get(member).complaints().isAvailable(windows.openWindow());
    }

    /** A term lasts until a window has closed, so that complaints end at most one term per window. */
    boolean acceptsComplaint(int member) {
        return windows.openWindow() > policy.termStartWindow() && hasComplaintBudget(member);
    }

    Reputation withComplaint(int complainant) {
        return updateMember(
                complainant, member -> member.withComplaints(member.complaints().withComplaint(windows.openWindow())));
    }

    Section encodeComplaintBudgets() {
        Encoder encoder = new Encoder(members.size() * Long.BYTES);
        members.forEach(member -> encoder.write(member.complaints()));
        return new Section(encoder.toBytes());
    }

    /** The inverse of {@link #encodeComplaintBudgets}. */
    Reputation withComplaintBudgets(Section section) {
        return Decoder.decode(
                section.getBytes(),
                decoder -> new Reputation(
                        windows,
                        members.stream()
                                .map(member -> member.withComplaints(ComplaintBudget.readFrom(decoder)))
                                .toList(),
                        policy));
    }

    Reputation updateMember(int member, UnaryOperator<MemberReputation> update) {
        List<MemberReputation> updated = new ArrayList<>(members);
        updated.set(member, update.apply(members.get(member)));
        return new Reputation(windows, updated, policy);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(windows).writeList(members).write(policy);
    }
}
