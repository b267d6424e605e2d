package org.balvane.auditlog.consensus.safety;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/**
 * The highest known committed header of each term. A header names its term's first height, so this gives the terms'
 * ranges, and decides most comparisons with the log without a read. It is a cache, which reads refill.
 */
final class TermIndex {
    /** The relation of a header to the log. */
    sealed interface Verdict {
        record Conflict(SignedHeader committed) implements Verdict {}

        /** The committed block at {@code height} decides, or narrows the search. */
        record Read(long height) implements Verdict {}
    }

    enum Outcome implements Verdict {
        COMMITTED,

        /** It is not committed, and conflicts with no header that is or will be. */
        NO_CONFLICT,

        /** The log has not reached it. */
        FUTURE
    }

    private record Term(int epoch, long term) {
        static Term of(BlockHeader header) {
            return new Term(header.epoch(), header.term());
        }
    }

    private record Highest(BlockHeader header, @Nullable SignedHeader signed) {}

    private final NavigableMap<Term, Highest> highestByTerm =
            new TreeMap<>(Comparator.comparingInt(Term::epoch).thenComparingLong(Term::term));
    private final SequencedSet<Term> evictionOrder = new LinkedHashSet<>();
    private final int maxTermCount;

    TermIndex(int maxTermCount) {
        this.maxTermCount = maxTermCount;
    }

    /** Records a committed header. {@code signed} is null for that of a snapshot, which lacks the leader's signature. */
    void add(BlockHeader header, @Nullable SignedHeader signed) {
        if (header.height() == 0) {
            return;
        }
        Term term = Term.of(header);
        Highest known = highestByTerm.get(term);
        if (known == null
                || header.height() > known.header.height()
                || (header.height() == known.header.height() && signed != null)) {
            highestByTerm.put(term, new Highest(header, signed));
        }
        evictionOrder.addLast(term);
        if (evictionOrder.size() > maxTermCount) {
            // The newest term marks the end of the log, so it is never evicted.
            evictionOrder.addLast(highestByTerm.lastKey());
            highestByTerm.remove(evictionOrder.removeFirst());
        }
    }

    /** Requires that the newest committed header has been added. */
    Verdict compareWithLog(HeldHeader held) {
        BlockHeader target = held.getHeader();
        Term term = Term.of(target);
        Highest own = highestByTerm.get(term);
        if (own != null) {
            if (own.header.equals(target)) {
                return Outcome.COMMITTED;
            }
            if (Evidence.isConflict(own.header, target)) {
                return own.signed == null ? new Verdict.Read(own.header.height()) : new Verdict.Conflict(own.signed);
            }
            long startHeight = own.header.leadership().startHeight();
            if (own.header.leader() != target.leader() || target.height() < startHeight - 1) {
                return Outcome.NO_CONFLICT;
            }
            if (target.height() < own.header.height()) {
                return new Verdict.Read(Math.max(startHeight, target.height()));
            }
        }

        Map.Entry<Term, Highest> next = highestByTerm.higherEntry(term);
        if (next == null) {
            return Outcome.FUTURE;
        }
        Map.Entry<Term, Highest> previous = highestByTerm.floorEntry(term);
        long lowHeight = previous == null ? 0 : previous.getValue().header.height();
        long highHeight = next.getValue().header.leadership().startHeight();
        return highHeight - lowHeight <= 1
                ? Outcome.NO_CONFLICT
                : new Verdict.Read(selectHeight(held, lowHeight, highHeight));
    }

    /**
     * Returns a height between the exclusive bounds: the header's own, which usually decides, or else the next of an
     * exponential search from the top, because the oldest blocks may be pruned.
     */
    private static long selectHeight(HeldHeader held, long lowHeight, long highHeight) {
        long ownHeight = held.getHeader().height();
        if (ownHeight > lowHeight && ownHeight < highHeight && !held.isOwnHeightMissing) {
            return ownHeight;
        }
        return Math.max(highHeight - (1L << Math.min(held.readCount, Long.SIZE - 2)), (lowHeight + highHeight) / 2);
    }
}
