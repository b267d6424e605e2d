package org.balvane.auditlog.node.service;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Bounds the memory of the responses that clients have not taken. Over the limit, the member or auditor that holds the
 * most loses its longest-waiting connection. Confined to the event loop.
 */
final class ResponseBudget {
    static final long MAX_BYTES = 64 << 20;

    /** The margin keeps each further response from causing another pass over all sessions. */
    private static final long REDUCED_BYTES = MAX_BYTES * 3 / 4;

    private static final class Owner {
        final Queue<ClientSession> sessions = new ArrayDeque<>();
        long heldBytes;
    }

    /** The sessions that may hold responses, in the order in which they began to. */
    private final Set<ClientSession> sessions = new LinkedHashSet<>();

    /** An upper bound, since a connection has no event for a response that has left. */
    private long heldBytes;

    void recordResponse(ClientSession session, long length) {
        if (session.isOpen()) {
            sessions.add(session);
            heldBytes += length;
            if (heldBytes > MAX_BYTES) {
                closeStalledSessions();
            }
        }
    }

    void removeSession(ClientSession session) {
        sessions.remove(session);
    }

    private void closeStalledSessions() {
        sessions.removeIf(session -> session.getHeldBytes() == 0);
        Map<Object, Owner> owners = new HashMap<>();
        heldBytes = 0;
        for (ClientSession session : sessions) {
            Owner owner = owners.computeIfAbsent(session.getPeer().getLimitKey(), _ -> new Owner());
            owner.sessions.add(session);
            owner.heldBytes += session.getHeldBytes();
            heldBytes += session.getHeldBytes();
        }
        while (heldBytes > REDUCED_BYTES) {
            Owner largest = Collections.max(owners.values(), Comparator.comparingLong(owner -> owner.heldBytes));
            ClientSession oldest = largest.sessions.remove();
            largest.heldBytes -= oldest.getHeldBytes();
            heldBytes -= oldest.getHeldBytes();
            oldest.close("unread responses exceed " + REDUCED_BYTES + " bytes, and this client's owner holds the most");
        }
    }
}
