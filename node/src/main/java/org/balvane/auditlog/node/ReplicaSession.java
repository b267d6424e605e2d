package org.balvane.auditlog.node;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.balvane.auditlog.consensus.AppendStage;
import org.balvane.auditlog.consensus.ReplicaConfig;
import org.balvane.auditlog.consensus.ReplicaListener;
import org.balvane.auditlog.consensus.StoredState;
import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.consensus.Warning;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.custody.CustodyService;
import org.balvane.auditlog.custody.RangeStore;
import org.balvane.auditlog.custody.index.LookupIndex;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.format.curve.PrecomputingVerifier;
import org.balvane.auditlog.ledger.CertifiedRanges;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.node.history.DiskReplicaStore;
import org.balvane.auditlog.node.history.HistoryNetwork;
import org.balvane.auditlog.node.history.HistoryService;
import org.balvane.auditlog.node.history.MeshCustodyHost;
import org.balvane.auditlog.node.intake.MessageFilter;
import org.balvane.auditlog.node.monitoring.MeasuredStore;
import org.balvane.auditlog.node.monitoring.NodeMetrics;
import org.balvane.auditlog.node.service.ClientService;
import org.balvane.auditlog.node.service.ReplicaAdapter;
import org.balvane.auditlog.node.service.ReplicaHealth;
import org.balvane.auditlog.node.service.ServiceHost;
import org.balvane.auditlog.node.service.UpgradeConsentFile;
import org.balvane.auditlog.storage.CopyMarker;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.LostBranchFiles;
import org.balvane.auditlog.storage.StoreListener;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.api.CustodyStatus;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.mesh.SendConditions;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica with its boot id, its open store and its client service. A failure ends the session, not the process. */
final class ReplicaSession implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSession.class);
    private static final int HISTORY_CHANNEL = 1;
    private static final int CUSTODY_CHANNEL = 2;

    private final NodeContext context;
    private final Dispatcher dispatcher;
    private final EventLoopHost host;
    private final LogStore store;
    private final CopyMarkerRenewer markerRenewer;
    private final Replica replica;
    private final ReplicaHealth health;
    private final ClientService service;
    private final HistoryService history;
    private final CustodyService custody;
    private final LookupIndex lookupIndex;
    private final UpgradeConsentFile consentFile;
    private final RestartOrder restartOrder;
    private final RevocationRestorer revocations;
    private int leader = -1;
    private @Nullable RevokedCertificates revokedCertificates;

    /** Runs on the event loop. */
    private ReplicaSession(
            NodeContext context,
            Dispatcher dispatcher,
            EventLoopHost host,
            LogStore store,
            RangeStore ranges,
            LookupIndex lookupIndex,
            CopyMarkerRenewer markerRenewer,
            RestartOrder restartOrder) {
        this.restartOrder = restartOrder;
        this.lookupIndex = lookupIndex;
        this.context = context;
        this.dispatcher = dispatcher;
        this.host = host;
        this.store = store;
        this.markerRenewer = markerRenewer;
        NodeSettings settings = context.files().getSettings();
        consentFile = new UpgradeConsentFile(context.files().getDataDirectory());
        ReplicaConfig config = new ReplicaConfig(
                ConfigurationChain.fromGenesis(
                        context.endpoint().getConfigurations().getConfiguration(0), PrecomputingVerifier.create()),
                settings.shard(),
                settings.member(),
                context.files().getSigningKeys().getSigners(),
                new SecureRandom().nextLong(),
                settings.tuning(),
                consentFile::getConsent);
        DiskReplicaStore disk =
                new DiskReplicaStore(store, host, context.threads().getBlockingExecutor());
        StoredState stored = disk.takeStoredState();
        replica = new Replica(
                config,
                context.decorator().decorateHost(config, host),
                new MeasuredStore(disk, context.metrics()),
                new Listener(stored.intact()),
                stored);
        replica.addConfigurations(context.endpoint().getConfigurations());
        restartOrder.applyTo(replica);
        revocations = new RevocationRestorer(context.files().getRevocations(), settings.shard());
        health = new ReplicaHealth(replica, settings.member(), context.files()::hasSigningKey, host::getTimeMillis);
        service = new ClientService(
                new ReplicaAdapter(
                        replica,
                        stored.intact(),
                        health,
                        this::getHistoryStatus,
                        this::getCustodyStatus,
                        host::runGuarded),
                store.getHistory(),
                lookupIndex,
                new ServiceHost(
                        settings.member(),
                        context.threads().getEventLoop(),
                        context.threads().getComputeExecutor(),
                        context.threads().getBlockingExecutor(),
                        context.threads().getCodedReadExecutor(),
                        this::getConfigurationsForClients,
                        consentFile,
                        context.files().getDataDirectory(),
                        context.metrics()::recordRefusal));
        custody = new CustodyService(
                store,
                ranges,
                lookupIndex,
                new MeshCustodyHost(
                        HistoryNetwork.create(
                                dispatcher.getMesh(),
                                CUSTODY_CHANNEL,
                                context.threads().getEventLoop()),
                        context.endpoint()::getConfigurations,
                        record -> context.threads()
                                .getEventLoop()
                                .execute(() -> host.runGuarded(() -> replica.submitRecord(record))),
                        context.files().getSigningKeys().getSigners()),
                settings.keepFullCopies(),
                settings.scrubBytesPerSecond(),
                replica.getCheckpointedState());
        history = new HistoryService(
                store,
                settings.shard(),
                context.endpoint()::getConfigurations,
                HistoryNetwork.create(
                        dispatcher.getMesh(), HISTORY_CHANNEL, context.threads().getEventLoop()),
                context.files().getStores(),
                settings.scrubBytesPerSecond());
    }

    /** Opens the store, starts a replica and hands it to {@code dispatcher}. Any thread may call {@code onFailure}. */
    static ReplicaSession start(NodeContext context, Dispatcher dispatcher, Consumer<Throwable> onFailure)
            throws IOException {
        EventLoopHost host = new EventLoopHost(
                context.threads(),
                dispatcher.getMesh(),
                new MessageFilter(context.endpoint()::getPeerConfiguration, dispatcher::getLeader),
                context.files().getSettings().timerScale(),
                onFailure);
        CopyMarker marker = new CopyMarker(context.files().getDataDirectory());
        marker.checkOriginal();
        NodeSettings settings = context.files().getSettings();
        LostBranch.finishMove(
                context.files().getDataDirectory(), context.endpoint().getConfigurations(), settings.shard());
        RangeStore ranges = new RangeStore(
                new Disk(),
                context.files().getDataDirectory(),
                context.files()
                        .getStores()
                        .createFragmentStore(
                                context.endpoint().getConfigurations().getOrigin(settings.shard()), settings.member()),
                settings.member(),
                description -> reportDamage(context, description));
        LogStore store = openStore(context, host);
        LookupIndex lookupIndex;
        CopyMarkerRenewer markerRenewer;
        RestartOrder restartOrder;
        try {
            // Opening the store deletes the order of an outdated directory.
            restartOrder = new RestartOrder(context);
            lookupIndex = new LookupIndex(
                    context.files().getDataDirectory(),
                    store.getHistory(),
                    store.getMaintenance()::getExpiredSize,
                    System::nanoTime);
            markerRenewer = new CopyMarkerRenewer(marker, store);
        } catch (IOException | FormatException e) {
            store.close();
            throw e;
        }
        try {
            return CompletableFuture.supplyAsync(
                            () -> {
                                ReplicaSession session = new ReplicaSession(
                                        context,
                                        dispatcher,
                                        host,
                                        store,
                                        ranges,
                                        lookupIndex,
                                        markerRenewer,
                                        restartOrder);

                                dispatcher.setSession(session);
                                host.runGuarded(() -> {
                                    session.trustChangingMembers(session.replica.getCheckpointedState());
                                    session.replica.start();
                                    session.enforceRevocations(session.replica.getCheckpointedState());
                                    dispatcher.getMesh().getConnectedPeers().forEach(session::onPeerConnected);
                                });
                                return session;
                            },
                            context.threads().getEventLoop())
                    .join();
        } catch (CompletionException e) {
            lookupIndex.close();
            markerRenewer.close();
            store.close();
            LOG.error("Cannot create the replica", e.getCause());
            throw new IOException(
                    "cannot restore the replica from " + context.files().getDataDirectory() + ": " + e.getCause(), e);
        }
    }

    boolean isActive() {
        return host.isActive();
    }

    Replica getReplica() {
        return replica;
    }

    ReplicaHealth getHealth() {
        return health;
    }

    UpgradeConsent getUpgradeConsent() {
        return consentFile.getConsent();
    }

    long countMissingBlocks() {
        return history.countMissingBlocks();
    }

    CustodyService getCustody() {
        return custody;
    }

    /** A client takes an epoch from a node for active, so one that removes members is withheld until it is. */
    private ConfigurationChain getConfigurationsForClients() {
        ConfigurationChain known = context.endpoint().getConfigurations();
        ConfigurationChain active = replica.getCheckpointedState().getConfigurations();
        boolean isRemovalPending = known.getEpoch() == active.getEpoch() + 1
                && !active.getNewest()
                        .getVoters()
                        .subtract(known.getNewest().getVoters())
                        .isEmpty();
        return isRemovalPending ? active : known;
    }

    private CustodyStatus getCustodyStatus() {
        CertifiedRanges ranges = replica.getCheckpointedState().getRanges();
        return new CustodyStatus(
                ranges.coded().endIndex(),
                ranges.expired().endIndex(),
                custody.countMissingFragments(),
                custody.getFailedMembers(),
                custody.listUnrepairedRanges());
    }

    private Response.HistoryStatus getHistoryStatus() {
        return history.getStatus();
    }

    void runGuarded(Runnable task) {
        host.runGuarded(task);
    }

    /** @throws FormatException if {@code channel} or {@code tag} is unknown, or {@code length} is over the type's limit */
    boolean admitMessage(int sender, int channel, int tag, int length) {
        return switch (FormatException.checkRange("channel", channel, EventLoopHost.CHANNEL, CUSTODY_CHANNEL)) {
            case HISTORY_CHANNEL -> history.admitMessage(sender, tag, length);
            case CUSTODY_CHANNEL -> custody.admitMessage(sender, tag, length);
            default -> host.getFilter().admitMessage(sender, tag, length);
        };
    }

    /** @throws FormatException if the message is malformed; the mesh counts it */
    void deliverMessage(int sender, int channel, Bytes encoded) {
        if (channel == HISTORY_CHANNEL) {
            history.onMessage(sender, encoded);
        } else if (channel == CUSTODY_CHANNEL) {
            custody.onMessage(sender, encoded);
        } else if (MessageFilter.isDecodedInBackground(Message.CODEC.checkType(encoded))) {
            dispatcher
                    .getDecoder()
                    .decode(
                            new Identity.Node(
                                    sender, dispatcher.getMesh().getSelf().shard()),
                            encoded,
                            Message.CODEC,
                            message -> deliverToReplica(sender, message));
        } else {
            deliverToReplica(sender, Message.CODEC.decode(encoded));
        }
    }

    private void deliverToReplica(int sender, Message message) {
        host.runGuarded(() -> {
            if (context.decorator().shouldDeliver(sender, message)) {
                replica.onMessage(sender, message);
            }
        });
    }

    void onPeerConnected(int member) {
        replica.onPeerConnected(member);
    }

    /** Acts on the configurations and revocations that have arrived outside the log. */
    void runRound() {
        replica.addConfigurations(context.endpoint().getConfigurations());
        enforceRevocations(replica.getCheckpointedState());
        revocations.offerMissing(replica);
    }

    ConnectionHandler acceptClient(Connection connection) throws IOException {
        return service.accept(connection);
    }

    /** Blocks, so it must not run on the event loop. */
    @Override
    public void close() {
        host.deactivate();
        // Waiting for the loop also waits for a call into the replica that began before the deactivation.
        context.threads().getEventLoop().submit(service::close).awaitUninterruptibly();
        history.close();
        markerRenewer.close();
        lookupIndex.close();
        custody.close();
        try {
            store.close();
        } catch (IOException e) {
            LOG.warn("Cannot close the store: {}", e.toString());
        }
    }

    /** A retired node still serves the members that lack the last checkpoint of its epoch, so it keeps its identity. */
    private void trustChangingMembers(LedgerState state) {
        ConfigurationChain chain = state.getConfigurations();
        SignedConfiguration pending = state.getPendingConfiguration();
        List<Configuration> adjacent = List.of();
        if (pending != null) {
            adjacent = List.of(chain.getNewest(), pending.configuration());
            // A node that started on an empty disk trusts only the newest epoch, until it has caught up and finds that
            // pending.
            if (context.endpoint().getPeerConfiguration().epoch() > chain.getEpoch()
                    && replica.getStatus().recovered()) {
                context.endpoint().setEpochs(chain.getEpoch(), chain.getEpoch());
            }
        } else if (chain.getEpoch() > 0
                && !chain.getNewest().isVoter(context.files().getSettings().member())) {
            adjacent = List.of(chain.getConfiguration(chain.getEpoch() - 1));
        }
        context.endpoint().setAdjacentConfigurations(adjacent);
    }

    private void enforceRevocations(LedgerState state) {
        RevokedCertificates current = new RevokedCertificates(
                state.getCertificateCutoffs(),
                state.getConfigurations().getNewest(),
                revocations.listMissing(state, context.endpoint().getConfigurations()));
        if (!current.equals(revokedCertificates)) {
            revokedCertificates = current;
            context.endpoint().setRevokedCertificates(current);
        }
    }

    private static LogStore openStore(NodeContext context, EventLoopHost host) throws IOException {
        NodeSettings settings = context.files().getSettings();
        return LogStore.open(
                context.files().getDataDirectory(),
                context.files().getGenerationRecord(),
                context.endpoint().getConfigurations().getOrigin(settings.shard()),
                settings.member(),
                settings.segmentBytes(),
                new StoreListener() {
                    @Override
                    public void onFailure(IOException cause) {
                        host.fail(cause);
                    }

                    @Override
                    public void onDamage(String description) {
                        reportDamage(context, description);
                    }
                });
    }

    private static void reportDamage(NodeContext context, String description) {
        context.metrics().recordDamage();
        LOG.warn("Damaged data: {}", description);
    }

    private final class Listener implements ReplicaListener {
        private final boolean isDiskIntact;

        Listener(boolean isDiskIntact) {
            this.isDiskIntact = isDiskIntact;
        }

        @Override
        public void onSendConditions() {
            dispatcher.getMesh().setVotingPeers(replica.getVotingPeers());
            dispatcher
                    .getMesh()
                    .setConditions(new SendConditions(
                            replica.isLosingVotes(), replica.isLinkSaturated(), replica.getMaxBurstBytes()));
        }

        @Override
        public void onCheckpoint(List<Block> blocks, CertifiedHeader certified, LedgerState state) {
            context.decorator().observeCheckpoint(blocks);
            health.recordCheckpoint();
            revocations.storeRevocations(blocks);
            enforceRevocations(state);
            trustChangingMembers(state);
            restartOrder.onCheckpoint(state);
            service.onCheckpoint(blocks, certified);
            custody.onCheckpoint(state);
            lookupIndex.offerBlocks(blocks);
            dispatcher.getRelay().onCheckpoint(blocks, certified);
            context.metrics().recordCheckpoint(blocks);
            if (certified.header().leader() != leader) {
                leader = certified.header().leader();
                LOG.info(
                        "Member {} leads term {}, at height {}",
                        leader,
                        certified.header().term(),
                        certified.header().height());
            }
        }

        @Override
        public void onEvidence(Evidence evidence) {
            LOG.warn(
                    "Member {} signed conflicting headers in {}",
                    evidence.getAccused(),
                    evidence.first().header().origin());
        }

        @Override
        public void onConfigurations(ConfigurationChain configurations) {
            if (configurations.getEpoch()
                    > context.endpoint().getConfigurations().getEpoch()) {
                LOG.info("Activated the configuration of epoch {}", configurations.getEpoch());
                context.endpoint().updateConfigurations(configurations);
            } else {
                // The epoch of an empty disk says nothing about the shard, and may name members that left long ago.
                ConfigurationChain trusted =
                        isDiskIntact ? configurations : context.endpoint().getConfigurations();
                context.endpoint().setEpochs(configurations.getEpoch(), trusted.getEpoch());
            }
        }

        @Override
        public void onLostBranch(ConfigurationChain configurations) {
            context.endpoint().addConfigurations(configurations);
            boolean isRootLost =
                    !configurations.isRetained(replica.getCheckpointedState().getHeader());
            try {
                if (isRootLost) {
                    // The move must find the recovery point after a crash too.
                    context.files().saveConfigurations(configurations);
                    new LostBranchFiles(context.files().getDataDirectory()).startMove();
                }
                host.fail(new LostBranchException());
            } catch (IOException e) {
                host.fail(e);
            }
        }

        @Override
        public void onUnavailableBranch() {
            LOG.warn(
                    "No peer supplies the blocks of a survivor's checkpoint beyond the recovery point; continuing without them");
            host.fail(new LostBranchException());
        }

        @Override
        public void onTermChange(TermChange change) {
            context.metrics().recordTermChange(change);
            LOG.info(
                    "Entered term {}; term {} (leader {}) ended by {}",
                    change.term(),
                    change.previousTerm(),
                    change.previousLeader(),
                    change.handover() == Handover.NONE ? change.cause() : change.cause() + " " + change.handover());
        }

        @Override
        public void onStage(AppendStage stage, long durationMillis) {
            context.metrics().getLatencies().recordStage(stage, durationMillis);
        }

        @Override
        public void onVoteDelay(int member, long delayMillis) {
            context.metrics().getLatencies().recordVoteDelay(member, delayMillis);
        }

        @Override
        public void onWarning(Warning warning, int member, String detail) {
            context.warnings().report(NodeMetrics.formatLabel(warning), member, detail);
        }
    }
}
