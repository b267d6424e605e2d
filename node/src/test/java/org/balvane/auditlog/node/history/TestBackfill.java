package org.balvane.auditlog.node.history;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.transport.api.Response;

/** Fills one store's gaps from its peers' stores, with the fetcher and the server of a node, and without the repairer's pauses. */
public final class TestBackfill implements HistoryNetwork {
    private final HistoryClient client = new HistoryClient(this, HistoryClient.MIN_TIMEOUT);
    private final Map<Integer, HistoryServer> servers = new HashMap<>();

    private TestBackfill(Map<Integer, LogStore> peers) {
        peers.forEach((member, store) -> servers.put(
                member,
                new HistoryServer(
                        store.getHistory(), () -> new Response.HistoryStatus(List.of(), 0), new HistoryNetwork() {
                            @Override
                            public CompletableFuture<MemberSet> getConnectedPeers() {
                                return CompletableFuture.completedFuture(MemberSet.EMPTY);
                            }

                            @Override
                            public void send(int recipient, Bytes message) {
                                client.onResponse(member, message);
                            }
                        })));
    }

    /** Fetches at most one segment, and returns whether it has. */
    public static boolean shrinkGap(LogStore store, Map<Integer, LogStore> peers, ConfigurationChain chain)
            throws IOException, InterruptedException {
        TestBackfill backfill = new TestBackfill(peers);
        try {
            SegmentFetcher fetcher =
                    new SegmentFetcher(store, 0, () -> chain, backfill.client, new PeerScheduler(() -> 0));
            for (HistoryMaintenance.Gap gap : store.getMaintenance().findGaps().reversed()) {
                if (fetcher.shrinkGap(gap)) {
                    return true;
                }
            }
            return false;
        } catch (HistoryUnavailableException _) {
            // The node's fragment store is unavailable.
            return false;
        } finally {
            backfill.servers.values().forEach(HistoryServer::stop);
        }
    }

    @Override
    public CompletableFuture<MemberSet> getConnectedPeers() {
        return CompletableFuture.completedFuture(MemberSet.select(Limits.MAX_MEMBER_COUNT, servers::containsKey));
    }

    @Override
    public void send(int member, Bytes message) {
        Objects.requireNonNull(servers.get(member))
                .onRequest(0, (HistoryMessage.Request) HistoryMessage.CODEC.decode(message));
    }
}
