package org.balvane.auditlog.custody;

import org.balvane.auditlog.format.BlockHeader;

/** The part of a log that an offline reader of coded ranges needs. */
public interface LogPeriod {
    LogPeriod ALL = new LogPeriod() {
        @Override
        public boolean isBeforeStart(BlockHeader header) {
            return header.height() == 0;
        }

        @Override
        public boolean isAfterEnd(BlockHeader header) {
            return false;
        }
    };

    boolean isBeforeStart(BlockHeader header);

    boolean isAfterEnd(BlockHeader header);
}
