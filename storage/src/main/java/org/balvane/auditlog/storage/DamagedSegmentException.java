package org.balvane.auditlog.storage;

import java.nio.file.Path;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/** A segment is damaged or incomplete. Everything before the named position was readable. */
public final class DamagedSegmentException extends VerificationException {
    private static final long serialVersionUID = 1;

    private final long height;
    private final long leafIndex;

    DamagedSegmentException(Path path, long height, long leafIndex, @Nullable String problem) {
        super(path + " is damaged at height " + height + ", index " + leafIndex + ": " + problem);
        this.height = height;
        this.leafIndex = leafIndex;
    }

    public long getHeight() {
        return height;
    }

    /** Returns the first bad leaf, or the first leaf at or after {@link #getHeight} if no single entry is at fault. */
    public long getLeafIndex() {
        return leafIndex;
    }
}
