package org.balvane.auditlog.testkit.faults;

/** The cluster did not behave as a step of the schedule expects. */
final class ExpectationException extends Exception {
    private static final long serialVersionUID = 1;

    ExpectationException(String message) {
        super(message);
    }
}
