package org.balvane.auditlog.consensus.lanes;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.balvane.auditlog.consensus.congestion.BlockWindow;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.dissemination.BlockReceiver;
import org.balvane.auditlog.consensus.dissemination.ChunkState;
import org.balvane.auditlog.consensus.dissemination.Dissemination;
import org.balvane.auditlog.consensus.dissemination.EarlyBlocks;
import org.balvane.auditlog.consensus.mempool.BundleSource;
import org.balvane.auditlog.consensus.mempool.InclusionTimers;
import org.balvane.auditlog.consensus.message.BundleDigest;
import org.balvane.auditlog.consensus.message.DisseminationMessage;
import org.balvane.auditlog.consensus.message.LaneBatch;
import org.balvane.auditlog.consensus.message.LaneChunk;
import org.balvane.auditlog.consensus.message.LaneComplaint;
import org.balvane.auditlog.consensus.message.LaneDigests;
import org.balvane.auditlog.consensus.message.Manifest;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTable;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.TaggedCodec;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * The lanes data path (docs/lanes.md): every node broadcasts its own bundles, and a proposal names them by digest. This
 * class wires the parts together and routes events to them. Headers still commit to the payload's erasure code, so that
 * the leader-coded path can repair a block that many nodes cannot assemble.
 */
public final class LaneDissemination implements Dissemination {
    /** A block that was proposed by manifest, and its chunks in case they are needed. */
    private final class NamedPayload implements Encoding {
        private final Encoding coded;

        NamedPayload(Encoding coded) {
            this.coded = coded;
        }

        @Override
        public int dataChunkCount() {
            return coded.dataChunkCount();
        }

        @Override
        public Hash chunkRoot() {
            return coded.chunkRoot();
        }

        @Override
        public void send(Block block, @Nullable PendingBlock pending) {
            Bytes records = new Payload(block.payload().records(), List.of()).encode();
            if (pending == null || coded.dataChunkCount() == 0 || records.length() > Manifest.MAX_RECORD_BYTES) {
                coded.send(block, pending);
                return;
            }
            context.send(
                    receiver.getRecipients(),
                    new Manifest(block.signedHeader(), records, pool.createReferences(block.payload())));
            codedRepairs.get(pending).add(() -> coded.send(block, pending));
        }
    }

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final Peers peers;
    private final Timeouts timeouts;
    private final BlockTable<ChunkState> chunkStates;
    private final BlockReceiver receiver;
    private final EarlyBlocks earlyBlocks;
    private final Dissemination leaderCoded;
    private final LaneCredit credit;
    private final LaneStore store;
    private final LaneRates rates;
    private final LaneProbation probation;
    private final Disperser disperser;
    private final ChunkCollector collector;
    private final LanePool pool;
    private final AvailabilityTracker availability;
    private final LaneRepairer repairer;
    private final PayloadAssembler assembler;
    private final LaneMonitor monitor;
    private final LaneSender laneSender;

    /** At the leader: the action that sends a block's chunks, until it has run. */
    private final BlockTable<List<Runnable>> codedRepairs;

