package org.balvane.auditlog.custody.index;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.storage.HistoryUnavailableException;

/** The runs of other nodes, for entries that this node cannot read cheaply. Its methods block, and throw {@link HistoryUnavailableException}. */
public interface RunSource {
    /** Returns the header of a run that holds {@code index}, and that an honest node has. */
    RunHeader fetchHeader(long index) throws InterruptedException;

    /** Returns at least one verified page of that run, from {@code firstPage} on. */
    Bytes fetchPages(RunHeader header, long firstPage) throws InterruptedException;
}
