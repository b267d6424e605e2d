package org.balvane.auditlog.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.transport.RejectedConnectionException;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.Request;

/** Tells nodes that reject a client from nodes that are down. */
final class RejectionQuery {
    private RejectionQuery() {}

    static CompletableFuture<Integer> countRejections(ShardContext shard) {
        CompletableFuture<Integer> result = new CompletableFuture<>();
        MemberSet voters = shard.getVoters();
        List<Boolean> outcomes = new ArrayList<>();
        Runnable finish = () -> result.complete(Collections.frequency(outcomes, true));
        Consumer<Boolean> recordOutcome = isRejected -> {
            outcomes.add(isRejected);
            if (outcomes.size() == voters.size()) {
                finish.run();
            }
        };
        return shard.startQuery(result, () -> {
            shard.schedule(shard.getTimeoutMillis(), finish);
            for (int member : voters) {
                shard.handle(
                        shard.callOnce(member, new Request.GetStatus(), NodeStatus.class),
                        _ -> recordOutcome.accept(false),
                        error -> recordOutcome.accept(error instanceof RejectedConnectionException));
            }
        });
    }
}
