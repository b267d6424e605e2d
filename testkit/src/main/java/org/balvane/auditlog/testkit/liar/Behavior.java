package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.node.relay.SiblingMessage;

/** One way of lying: it rewrites or drops what the real replica sends and receives, or sends messages of its own. */
interface Behavior {
    /** The next behavior, or the network. */
    interface Outlet {
        void send(MemberSet recipients, Message message);
    }

    default void send(MemberSet recipients, Message message, Outlet outlet) {
        outlet.send(recipients, message);
    }

    /** Returns whether the replica receives {@code message}. */
    default boolean onMessage(int sender, Message message) {
        return true;
    }

    /** Observes a message from one of this member's nodes in other shards. */
    default void onSiblingMessage(SiblingMessage message) {}

    /** Runs every {@link LyingHost#TICK_MILLIS}. */
    default void onTick() {}
}
