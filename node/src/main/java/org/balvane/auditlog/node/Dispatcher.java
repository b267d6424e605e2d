package org.balvane.auditlog.node;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.function.Consumer;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.node.intake.BackgroundDecoder;
import org.balvane.auditlog.node.relay.CrossShardRelay;
import org.balvane.auditlog.node.relay.SiblingMessage;
import org.balvane.auditlog.transport.Acceptor;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.mesh.Mesh;
import org.balvane.auditlog.transport.mesh.MeshListener;
import org.balvane.auditlog.transport.mesh.MeshSettings;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;

/** Routes network events to the relay and to the running replica, if there is one. Events run on the event loop. */
final class Dispatcher implements MeshListener, Acceptor, CrossShardRelay.Host {
    private static final int RELAY_CHANNEL = 0;

    private final NodeContext context;
    private final Mesh mesh;
    private final CrossShardRelay relay;
    private final BackgroundDecoder decoder;
    private volatile @Nullable ReplicaSession session;
    private volatile Outage outage = Outage.STARTING;

    Dispatcher(NodeContext context, MeshSettings meshSettings) throws CertificateException {
        this.context = context;
        this.mesh = new Mesh(context.endpoint(), meshSettings, this);
        this.relay = new CrossShardRelay(mesh.getSelf().member(), mesh.getSelf().shard(), this);
        this.decoder = new BackgroundDecoder(
                context.threads().getEventLoop(),
                context.threads().getDecodingExecutor(),
                context.endpoint().getLoopBudget()::getAccount,
                context.endpoint().getCounters());
    }

    Mesh getMesh() {
        return mesh;
    }

    BackgroundDecoder getDecoder() {
        return decoder;
    }

    CrossShardRelay getRelay() {
        return relay;
    }

    @Nullable
    ReplicaSession findRunningSession() {
        ReplicaSession current = session;
        return current != null && current.isActive() ? current : null;
    }

    void setSession(ReplicaSession newSession) {
        session = newSession;
    }

    /** Returns why no replica runs; meaningful while {@link #findRunningSession} returns null. */
    Outage getOutage() {
        return outage;
    }

    void setOutage(Outage newOutage) {
        outage = newOutage;
    }

    @Override
    public boolean admitMessage(int member, int channel, int tag, int length) {
        ReplicaSession current = findRunningSession();
        return current != null && current.admitMessage(member, channel, tag, length);
    }

    @Override
    public boolean admitSiblingMessage(int tag, int length) {
        SiblingMessage.CODEC.checkType(tag, length);
        return true;
    }

    @Override
    public void onMessage(int member, int channel, Bytes message) {
        ReplicaSession current = findRunningSession();
        if (current != null) {
            current.deliverMessage(member, channel, message);
        }
    }

    /** Chunks are nearly all of the bytes, and the replica copies them into their block. A decorator may keep any message. */
    @Override
    public void onBorrowedMessage(int member, int channel, Bytes message) {
        boolean isCopiedByReplica = channel == EventLoopHost.CHANNEL
                && context.decorator().equals(NodeDecorator.NONE)
                && Message.CODEC.checkType(message) == Chunk.class;
        onMessage(member, channel, isCopiedByReplica ? message : message.copy());
    }

    @Override
    public void onPeerConnected(int member) {
        runOnSession(current -> current.onPeerConnected(member));
    }

    @Override
    public void onPeerDisconnected(int member) {
        runOnSession(current -> current.getReplica().onPeerDisconnected(member));
    }

    @Override
    public void onDuplicateNode(int member, long liveBootId, long rejectedBootId) {
        context.warnings().report("duplicate_node", member, "a second process runs as this member's node");
    }

    @Override
    public void onSiblingMessage(int shard, int channel, Bytes message) {
        decoder.decode(new Identity.Node(mesh.getSelf().member(), shard), message, SiblingMessage.CODEC, decoded -> {
            context.decorator().observeSiblingMessage(decoded);
            relay.onSiblingMessage(shard, decoded);
        });
    }

    @Override
    public void onSiblingConnected(int shard) {
        relay.onSiblingConnected(shard);
    }

    @Override
    public ConnectionHandler accept(Connection connection) throws IOException {
        ReplicaSession current = findRunningSession();
        if (current == null) {
            throw new IOException(outage.reason());
        }
        return current.acceptClient(connection);
    }

    @Override
    public void sendToSibling(int shard, SiblingMessage message) {
        mesh.sendToSibling(shard, RELAY_CHANNEL, SiblingMessage.CODEC.encode(message));
    }

    @Override
    public void submitRecord(ControlRecord record) {
        runOnSession(current -> current.getReplica().submitRecord(record));
    }

    @Override
    public int getLeader() {
        ReplicaSession current = findRunningSession();
        return current == null ? -1 : current.getReplica().getStatus().leader();
    }

    @Override
    public ConfigurationChain getConfigurations() {
        return context.endpoint().getConfigurations();
    }

    @Override
    public List<Evidence> getEvidence() {
        ReplicaSession current = findRunningSession();
        return current == null ? List.of() : current.getReplica().getStatus().evidence();
    }

    @Override
    public List<Revocation> getRevocations() {
        return context.files().getRevocations().list();
    }

    @Override
    public void restoreRevocation(Revocation revocation) {
        if (RevocationStore.isAuthentic(revocation, getConfigurations())) {
            context.files().getRevocations().add(revocation);
        }
    }

    /** Is called every {@link CrossShardRelay#ROUND_MILLIS}. */
    void runRound() {
        runOnSession(ReplicaSession::runRound);
        relay.runRound();
    }

    private void runOnSession(Consumer<ReplicaSession> action) {
        ReplicaSession current = findRunningSession();
        if (current != null) {
            current.runGuarded(() -> action.accept(current));
        }
    }
}
