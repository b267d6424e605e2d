package org.balvane.auditlog.transport.mesh;

/** The delivery that a message needs. A message of any class is lost if its connection breaks or its queue is full or stalled. */
public enum TrafficClass {
    /** Small and reliable; never waits behind large messages. */
    CONTROL,
    /** Large and not urgent; it gets half of a busy connection. */
    BULK,
    /** Small, latency-critical, and covered by later messages if lost. */
    VOTE,
    /** Large and latency-critical; the receiver tolerates the loss of 1 to 2%. */
    CHUNK,
    /** Large and latency-critical; the receiver tolerates the loss of one or two in a thousand. */
    LANE,
    /** Large and latency-critical; a loss costs a timeout. */
    FORWARD
}
