package org.balvane.auditlog.testkit.liar;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.MemberSet;

/** Rewrites the replica's heartbeats. See {@link Lie#FALSE_HEARTBEATS} and the lies that follow it. */
final class FalseHeartbeats implements Behavior {
    enum Kind {
        RANDOM,
        SLOW,
        NARROW,
        SLOW_TO_LEADER,
        FAST,
        OVERSTATED_DELIVERY,
        UNDERSTATED_DELIVERY,
        NO_ECHO
    }

    private static final long MAX_COUNTER = (1L << 62) - 1;

    /** The pretended queue is empty once in this time, so that the recipient does not take it for another flow's. */
    private static final long QUEUE_PERIOD_MILLIS = 1000;

    private final Liar liar;
    private final Kind kind;

    /** A mutable copy of a heartbeat that has an echo. */
    static final class Fields {
        final Heartbeat.Echo echo;
        long bootId;
        long sentMillis;
        long echoBootId;
        long receivedMillis;
        int receivedBytes;
        long committedHeight;
        int hopMillis;
        int workMillis;
        int loopDelayMicros;
        int pacingRate;
        boolean isSaturated;

        Fields(Heartbeat real, Heartbeat.Echo echo) {
            this.echo = echo;
            bootId = real.bootId();
            sentMillis = real.sentMillis();
            echoBootId = echo.bootId();
            receivedMillis = echo.receivedMillis();
            receivedBytes = echo.receivedBytes();
            committedHeight = real.committedHeight();
            hopMillis = real.hopMillis();
            workMillis = real.workMillis();
            loopDelayMicros = real.loopDelayMicros();
            pacingRate = real.pacingRate();
            isSaturated = real.isSaturated();
        }

        void claimFastNode() {
            hopMillis = 0;
            workMillis = 0;
            loopDelayMicros = 0;
            pacingRate = Integer.MAX_VALUE;
            isSaturated = false;
        }

        void claimNarrowLink() {
            pacingRate = 0;
            isSaturated = true;
        }

        /** The queue shrinks for most of each period, as if the recipient's lower rate were draining it. */
        void claimQueue() {
            receivedMillis += Math.max(0, QUEUE_PERIOD_MILLIS * 3 / 4 - echo.sentMillis() % QUEUE_PERIOD_MILLIS);
        }

        /** Combined lies add to each other's counters, so the sums are clamped to what {@code Decoder.readU64} accepts. */
        Heartbeat toHeartbeat() {
            return new Heartbeat(
                    bootId,
                    Math.min(sentMillis, MAX_COUNTER),
                    new Heartbeat.Echo(
                            echoBootId, echo.sentMillis(), Math.min(receivedMillis, MAX_COUNTER), receivedBytes),
                    committedHeight,
                    hopMillis,
                    workMillis,
                    loopDelayMicros,
                    pacingRate,
                    isSaturated);
        }
    }

    FalseHeartbeats(Liar liar, Kind kind) {
        this.liar = liar;
        this.kind = kind;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        if (!(message instanceof Heartbeat heartbeat) || heartbeat.echo() == null) {
            outlet.send(recipients, message);
            return;
        }
        // The replicas of the other liars would believe the lie, and fall behind.
        outlet.send(recipients.subtract(liar.getHonestMembers()), message);
        for (int recipient : recipients.intersect(liar.getHonestMembers())) {
            Fields fields = new Fields(heartbeat, heartbeat.echo());
            falsifyFields(fields, recipient);
            outlet.send(MemberSet.of(recipient), fields.toHeartbeat());
        }
    }

    private void falsifyFields(Fields fields, int recipient) {
        switch (kind) {
            case RANDOM -> randomizeFields(fields, recipient);
            case SLOW -> {
                fields.claimQueue();
                fields.claimNarrowLink();
                fields.hopMillis = Integer.MAX_VALUE;
                fields.loopDelayMicros = Integer.MAX_VALUE;
                fields.workMillis = Integer.MAX_VALUE;
            }
            case NARROW -> fields.claimNarrowLink();
            case SLOW_TO_LEADER -> {
                fields.claimFastNode();
                BlockHeader header = liar.getNewestHeader();
                if (header != null && header.leader() == recipient) {
                    fields.claimQueue();
                    fields.workMillis = Integer.MAX_VALUE;
                }
            }
            case FAST -> {
                fields.claimFastNode();
                fields.committedHeight = MAX_COUNTER;
                fields.receivedMillis = fields.echo.sentMillis();
                fields.sentMillis += MAX_COUNTER / 2;
            }
            case OVERSTATED_DELIVERY -> fields.receivedBytes = (fields.receivedBytes * 1000) & Integer.MAX_VALUE;
            case UNDERSTATED_DELIVERY -> fields.receivedBytes = 0;
            case NO_ECHO -> fields.echoBootId++;
        }
    }

    /** Each recipient gets the same false fields for some seconds, and from all liars, so that the lies take effect. */
    private void randomizeFields(Fields fields, int recipient) {
        RandomGenerator random = new SplittableRandom(
                liar.host.getWallClockMillis() / 3000 * liar.memberCount + recipient + liar.origin.hashCode());
        fields.bootId += random.nextInt(8) == 0 ? liar.random.nextInt(3) : 0;
        fields.sentMillis =
                random.nextInt(4) == 0 ? drawValue(random, fields.sentMillis, MAX_COUNTER) : fields.sentMillis;
        fields.echoBootId += random.nextInt(8) == 0 ? 1 : 0;
        fields.receivedMillis = drawValue(random, fields.receivedMillis, MAX_COUNTER);
        fields.receivedBytes = (int) drawValue(random, fields.receivedBytes, Integer.MAX_VALUE);
        fields.committedHeight = drawValue(random, fields.committedHeight, MAX_COUNTER);
        fields.hopMillis = (int) drawValue(random, fields.hopMillis, Integer.MAX_VALUE);
        fields.workMillis = (int) drawValue(random, fields.workMillis, Integer.MAX_VALUE);
        fields.pacingRate = (int) drawValue(random, fields.pacingRate, Integer.MAX_VALUE);
        fields.loopDelayMicros = (int) drawValue(random, fields.loopDelayMicros, Integer.MAX_VALUE);
        fields.isSaturated = random.nextBoolean();
    }

    private long drawValue(RandomGenerator random, long realValue, long maxValue) {
        return switch (random.nextInt(6)) {
            case 0 -> 0;
            case 1 -> maxValue;
            case 2 -> maxValue >> liar.random.nextInt(Long.SIZE - Long.numberOfLeadingZeros(maxValue));
            default -> realValue;
        };
    }
}
