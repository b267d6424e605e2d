package org.balvane.auditlog.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds ports that stay free until a test binds them. They lie above Linux's ephemeral range, so no outgoing connection
 * takes one. A socket on the next port is the lock that keeps the tests of other processes away.
 */
final class PortAllocator {
    private static final int FIRST_PORT = 61_000;
    private static final int PAIR_COUNT = (65_536 - FIRST_PORT) / 2;

    /** The oldest lock is released beyond this, when its test has long ended. */
    private static final int MAX_LOCK_COUNT = 128;

    private static final Queue<DatagramSocket> LOCKS = new ArrayDeque<>();
    private static int pairIndex = ThreadLocalRandom.current().nextInt(PAIR_COUNT);

    private PortAllocator() {}

    /** Returns a port that is free for TCP and UDP. */
    static synchronized int allocatePort() {
        for (int attempt = 0; attempt < PAIR_COUNT; attempt++) {
            pairIndex = (pairIndex + 1) % PAIR_COUNT;
            int port = FIRST_PORT + 2 * pairIndex;
            try {
                LOCKS.add(new DatagramSocket(port + 1));
                if (LOCKS.size() > MAX_LOCK_COUNT) {
                    LOCKS.remove().close();
                }
                new ServerSocket(port).close();
                new DatagramSocket(port).close();
                return port;
            } catch (BindException _) {
                // The pair belongs to another process.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        throw new UncheckedIOException(new BindException("no port from " + FIRST_PORT + " is free"));
    }
}
