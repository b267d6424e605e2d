package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.Report;

/**
 * The counts of one window's reports. The counters are one byte per member.
 *
 * @param slowCount the reports that call the current term's leader slow
 * @param responsiveCount the other reports about the current term
 */
record WindowTally(MemberSet observers, Bytes freshCounts, Bytes laggingCounts, int slowCount, int responsiveCount)
        implements Encodable {
    static WindowTally createEmpty(int slotCount) {
        Bytes zeros = Bytes.wrap(new byte[slotCount]);
        return new WindowTally(MemberSet.EMPTY, zeros, zeros, 0, 0);
    }

    static WindowTally readFrom(Decoder decoder, int slotCount) {
        return new WindowTally(
                MemberSet.readFrom(decoder),
                decoder.readRaw(slotCount).copy(),
                decoder.readRaw(slotCount).copy(),
                decoder.readU8(),
                decoder.readU8());
    }

    /** Counts {@code report}, except for what its observer says about itself. */
    WindowTally withReport(Report report, Leadership leadership) {
        Observation observation = report.observation();
        boolean ratesLeader = observation.term() == leadership.term() && report.observer() != leadership.leader();
        return new WindowTally(
                observers.with(report.observer()),
                incrementCounts(freshCounts, observation.fresh().without(report.observer())),
                incrementCounts(laggingCounts, observation.lagging().without(report.observer())),
                slowCount + (ratesLeader && observation.leaderSlow() ? 1 : 0),
                responsiveCount + (ratesLeader && !observation.leaderSlow() ? 1 : 0));
    }

    WindowTally withObserver(int member) {
        return new WindowTally(observers.with(member), freshCounts, laggingCounts, slowCount, responsiveCount);
    }

    WindowTally withoutLeaderCounts() {
        return new WindowTally(observers, freshCounts, laggingCounts, 0, 0);
    }

    /** Returns {@code score} after any verdict on {@code member} that this tally reaches and {@code previous} did not. */
    Score judgeMember(WindowTally previous, int member, Score score, int voterCount) {
        if (reachesMajority(getCount(previous.laggingCounts, member), getCount(laggingCounts, member), voterCount)) {
            return score.applyPenalty();
        }
        return reachesMajority(getCount(previous.freshCounts, member), getCount(freshCounts, member), voterCount)
                ? score.applyReward()
                : score;
    }

    /** Returns {@code score} after any verdict on the leader's turnaround that this tally reaches and {@code previous} did not. */
    Score judgeTurnaround(WindowTally previous, Score score, int voterCount) {
        if (reachesMajority(previous.slowCount, slowCount, voterCount)) {
            return score.applyPenalty();
        }
        return reachesMajority(previous.responsiveCount, responsiveCount, voterCount) ? score.applyReward() : score;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(observers)
                .writeRaw(freshCounts)
                .writeRaw(laggingCounts)
                .writeU8(slowCount)
                .writeU8(responsiveCount);
    }

    /** A majority of a member's n-1 peers is over f, at most n-1-f, and excludes the opposite verdict. */
    private static boolean reachesMajority(int previousCount, int count, int voterCount) {
        return count > previousCount && count == (voterCount - 1) / 2 + 1;
    }

    private static int getCount(Bytes counts, int member) {
        return counts.array()[counts.offset() + member];
    }

    private static Bytes incrementCounts(Bytes counts, MemberSet members) {
        byte[] incremented = counts.toByteArray();
        for (int member : members.toArray()) {
            incremented[member]++;
        }
        return Bytes.wrap(incremented);
    }
}
