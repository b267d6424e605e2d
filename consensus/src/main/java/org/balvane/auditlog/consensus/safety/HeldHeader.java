package org.balvane.auditlog.consensus.safety;

import java.util.Comparator;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.HeaderIndex;
import org.balvane.auditlog.format.SignedHeader;

/** A header that is not known to be committed, and the progress of its comparison. It is authentic outside {@link UnverifiedHeaders}. */
final class HeldHeader {
    /** By due time, so that a stream of new headers cannot postpone a repeated offer without limit. */
    static final Comparator<HeldHeader> OFFER_ORDER =
            Comparator.<HeldHeader>comparingLong(held -> held.nextOfferMillis).thenComparingLong(held -> held.sequence);

    static final Comparator<HeldHeader> LOG_ORDER =
            Comparator.comparing(HeldHeader::getHeader, HeaderIndex.LOG_ORDER).thenComparingLong(held -> held.sequence);

    final SignedHeader signed;
    final BlockKey key;

    /** Whether it arrived as a block of an elected leader. */
    final boolean isProposed;

    /** Increases in the order of arrival. */
    final long sequence;

    final long arrivalMillis;

    /** Whether it belongs in the header file. */
    boolean isPersistent;

    /** Whether it was held at the last periodic write. */
    boolean isAged;

    boolean isComparedWithLog;
    int offerCount;
    long nextOfferMillis;

    /** The blocks read since its search began or last met a missing block. */
    int readCount;

    /** Whether the last missing block was the one at this header's height. */
    boolean isOwnHeightMissing;

    HeldHeader(SignedHeader signed, BlockKey key, boolean isProposed, long sequence, long arrivalMillis) {
        this.signed = signed;
        this.key = key;
        this.isProposed = isProposed;
        this.sequence = sequence;
        this.arrivalMillis = arrivalMillis;
        nextOfferMillis = arrivalMillis;
    }

    BlockHeader getHeader() {
        return signed.header();
    }
}
