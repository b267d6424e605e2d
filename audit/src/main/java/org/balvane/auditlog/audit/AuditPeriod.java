package org.balvane.auditlog.audit;

import java.time.Instant;
import java.util.Map;
import org.balvane.auditlog.custody.LogPeriod;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.FormatException;

/**
 * The part of the log that an audit verifies: the whole segments that hold the blocks with a log time from {@code since} to before
 * {@code until}, and those after {@code earlierEnds}.
 *
 * @param earlierEnds by shard, where an earlier audit ended. The log must continue from there
 */
public record AuditPeriod(Instant since, Instant until, Map<Integer, End> earlierEnds) implements LogPeriod {
    /** The fields of a {@link ShardReport} that identify its last block. */
    public record End(int shard, long height, long size, String checkpointHash) {}

    public AuditPeriod {
        if (!since.isBefore(until)) {
            throw new FormatException("the period is " + since + " to " + until + "; expected a later end");
        }
    }

    @Override
    public boolean isBeforeStart(BlockHeader header) {
        End earlier = earlierEnds.get(header.origin().shard());
        return header.height() == 0
                || (earlier != null
                        ? header.height() < earlier.height()
                        : getTime(header).isBefore(since));
    }

    @Override
    public boolean isAfterEnd(BlockHeader header) {
        return !isBeforeStart(header) && !getTime(header).isBefore(until);
    }

    private static Instant getTime(BlockHeader header) {
        return Instant.ofEpochMilli(header.summary().timeMillis());
    }
}
