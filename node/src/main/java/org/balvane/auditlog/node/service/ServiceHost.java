package org.balvane.auditlog.node.service;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.transport.api.RefusalReason;

/**
 * The node around a {@link ClientService}.
 *
 * @param loop runs the connections and the replica
 * @param computeExecutor runs hashing and signature checks
 * @param blockingExecutor runs disk reads
 * @param codedReadExecutor runs the reads of coded history, which wait for peers
 * @param configurations supplies the chain that clients learn, on the event loop
 * @param onRefusal counts a refused request, on any thread
 */
public record ServiceHost(
        int member,
        EventLoop loop,
        Executor computeExecutor,
        Executor blockingExecutor,
        Executor codedReadExecutor,
        Supplier<ConfigurationChain> configurations,
        UpgradeConsentFile consentFile,
        Path dataDirectory,
        Consumer<RefusalReason> onRefusal) {
    /** How many pages of coded history a node builds at a time. Each mostly waits for peers. */
    public static final int CODED_READ_COUNT = 8;
}
