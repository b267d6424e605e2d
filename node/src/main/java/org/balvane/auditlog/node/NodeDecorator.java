package org.balvane.auditlog.node;

import java.util.List;
import org.balvane.auditlog.consensus.ReplicaConfig;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.node.relay.SiblingMessage;

/**
 * Lets a program that embeds a node stand between the replica and its network and clock. No setting selects one: it
 * takes another main class. Its methods run on the replica's thread.
 */
public interface NodeDecorator {
    NodeDecorator NONE = new NodeDecorator() {};

    /** Called for each new replica, before it is constructed. */
    default ReplicaHost decorateHost(ReplicaConfig config, ReplicaHost host) {
        return host;
    }

    /** Returns whether the replica receives {@code message}. */
    default boolean shouldDeliver(int sender, Message message) {
        return true;
    }

    /** Is shown the blocks of each certified checkpoint, before their receipts are sent. */
    default void observeCheckpoint(List<Block> blocks) {}

    /** Is shown each message from this member's nodes in other shards. */
    default void observeSiblingMessage(SiblingMessage message) {}
}
