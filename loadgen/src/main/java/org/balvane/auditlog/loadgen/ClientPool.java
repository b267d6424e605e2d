package org.balvane.auditlog.loadgen;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.ClientRuntime;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.launcher.ClusterDirectory;

/** One plaintext client for each of some members of a cluster directory. They share threads and verified checkpoints. */
public final class ClientPool implements AppendTarget {
    private final ClientRuntime runtime;
    private final Map<Integer, AuditLogClient> clients = new LinkedHashMap<>();

    public ClientPool(ClusterDirectory directory, MemberSet members, ClientOptions options, int threadCount)
            throws IOException {
        List<ClientConfig> configs = new ArrayList<>();
        for (int member : members) {
            configs.add(ClientConfig.read(directory.getMember(member).getClientFile()));
        }
        runtime = new ClientRuntime(threadCount);
        for (int member : members) {
            clients.put(member, AuditLogClient.open(configs.get(clients.size()), options.withPlaintext(true), runtime));
        }
    }

    public AuditLogClient getClient(int member) {
        return Objects.requireNonNull(clients.get(member));
    }

    /** Connects each member's client to {@code shards}, one member at a time. */
    @Override
    public void prepareAppends(List<Integer> shards) throws IOException, ExecutionException, InterruptedException {
        for (AuditLogClient client : clients.values()) {
            CompletableFuture<Void> prepared = client.prepareAppends(shards);
            prepared.get();
        }
    }

    @Override
    public CompletableFuture<Result> appendEntry(int member, Entry entry) throws IOException, InterruptedException {
        CompletableFuture<Result> result = new CompletableFuture<>();
        // A dependent stage would wrap each refusal in an exception with a stack trace.
        var _ = getClient(member)
                .append(entry, Duration.ZERO)
                .handle((saved, error) -> error != null
                        ? result.completeExceptionally(error)
                        : result.complete(new Result(
                                saved.getCheckpoint(),
                                saved.getIndex(),
                                saved.getProducer(),
                                saved.getSequence(),
                                saved.getLeafHash())));
        return result;
    }

    @Override
    public void close() throws IOException {
        try (runtime) {
            for (AuditLogClient client : clients.values()) {
                client.close();
            }
        }
    }
}
