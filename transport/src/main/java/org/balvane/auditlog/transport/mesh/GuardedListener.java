package org.balvane.auditlog.transport.mesh;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.transport.Counters;
import org.balvane.auditlog.transport.Counters.Counter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the messages that {@code delegate} rejects as malformed, so that they do not close a connection. */
record GuardedListener(MeshListener delegate, Counters counters) implements MeshListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(GuardedListener.class);

    @Override
    public boolean admitMessage(int member, int channel, int tag, int length) {
        try {
            if (delegate.admitMessage(member, channel, tag, length)) {
                return true;
            }
            counters.add(Counter.FILTERED_MESSAGES, 1);
        } catch (FormatException e) {
            recordMalformedMessage("member " + member, e);
        }
        return false;
    }

    @Override
    public boolean admitSiblingMessage(int tag, int length) {
        try {
            return delegate.admitSiblingMessage(tag, length);
        } catch (FormatException e) {
            recordMalformedMessage("a sibling", e);
            return false;
        }
    }

    @Override
    public void onMessage(int member, int channel, Bytes message) {
        try {
            delegate.onMessage(member, channel, message);
        } catch (FormatException e) {
            recordMalformedMessage("member " + member, e);
        }
    }

    @Override
    public void onBorrowedMessage(int member, int channel, Bytes message) {
        try {
            delegate.onBorrowedMessage(member, channel, message);
        } catch (FormatException e) {
            recordMalformedMessage("member " + member, e);
        }
    }

    @Override
    public void onSiblingMessage(int shard, int channel, Bytes message) {
        try {
            delegate.onSiblingMessage(shard, channel, message);
        } catch (FormatException e) {
            recordMalformedMessage("shard " + shard, e);
        }
    }

    @Override
    public void onPeerConnected(int member) {
        delegate.onPeerConnected(member);
    }

    @Override
    public void onPeerDisconnected(int member) {
        delegate.onPeerDisconnected(member);
    }

    @Override
    public void onSiblingConnected(int shard) {
        delegate.onSiblingConnected(shard);
    }

    @Override
    public void onDuplicateNode(int member, long liveBootId, long rejectedBootId) {
        delegate.onDuplicateNode(member, liveBootId, rejectedBootId);
    }

    private void recordMalformedMessage(String sender, FormatException cause) {
        counters.add(Counter.MALFORMED_MESSAGES, 1);
        LOGGER.debug("Rejected a message from {}: {}", sender, cause.getMessage());
    }
}
