package org.balvane.auditlog.gateway.store;

/** A shard rejects the spool's producer. The spooled entries stay, and are saved only if an operator removes the cause. */
public final class DeliveryRejection extends Exception {
    private static final long serialVersionUID = 1;

    DeliveryRejection(int shard, String cause) {
        super("shard " + shard + " rejects the gateway's producer: " + cause, null, false, false);
    }
}