    public LaneDissemination(
            Context context,
            BlockTree tree,
            VoteJournal votes,
            Peers peers,
            ProgressTracker progress,
            NetworkEstimator estimator,
            Uplink uplink,
            BlockWindow window,
            Timeouts timeouts,
            InclusionTimers timers,
            BlockTable<ChunkState> chunkStates,
            BlockReceiver receiver,
            Dissemination leaderCoded) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.peers = peers;
        this.timeouts = timeouts;
        this.chunkStates = chunkStates;
        this.receiver = receiver;
        this.leaderCoded = leaderCoded;
        earlyBlocks = new EarlyBlocks(context, votes, receiver);
        codedRepairs = tree.createTable(ArrayList::new);
        credit = new LaneCredit(context, window);
        store = new LaneStore(context, tree, credit);
        rates = new LaneRates(context, progress, uplink);
        probation = new LaneProbation(context, tree);
        disperser = new Disperser(context, progress, estimator, timeouts, votes, rates);
        collector = new ChunkCollector(context);
        pool = new LanePool(context, store, probation);
        availability = new AvailabilityTracker(context, timeouts, store, pool);
        BlockTable<ManifestState> manifests = tree.createTable(ManifestState::new);
        repairer = new LaneRepairer(
                context, tree, peers, progress, estimator, timeouts, store, probation, rates, manifests);
        assembler = new PayloadAssembler(context, tree, receiver, store, manifests, repairer);
        monitor = new LaneMonitor(context, tree, votes, progress, timeouts, timers, store, rates);
        laneSender = new LaneSender(
                context,
                tree,
                votes,
                timeouts,
                store,
                credit,
                rates,
                probation,
                disperser,
                receiver::getRecipients,
                this::onStored);
    }

    public BundleSource getBundleSource() {
        return pool;
    }

    /** Puts a verified bundle into this node's lane. */
    public void submit(ClientCertificate certificate, Bundle bundle) {
        laneSender.submit(certificate, bundle);
    }

    @Override
    public Function<Bytes, Encoding> createEncoder(LedgerState parent, Leadership leadership) {
        return leaderCoded.createEncoder(parent, leadership).andThen(NamedPayload::new);
    }

    @Override
    public long getMaxPayloadBytes() {
        return Limits.MAX_PAYLOAD_BYTES;
    }

    @Override
    public void onMessage(int sender, DisseminationMessage message) {
        switch (message) {
            case LaneBatch batch -> onBatch(sender, batch);
            case LaneChunk chunk -> onChunk(sender, chunk);
            case LaneDigests digests -> onDigests(sender, digests);
            case LaneComplaint complaint -> onComplaint(sender, complaint);
            case Manifest manifest ->
                earlyBlocks.deliver(
                        sender,
                        manifest.header().header(),
                        manifest.getDataLength(),
                        () -> assembler.onManifest(sender, manifest));
            default -> leaderCoded.onMessage(sender, message);
        }
    }

    @Override
    public boolean isReceiving(PendingBlock block) {
        return repairer.isRepairing(block) || leaderCoded.isReceiving(block);
    }

    @Override
    public void advance() {
        earlyBlocks.advance();
        laneSender.advance();
        assembler.advance();
        repairer.advance();
        for (PendingBlock block : tree.getBlocks()) {
            if (repairer.isRepairing(block)) {
                chunkStates.get(block).postponeRepair(context.getTimeMillis());
            }
        }
        leaderCoded.advance();
    }

    public void tick() {
        store.removeExpired(ProgressTracker.SILENCE_MILLIS + timeouts.getRetransmissionMillis());
        collector.removeExpired();
        credit.tick();
        rates.tick();
        laneSender.tick();
        monitor.tick();
        if (votes.getLeader() == context.self) {
            availability.sendQueries();
            laneSender.onRepeatRequest(availability.selectUnavailable(laneSender.takeOverdue()));
        } else if (votes.getLeader() >= 0) {
            sendDigests(votes.getLeader(), LaneDigests.Kind.REMINDER, laneSender.takeOverdue());
        }
    }

    public void onCheckpoint(boolean isNewEpoch) {
        store.onCheckpoint();
        if (isNewEpoch) {
            store.clear();
            availability.clearOffers();
            laneSender.onEpochChange();
        }
        monitor.onCheckpoint();
    }

    private void onBatch(int sender, LaneBatch batch) {
        if (batch.epoch() != context.getEpoch()) {
            return;
        }
        if (batch.kind() != LaneBatch.Kind.REPLY) {
            rates.recordUpload(sender, batch);
            acceptBatch(sender, batch.content());
        } else if ((repairer.acceptReply(sender) || availability.isReplyExpected(sender))
                && peers.tryServe(sender, batch.getDataLength())) {
            parse(sender, batch.content(), bundles -> {
                availability.onReply(bundles);
                assembler.onBundles(bundles);
            });
        }
    }

    private void onChunk(int sender, LaneChunk chunk) {
        int lane = chunk.batch().lane();
        if (sender != lane) {
            rates.recordRelayedChunk(sender, chunk);
        }
        if (lane == context.self) {
            for (StoredBundle stored : store.findAll(disperser.onRelayedChunk(sender, chunk))) {
                stored.broadcastMillis = context.getTimeMillis();
                pool.markWork();
            }
        } else if (collector.admit(sender, chunk)) {
            if (sender == lane && credit.tryRelay(lane, chunk.getDataLength())) {
                laneSender.relay(chunk);
            }
            Bytes content = collector.add(sender, chunk);
            if (content != null && !context.isMuted(lane)) {
                acceptBatch(lane, content);
            }
        }
    }

    private void acceptBatch(int lane, Bytes content) {
        if (credit.canReceive(lane)) {
            rates.recordBatch(lane, content.length());
            parse(lane, content, bundles -> {
                bundles.stream()
                        .takeWhile(_ -> credit.canReceive(lane))
                        .forEach(bundle -> store.add(bundle, MemberSet.of(lane)));
                onStored(bundles);
            });
        }
    }

    /** Parses and hashes a short batch at once. A long one goes to another thread, and takes its sender's credit meanwhile. */
    private void parse(int sender, Bytes content, Consumer<List<LaneBundle>> handler) {
        Committee committee = context.getCommittee();
        Consumer<List<LaneBundle>> callback = bundles -> {
            credit.addWeight(sender, -content.length());
            if (bundles.isEmpty()) {
                context.reject(
                        sender, "a batch of " + content.length() + " bytes is malformed or has a key of another shard");
            } else if (committee.getEpoch() == context.getEpoch()) {
                handler.accept(bundles);
            }
        };
        credit.addWeight(sender, content.length());
        if (content.length() <= TaggedCodec.SHORT_MESSAGE_BYTES) {
            callback.accept(LaneBundle.parseAll(content, committee));
        } else {
            context.compute(() -> LaneBundle.parseAll(content, committee), callback);
        }
    }

    private void onStored(List<LaneBundle> bundles) {
        assembler.onBundles(bundles);
        pool.markWork();
    }

    private void onDigests(int sender, LaneDigests message) {
        if (!peers.tryServe(sender, message.getDataLength())) {
            return;
        }
        List<BundleDigest> digests = message.digests();
        switch (message.kind()) {
            case REQUEST -> repairer.onRequest(sender, digests);
            case QUERY ->
                sendDigests(
                        sender,
                        LaneDigests.Kind.ACKNOWLEDGEMENT,
                        store.findAll(digests).stream()
                                .map(StoredBundle::getDigest)
                                .toList());
            case ACKNOWLEDGEMENT -> availability.onAcknowledgement(sender, digests);
            case OFFER -> availability.onOffer(sender, digests, votes.getLeader() == context.self);
            case REMINDER ->
                sendDigests(sender, LaneDigests.Kind.REPEAT_REQUEST, availability.selectUnavailable(digests));
            case REPEAT_REQUEST -> {
                if (sender == votes.getLeader()) {
                    laneSender.onRepeatRequest(digests);
                }
            }
        }
    }

    private void onComplaint(int sender, LaneComplaint complaint) {
        PendingBlock block = tree.find(new BlockKey(complaint.height(), complaint.hash()));
        if (block != null) {
            probation.recordComplaint(sender, block, complaint.lanes());
            if (probation.needsCodedRepair(block)) {
                codedRepairs.get(block).forEach(Runnable::run);
                codedRepairs.remove(block);
            }
        }
    }

    private void sendDigests(int recipient, LaneDigests.Kind kind, List<BundleDigest> digests) {
        if (!digests.isEmpty()) {
            context.send(recipient, new LaneDigests(kind, digests));
        }
    }
}
