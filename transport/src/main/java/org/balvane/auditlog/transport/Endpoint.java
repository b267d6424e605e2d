package org.balvane.auditlog.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.transport.tls.Credentials;
import org.balvane.auditlog.transport.tls.EpochTrust;
import org.balvane.auditlog.transport.tls.Identity;
import org.balvane.auditlog.transport.tls.TlsContext;
import org.balvane.auditlog.transport.tls.TrustStore;

/**
 * One process's TLS identity and connections, on one event loop. Any thread may call its methods. Callbacks run on the
 * event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Endpoint implements AutoCloseable {
    /** The period of heartbeat checks, rate limits and reconnection. */
    public static final int TICK_MILLIS = 250;

    private static final long NODE_REASSEMBLY_BYTES = 2L * Connection.MAX_MESSAGE_BYTES + (24 << 20);

    private final EventLoop eventLoop;
    private final long bootId;
    private final TlsContext tls;
    private final Counters counters = new Counters();
    private final Set<Connection> connections = new HashSet<>();
    private final List<Runnable> tickListeners = new CopyOnWriteArrayList<>();
    private final List<Runnable> closeListeners = new CopyOnWriteArrayList<>();
    private final ReassemblyBudget nodeBudget = new ReassemblyBudget(NODE_REASSEMBLY_BYTES);
    private final LoopBudget loopBudget;
    private final Connector connector;
    private final Future<?> ticker;
    private final int timerScale;
    private long tickCount;
    private volatile ConfigurationChain configurations;

    private volatile int activeEpoch;
    private volatile boolean isClosed;
    private BiPredicate<Identity, X509Certificate> isRevoked = (_, _) -> false;

    /**
     * Creates an endpoint on a loop of {@link Sockets#createEventLoops}; several endpoints may share a loop.
     *
     * @param bootId a random number drawn at the start of a node's process; 0 for a client
     */
    public Endpoint(EventLoop eventLoop, ConfigurationChain configurations, Credentials credentials, long bootId)
            throws IOException {
        this(eventLoop, configurations, credentials, bootId, 1);
    }

    /** @param timerScale the factor by which a tick lasts longer, except on the connections of clients */
    public Endpoint(
            EventLoop eventLoop,
            ConfigurationChain configurations,
            Credentials credentials,
            long bootId,
            int timerScale)
            throws IOException {
        this.timerScale = timerScale;
        this.eventLoop = eventLoop;
        this.connector = new Connector(eventLoop);
        this.configurations = configurations;
        this.bootId = bootId;
        this.activeEpoch = configurations.getEpoch();
        this.tls = new TlsContext(
                credentials, new EpochTrust(configurations.getNewest(), configurations.getNewest(), List.of()));
        // Unlike execute, schedule lets the loop read its sockets between a task and the task that it submits.
        this.loopBudget = new LoopBudget(
                System::nanoTime,
                () -> ThreadClock.THREADS.getCurrentThreadCpuTime(),
                task -> eventLoop.schedule(task, 0, TimeUnit.NANOSECONDS),
                counters);
        this.ticker =
                eventLoop.scheduleWithFixedDelay(this::advanceTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns an object that only the event loop may use once the endpoint has connections. */
    public LoopBudget getLoopBudget() {
        return loopBudget;
    }

    /** Returns a monotonic time, which the timer scale slows like the ticks. */
    public long getTimeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) / timerScale;
    }

    public Counters getCounters() {
        return counters;
    }

    public ConfigurationChain getConfigurations() {
        return configurations;
    }

    /** Returns the configuration that names this endpoint's peers, which its shard may still use although a later one is known. */
    public Configuration getPeerConfiguration() {
        return getTrustStore().peers();
    }

    /** Returns who this endpoint is, or throws if peers would reject its certificate. */
    public Identity getIdentity() throws CertificateException {
        return getTrustStore().authenticate(tls.getCredentials().certificate());
    }

    /** Returns the {@code host:port} of {@code node} in the configuration that names this endpoint's peers, if that has it. */
    public String getAddress(Identity.Node node) {
        return getAddresses(node).getFirst();
    }

    /** Returns {@link #getAddress}, then any other address of a later epoch. A retired member keeps its last one. */
    public List<String> getAddresses(Identity.Node node) {
        List<String> addresses = getTrustStore()
                .streamConfigurationsOf(node.member())
                .map(configuration -> getAddress(configuration, node))
                .distinct()
                .toList();
        return addresses.isEmpty() ? List.of(getAddress(configurations.getNewest(), node)) : addresses;
    }

    /** Like {@link #getAddresses}, without the address of a member that replaces {@code self}. */
    List<String> getOwnAddresses(Identity.Node self) {
        return new TrustStore(configurations.getNewest())
                        .isCertificateOf(tls.getCredentials().certificate(), self)
                ? getAddresses(self)
                : List.of(getAddress(self));
    }

    private static String getAddress(Configuration configuration, Identity.Node node) {
        return configuration.members().get(node.member()).addresses().get(node.shard());
    }

    /**
     * Makes one attempt to connect to a node as a client. The future completes on the event loop before {@code handler}
     * gets any call, or fails with an {@code IOException} that names the cause; {@code handler} then gets no call.
     */
    public CompletableFuture<Connection> connect(int member, int shard, ConnectionHandler handler) {
        return connect(new Identity.Node(member, shard), Purpose.CLIENT, () -> true, connection -> handler);
    }

    /** Makes one attempt to connect, which is abandoned if {@code isNeeded} is false after the TLS handshake. */
    public CompletableFuture<Connection> connect(
            Identity.Node target, Purpose purpose, BooleanSupplier isNeeded, Acceptor acceptor) {
        return connect(target, getAddress(target), purpose, isNeeded, acceptor);
    }

    /** Makes that attempt at {@code address}, which is one of {@link #getAddresses}. */
    public CompletableFuture<Connection> connect(
            Identity.Node target, String address, Purpose purpose, BooleanSupplier isNeeded, Acceptor acceptor) {
        return new Dial(this, target, address, purpose, isNeeded, acceptor).start();
    }

    /** Accepts connections as node {@code self}. Blocks until the socket is bound, so it must not run on the event loop. */
    public void listen(Identity.Node self, InetSocketAddress address, Acceptor nodeAcceptor, Acceptor clientAcceptor)
            throws IOException {
        Server server = new Server(this, self, nodeAcceptor, clientAcceptor);
        ChannelFuture binding = server.bind(address).awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on TCP " + address + ": " + binding.cause().getMessage(), binding.cause());
        }
        addCloseListener(server::close);
        addTickListener(server::advanceTick);
    }

    /** Runs {@code listener} on the event loop every {@link #TICK_MILLIS} until the endpoint closes. */
    public void addTickListener(Runnable listener) {
        tickListeners.add(listener);
    }

    /** Runs {@code listener} on the event loop when the endpoint closes. */
    public void addCloseListener(Runnable listener) {
        closeListeners.add(listener);
    }

    /** Adopts the authorities, revocations and addresses of a later epoch, and closes the connections that it invalidates. */
    public synchronized void updateConfigurations(ConfigurationChain newConfigurations) {
        if (newConfigurations.getEpoch() > configurations.getEpoch()) {
            configurations = newConfigurations;
            setEpochs(newConfigurations.getEpoch(), newConfigurations.getEpoch());
        }
    }

    /** Also accepts and dials the members of a later epoch, which this node's shard need not have activated. */
    public synchronized void addConfigurations(ConfigurationChain newConfigurations) {
        if (newConfigurations.getEpoch() > configurations.getEpoch()) {
            configurations = newConfigurations;
            setEpochs(activeEpoch, getPeerConfiguration().epoch());
        }
    }

    /**
     * Sets the known epochs by which a node acts, and closes the connections that they invalidate.
     *
     * @param newActiveEpoch the epoch that the node has activated, which it tells its peers
     * @param peerEpoch the epoch by which it authenticates and dials them
     */
    public synchronized void setEpochs(int newActiveEpoch, int peerEpoch) {
        activeEpoch = newActiveEpoch;
        tls.setTrustStore(new EpochTrust(
                configurations.getConfiguration(peerEpoch),
                configurations.getNewest(),
                getTrustStore().adjacent()));
        eventLoop.execute(this::reauthenticateConnections);
    }

    /** Also accepts and dials the nodes of {@code adjacent}, while their members join or leave. */
    public synchronized void setAdjacentConfigurations(List<Configuration> adjacent) {
        EpochTrust trust = getTrustStore();
        if (!adjacent.equals(trust.adjacent())) {
            tls.setTrustStore(new EpochTrust(trust.peers(), trust.newest(), adjacent));
            eventLoop.execute(this::reauthenticateConnections);
        }
    }

    /** Returns the members whose nodes this endpoint accepts. */
    public MemberSet getNodeMembers() {
        return getTrustStore().getNodeMembers();
    }

    /** Refuses the certificates that {@code newIsRevoked} selects, and closes their connections. Only the event loop may call it. */
    public void setRevokedCertificates(BiPredicate<Identity, X509Certificate> newIsRevoked) {
        isRevoked = newIsRevoked;
        eventLoop.execute(this::reauthenticateConnections);
    }

    /** Presents a renewed certificate, which must have the same subject, in later handshakes. Connections stay open. */
    public void updateCredentials(Credentials credentials) throws CertificateException {
        getTrustStore().authenticate(credentials.certificate());
        if (!credentials
                .certificate()
                .getSubjectX500Principal()
                .equals(tls.getCredentials().certificate().getSubjectX500Principal())) {
            throw new CertificateException(
                    "the certificate subject is " + credentials + "; expected " + tls.getCredentials());
        }
        eventLoop.execute(() -> tls.setCredentials(credentials));
    }

    /** Closes the listening socket and all connections; off the event loop, waits for that. The loop keeps running. */
    @Override
    public void close() {
        isClosed = true;
        ticker.cancel(false);
        if (eventLoop.inEventLoop()) {
            closeSockets();
        } else if (!eventLoop.isShuttingDown()) {
            eventLoop.submit(this::closeSockets).awaitUninterruptibly();
        } else {
            eventLoop.terminationFuture().addListener(_ -> tls.release());
        }
    }

    public boolean isClosed() {
        return isClosed;
    }

    Hello createHello(int shard, Purpose purpose) {
        return new Hello(configurations.getOrigin(shard), purpose, bootId, activeEpoch);
    }

    EpochTrust getTrustStore() {
        return tls.getTrustStore();
    }

    void checkNotRevoked(Identity identity, X509Certificate certificate) throws CertificateException {
        if (isRevoked.test(identity, certificate)) {
            throw new CertificateException(
                    "certificate " + certificate.getSubjectX500Principal().getName() + " of "
                            + certificate.getNotBefore().toInstant() + " is revoked");
        }
    }

    Connector getConnector() {
        return connector;
    }

    ReassemblyBudget getNodeBudget() {
        return nodeBudget;
    }

    Connection addConnection(Channel channel, boolean isDialer, Handshake handshake) {
        Sockets.configureChannel(channel);
        Connection connection = new Connection(this, channel, handshake);
        connections.add(connection);
        if (isClosed) {
            connection.close("the endpoint is closed");
        } else {
            connection.startHandshake(tls.createHandler(isDialer, channel.alloc()));
        }
        return connection;
    }

    void removeConnection(Connection connection) {
        connections.remove(connection);
    }

    private void reauthenticateConnections() {
        forEachConnection(connection -> connection.getHandshake().reauthenticate(connection));
    }

    private void closeSockets() {
        closeListeners.forEach(Runnable::run);
        connector.close();
        forEachConnection(connection -> connection.close("the endpoint is closed"));
        tls.release();
    }

    private void advanceTick() {
        if (++tickCount % timerScale == 0) {
            forEachConnection(Connection::advanceTick);
            tickListeners.forEach(Runnable::run);
        } else {
            connections.stream()
                    .filter(Connection::isEstablishedWithClient)
                    .toList()
                    .forEach(Connection::advanceTick);
        }
    }

    private void forEachConnection(Consumer<Connection> action) {
        new ArrayList<>(connections).forEach(action);
    }

    /** Loads the management classes on first use, which a client never reaches. */
    private static final class ThreadClock {
        static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    }
}
