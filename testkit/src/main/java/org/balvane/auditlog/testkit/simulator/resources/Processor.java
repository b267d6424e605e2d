package org.balvane.auditlog.testkit.simulator.resources;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.balvane.auditlog.testkit.simulator.EventLoop;

/** One node's event loop and compute threads. A task waits until a thread has paid for all earlier tasks. */
public final class Processor {
    private static final int COMPUTE_THREAD_COUNT = 3;

    private final EventLoop loop;
    private final LongSupplier signatureCounter;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final double[] computeIdleMillis = new double[COMPUTE_THREAD_COUNT];
    private double speed;
    private double eventLoopIdleMillis;
    private double eventLoopBusyMillis;
    private double computeBusyMillis;
    private long computeSignatureCount;
    private boolean isTurnScheduled;

    /** {@code signatureCounter} returns the number of signatures that the whole simulation has verified. */
    public Processor(ResourceModel model, LongSupplier signatureCounter) {
        this.signatureCounter = signatureCounter;
        loop = model.loop;
        speed = model.profile.processorSpeed();
    }

    public void setSpeed(double newSpeed) {
        speed = newSpeed;
    }

    public double getEventLoopBusyMillis() {
        return eventLoopBusyMillis;
    }

    public double getComputeBusyMillis() {
        return computeBusyMillis;
    }

    /** Queues {@code task} for the event loop. */
    public void execute(Runnable task) {
        tasks.add(task);
        if (!isTurnScheduled) {
            scheduleTurn();
        }
    }

    /** Passes the result of {@code task} to {@code callback} at the time when a compute thread would finish it. */
    public <T> void compute(Supplier<T> task, Consumer<T> callback) {
        long countBefore = signatureCounter.getAsLong();
        T result = task.get();
        long signatureCount = signatureCounter.getAsLong() - countBefore;
        computeSignatureCount += signatureCount;
        double endMillis = chargeComputeThread(signatureCount * ProcessorCosts.SIGNATURE_MILLIS);
        loop.schedule((long) endMillis - loop.getTimeMillis(), () -> callback.accept(result));
    }

    /** Charges for a block's bytes. A compute task does not reveal its size, so this delays only later tasks. */
    public void chargePayload(int byteCount) {
        chargeComputeThread(byteCount * ProcessorCosts.PAYLOAD_BYTE_MILLIS);
    }

    void chargeEventLoop(double costMillis) {
        eventLoopIdleMillis = Math.max(eventLoopIdleMillis, (double) loop.getTimeMillis()) + costMillis / speed;
        eventLoopBusyMillis += costMillis / speed;
    }

    private double chargeComputeThread(double costMillis) {
        int thread = 0;
        for (int i = 1; i < COMPUTE_THREAD_COUNT; i++) {
            thread = computeIdleMillis[i] < computeIdleMillis[thread] ? i : thread;
        }
        computeBusyMillis += costMillis / speed;
        computeIdleMillis[thread] =
                Math.max(computeIdleMillis[thread], (double) loop.getTimeMillis()) + costMillis / speed;
        return computeIdleMillis[thread];
    }

    private void scheduleTurn() {
        isTurnScheduled = true;
        loop.schedule((long) eventLoopIdleMillis - loop.getTimeMillis(), this::runTurn);
    }

    private void runTurn() {
        while (!tasks.isEmpty() && (long) eventLoopIdleMillis <= loop.getTimeMillis()) {
            long countBefore = signatureCounter.getAsLong() - computeSignatureCount;
            tasks.remove().run();
            long signatureCount = signatureCounter.getAsLong() - computeSignatureCount - countBefore;
            chargeEventLoop(signatureCount * ProcessorCosts.SIGNATURE_MILLIS);
        }
        isTurnScheduled = false;
        if (!tasks.isEmpty()) {
            scheduleTurn();
        }
    }
}
