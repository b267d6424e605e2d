package org.balvane.auditlog.transport.mesh;

import org.balvane.auditlog.format.Bytes;

/**
 * The events of a {@link Mesh}, on its event loop and never inside a call to the mesh. The listener may keep a message.
 * If it throws {@code FormatException}, the message is counted as malformed and the connection stays open.
 */
public interface MeshListener {
    /**
     * Is called once for each message that is not empty, with its first byte as {@code tag}, before the rest is buffered.
     * If it returns false, the message is discarded.
     */
    default boolean admitMessage(int member, int channel, int tag, int length) {
        return true;
    }

    /** Like {@link #admitMessage}, for a message from one of this member's nodes in other shards. */
    default boolean admitSiblingMessage(int tag, int length) {
        return true;
    }

    void onMessage(int member, int channel, Bytes message);

    /** Like {@link #onMessage}, for a message that is valid only during the call. */
    default void onBorrowedMessage(int member, int channel, Bytes message) {
        onMessage(member, channel, message.copy());
    }

    /** Signals new connections to {@code member}; earlier messages in either direction may have been lost. */
    void onPeerConnected(int member);

    /** The control connection of {@code member} has closed, and its address refuses a new one. */
    default void onPeerDisconnected(int member) {}

    /** Receives a message from this member's node in {@code shard}. */
    default void onSiblingMessage(int shard, int channel, Bytes message) {}

    /** Signals a new connection to this member's node in {@code shard}; earlier messages may have been lost. */
    default void onSiblingConnected(int shard) {}

    /** Reports that two processes run as {@code member}'s node. Only the one that connected first is served. */
    default void onDuplicateNode(int member, long liveBootId, long rejectedBootId) {}
}
