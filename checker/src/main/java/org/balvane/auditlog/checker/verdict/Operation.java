package org.balvane.auditlog.checker.verdict;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;

/**
 * An append or read, reduced to what the checks across members need.
 *
 * @param position an append's index, or the tree size that a read covered
 * @param certifiedSize the tree size of the checkpoint that the client got
 * @param signers those of the receipt of an external client, which may have used any node; otherwise empty
 */
public record Operation(
        int member, Kind kind, long startUs, long endUs, long position, long certifiedSize, List<Integer> signers) {
    public enum Kind {
        APPEND,
        FAILED_APPEND,
        CONFIRMED_READ,
        UNCONFIRMED_READ,
        FAILED_READ
    }

    @JsonIgnore
    public long getStartMillis() {
        return startUs / 1000;
    }

    @JsonIgnore
    public long getEndMillis() {
        return endUs / 1000;
    }

    long getDurationMillis() {
        return getEndMillis() - getStartMillis();
    }

    boolean isAppend() {
        return kind == Kind.APPEND || kind == Kind.FAILED_APPEND;
    }

    boolean needsQuorum() {
        return kind == Kind.APPEND || kind == Kind.CONFIRMED_READ;
    }
}
