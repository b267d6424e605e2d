package org.balvane.auditlog.testkit.simulator.resources;

import java.util.function.Consumer;
import org.balvane.auditlog.testkit.simulator.EventLoop;

/** The path of packets from one process to another: an uplink, a delay with random loss, and a downlink. */
final class Route {
    final ResourceModel model;
    final MeshModel sender;
    final MeshModel recipient;

    private final EventLoop loop;
    private final LinkQueue uplink;
    private final LinkQueue downlink;
    private final int delayMillis;

    Route(ResourceModel model, MeshModel sender, MeshModel recipient) {
        this.model = model;
        this.sender = sender;
        this.recipient = recipient;
        loop = model.loop;
        uplink = model.getUplinks().get(sender.host.getMember());
        downlink = model.getDownlinks().get(recipient.host.getMember());
        delayMillis = model.profile.getDelayMillis(sender.host.getMember(), recipient.host.getMember());
    }

    boolean areProcessesRunning() {
        return sender.host.isRunning() && recipient.host.isRunning();
    }

    /** Passes the packets that arrive, which may be none, to {@code onArrival} when the last one is due. */
    void transmit(PacketTrain train, Consumer<PacketTrain> onArrival) {
        long sentMillis = loop.getTimeMillis();
        int pathMillis = delayMillis
                + sender.host.getExtraDelayMillis()
                + model.linkDelayMillis[sender.host.getMember()]
                + model.linkDelayMillis[recipient.host.getMember()];
        long firstArrivalMillis = sentMillis + pathMillis + Math.round(uplink.getBacklogMillis(sentMillis));
        PacketTrain surviving = dropRandomPackets(uplink.enqueue(sentMillis, train));
        long lastArrivalMillis = sentMillis + pathMillis + Math.round(uplink.getBacklogMillis(sentMillis));
        loop.schedule(firstArrivalMillis - sentMillis, () -> {
            PacketTrain arrived = downlink.enqueue(
                    firstArrivalMillis, sender.host.canReach(recipient.host) ? surviving : train.withPacketCount(0));
            long remainingMillis = Math.max(
                    lastArrivalMillis - firstArrivalMillis, Math.round(downlink.getBacklogMillis(firstArrivalMillis)));
            loop.schedule(remainingMillis, () -> onArrival.accept(arrived));
        });
    }

    /** Hands {@code message} to the recipient's replica. Runs on the recipient's event loop. */
    void deliver(EncodedMessage message) {
        recipient.processor.chargeEventLoop(ProcessorCosts.MESSAGE_MILLIS);
        recipient.host.deliver(sender.host.getMember(), message.message());
    }

    private PacketTrain dropRandomPackets(PacketTrain train) {
        double lossRate = model.profile.lossRate()
                + (1 - model.profile.lossRate()) * model.extraLossRates[sender.host.getMember()];
        int survivorCount = 0;
        for (int i = 0; i < train.packetCount(); i++) {
            survivorCount += model.random.nextDouble() < lossRate ? 0 : 1;
        }
        return train.withPacketCount(survivorCount);
    }
}
