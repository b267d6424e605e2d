package org.balvane.auditlog.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/** Learns new epochs for a client without a connection. It asks every node in turn, so none can hide an epoch. Thread-safe. */
final class ConfigurationPoller {
    private final List<ShardContext> shards;
    private final ConfigurationReloader reloader;
    private final int homeMember;
    private long pollCount;

    ConfigurationPoller(List<ShardContext> shards, ConfigurationReloader reloader, int homeMember) {
        this.shards = shards;
        this.reloader = reloader;
        this.homeMember = homeMember;
    }

    synchronized CompletableFuture<?> pollNextNode() {
        reloader.reloadConfigurations();
        int slotCount = shards.getFirst().getSlotCount();
        int member = (int) ((homeMember + pollCount) % slotCount);
        ShardContext shard = shards.get((int) ((pollCount % slotCount + pollCount / slotCount) % shards.size()));
        pollCount++;
        if (!shard.getVoters().contains(member)) {
            return pollNextNode();
        }
        Request request = new Request.WatchConfigurations(
                shard.getVerified().getConfigurations().getEpoch());
        return shard.callOnce(member, request, Response.Accepted.class).handle((_, _) -> true);
    }
}
