package org.balvane.auditlog.testkit.faults.probe;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.Sockets;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.tls.CertificateAuthority;

/** A client that sends no load, and asks each node for its status on a connection of its own. */
public final class Observer implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
    private static final int CLIENT_NUMBER = 1000;

    private final EventLoopGroup eventLoops = Sockets.createEventLoops("observer", 1);
    private final ClusterDirectory directory;
    private final ConfigurationChain chain;
    private final Endpoint endpoint;
    private final Map<NodeId, NodeClient> statusClients = new ConcurrentHashMap<>();

    public Observer(ClusterDirectory directory, ConfigurationChain chain) throws IOException, CertificateException {
        this.directory = directory;
        this.chain = chain;
        this.endpoint = createEndpoint(0, CLIENT_NUMBER);
    }

    /** Returns the answers of those {@code nodes} that give one. */
    public List<NodeStatus> fetchStatuses(List<NodeId> nodes) {
        List<CompletableFuture<Optional<NodeStatus>>> answers = nodes.stream()
                .map(node -> statusClients
                        .computeIfAbsent(node, this::createClient)
                        .call(new Request.GetStatus(), STATUS_TIMEOUT)
                        .handle((response, _) -> response instanceof NodeStatus status
                                ? Optional.of(status)
                                : Optional.<NodeStatus>empty()))
                .toList();
        return answers.stream().flatMap(answer -> answer.join().stream()).toList();
    }

    /** Returns the status with the highest checkpoint among {@code nodes}, which are of one shard. */
    public NodeStatus fetchNewestStatus(List<NodeId> nodes) throws IOException {
        return fetchStatuses(nodes).stream()
                .filter(status -> status.checkpoint() != null)
                .max(Comparator.comparingLong(status ->
                        Objects.requireNonNull(status.checkpoint()).header().height()))
                .orElseThrow(() -> new IOException("no honest node reports a checkpoint"));
    }

    @Override
    public void close() {
        endpoint.close();
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    ConfigurationChain getChain() {
        return chain;
    }

    NodeClient createClient(NodeId node) {
        return new NodeClient(endpoint, node);
    }

    /** Issues a credential for a client of {@code member}. */
    Endpoint createEndpoint(int member, int clientNumber) throws IOException, CertificateException {
        CertificateAuthority authority =
                CertificateAuthority.read(directory.getMember(member).getAuthorityFile());
        return new Endpoint(eventLoops.next(), chain, authority.issueClient(clientNumber), 0);
    }
}
