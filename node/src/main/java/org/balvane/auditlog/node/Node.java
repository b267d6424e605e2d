package org.balvane.auditlog.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.node.monitoring.MonitoringServer;
import org.balvane.auditlog.node.monitoring.NodeMetrics;
import org.balvane.auditlog.node.monitoring.WarningLog;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.HostAddresses;
import org.balvane.auditlog.transport.mesh.MeshSettings;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server process. The thread that calls {@link #run} does the blocking work of starting and replacing replicas. */
final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(15);

    private final Path settingsFile;
    private final NodeContext context;
    private final Dispatcher dispatcher;
    private final ReplicaSupervisor supervisor;
    private final CountDownLatch stopRequest = new CountDownLatch(1);
    private final CountDownLatch closed = new CountDownLatch(1);

    Node(Path settingsFile, NodeDecorator decorator) throws IOException {
        NodeFiles files = new NodeFiles(settingsFile);
        NodeSettings settings = files.getSettings();
        NodeThreads threads =
                new NodeThreads(files.getSavedConfigurations().getNewest().getVoterCount());
        Endpoint endpoint = new Endpoint(
                threads.getEventLoop(),
                files.getSavedConfigurations(),
                files.getCredentials(),
                new SecureRandom().nextLong(),
                settings.timerScale());
        NodeMetrics metrics = new NodeMetrics(endpoint.getCounters());
        context = new NodeContext(files, threads, endpoint, metrics, new WarningLog(metrics), decorator);
        Identity.Node self = new Identity.Node(settings.member(), settings.shard());
        // Until the store names the shard's epoch, a member that is being replaced counts under its last one.
        endpoint.setEpochs(0, files.findLastEpochOf(self));
        this.settingsFile = settingsFile;
        try {
            if (!endpoint.getIdentity().equals(self)) {
                throw new CertificateException("it belongs to " + endpoint.getIdentity() + "; expected " + self);
            }
            dispatcher = new Dispatcher(
                    context,
                    new MeshSettings(
                            getListenAddress(settings, HostAddresses.selectOwnAddress(endpoint, self)),
                            settings.useDatagrams()));
        } catch (CertificateException e) {
            throw createCertificateError(settingsFile, e);
        }
        supervisor = new ReplicaSupervisor(context, dispatcher);
    }

    /** Serves until {@link #stopAndWait}. */
    void run() throws IOException, InterruptedException {
        NodeSettings settings = context.files().getSettings();
        settings.checkListeners(HostAddresses.selectOwnAddress(
                context.endpoint(), dispatcher.getMesh().getSelf()));
        AppendPathWarmup.start();
        supervisor.start();
        try {
            context.endpoint().getIdentity();
        } catch (CertificateException e) {
            throw createCertificateError(settingsFile, e);
        }
        dispatcher.getMesh().start(dispatcher);
        try (MonitoringServer _ = new MonitoringServer(
                new InetSocketAddress(settings.httpHost(), settings.httpPort()),
                new NodeMonitor(context, dispatcher))) {
            LOG.info(
                    "Member {} serves shard {} at {}, and metrics at http://{}:{}/metrics",
                    settings.member(),
                    settings.shard(),
                    HostAddresses.selectOwnAddress(
                            context.endpoint(), dispatcher.getMesh().getSelf()),
                    settings.httpHost(),
                    settings.httpPort());
            while (!stopRequest.await(MAINTENANCE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
                context.files().synchronize(context.endpoint());
                supervisor.replaceFailedReplica();
                context.threads().getEventLoop().execute(dispatcher::runRound);
            }
            supervisor.handOverLeadership();
        }
    }

    /** Makes {@link #run} return, and waits until the node is closed. */
    void stopAndWait() {
        stopRequest.countDown();
        try {
            if (!closed.await(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                LOG.warn("The node did not stop within {} s", SHUTDOWN_TIMEOUT.toSeconds());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        try {
            context.endpoint().close();
            context.files().synchronize(context.endpoint());
            supervisor.close();
            context.threads().close();
            LOG.info("Stopped");
        } finally {
            closed.countDown();
        }
    }

    private static FormatException createCertificateError(Path settingsFile, CertificateException cause) {
        return new FormatException(
                settingsFile + ": the certificate in tls_file is invalid: " + cause.getMessage(), cause);
    }

    private static @Nullable String getListenAddress(NodeSettings settings, String configuredAddress) {
        return settings.listenHost().isEmpty()
                ? null
                : settings.listenHost() + configuredAddress.substring(configuredAddress.lastIndexOf(':'));
    }
}
