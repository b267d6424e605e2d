package org.balvane.auditlog.storage;

import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;

/** The thread that writes the vote file. Without vote state to write, it records the log's synced position each second. */
final class VoteWriter {
    private static final long REFRESH_INTERVAL_MILLIS = 1000;

    private record Request(Bytes voteState, Runnable onDurable) {}

    private static final Request STOP = new Request(Bytes.EMPTY, () -> {});

    private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    private final VoteFile file;
    private final Supplier<LogPosition> syncedPosition;
    private final StoreHealth health;
    private final DataGeneration generation;
    private final Thread thread;
    private VoteSlot slot;

    VoteWriter(
            VoteFile file,
            VoteSlot slot,
            Supplier<LogPosition> syncedPosition,
            StoreHealth health,
            DataGeneration generation) {
        this.generation = generation;
        this.file = file;
        this.slot = slot;
        this.syncedPosition = syncedPosition;
        this.health = health;
        thread = health.startThread("vote-writer", Thread.MAX_PRIORITY, this::writeRequests);
    }

    void write(Bytes voteState, Runnable onDurable) {
        FormatException.checkRange("vote state length", voteState.length(), 0, VoteSlot.MAX_VOTE_STATE_BYTES);
        requests.add(new Request(voteState, onDurable));
    }

    void stop() throws InterruptedException {
        requests.add(STOP);
        thread.join();
    }

    @SuppressWarnings("ReferenceEquality")
    private void writeRequests() throws IOException, InterruptedException {
        try (file) {
            Request request;
            do {
                request = requests.poll(REFRESH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                LogPosition position = syncedPosition.get();
                if (health.hasFailed()) {
                    return;
                } else if (request != null && request != STOP) {
                    generation.startVoting();
                    slot = new VoteSlot(slot.origin(), slot.member(), true, position, request.voteState());
                    file.write(slot);
                    health.acknowledge(request.onDurable());
                } else if (position.isAfter(slot.syncedPosition())) {
                    slot = slot.withSyncedPosition(position);
                    file.write(slot);
                }
            } while (request != STOP);
        }
    }
}
