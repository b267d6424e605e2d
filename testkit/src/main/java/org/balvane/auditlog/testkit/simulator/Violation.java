package org.balvane.auditlog.testkit.simulator;

/** A failed check. It is an {@link Error}, so that a replica's handler for bad input cannot catch it. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    private final Property property;

    public Violation(Property property, String description) {
        super(property + ": " + description);
        this.property = property;
    }

    public Property getProperty() {
        return property;
    }
}
