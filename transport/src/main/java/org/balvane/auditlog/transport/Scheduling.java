package org.balvane.auditlog.transport;

/**
 * How a message waits in a connection's queue.
 *
 * @param isBackground whether it joins the background queue, which shares the connection equally with the other one and
 *     is not ordered with it
 * @param timeoutMillis it is dropped if its transmission has not started after this long
 */
public record Scheduling(boolean isBackground, int timeoutMillis) {
    /** In order, and never dropped. */
    public static final Scheduling RELIABLE = new Scheduling(false, Integer.MAX_VALUE);
}
