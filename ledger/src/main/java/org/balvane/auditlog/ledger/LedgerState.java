package org.balvane.auditlog.ledger;

import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.jspecify.annotations.Nullable;

/** The state of one shard after one block, with that block's header. Immutable and thread-safe. */
public final class LedgerState {
    /** How long a node waits between seeing a scoring window open and reporting on it. */
    public static final long WINDOW_MILLIS = 2000;

    private final BlockHeader header;
    private final BlockId id;
    private final MerkleFrontier frontier;
    private final StateContents contents;

    private LedgerState(BlockHeader header, MerkleFrontier frontier, StateContents contents) {
        this.header = header;
        this.id = header.computeId();
        this.frontier = frontier;
        this.contents = contents;
    }

    /** Returns the state at height 0. Successors in {@code genesis} are ignored: only the log activates them. */
    public static LedgerState createGenesis(ConfigurationChain genesis, int shard) {
        FormatException.checkRange("shard", shard, 0, genesis.getNewest().shardCount() - 1);
        Origin origin = genesis.getOrigin(shard);
        StateContents contents = StateContents.createGenesis(origin, removeSuccessors(genesis));
        BlockHeader header = new BlockHeader(
                origin,
                new Leadership(0, 0, 0, 0, 0),
                0,
                Hash.ZERO,
                new PayloadDescriptor(
                        Payload.EMPTY.computeHash(), Payload.EMPTY.encode().length(), 0, Hash.ZERO),
                contents.summarize(MerkleFrontier.EMPTY, contents.computeGate(MemberSet.EMPTY)),
                Handover.NONE);
        return new LedgerState(header, MerkleFrontier.EMPTY, contents);
    }

    /** Verifies every part of an untrusted {@code snapshot} against {@code genesis}, and returns its state. */
    public static LedgerState restore(ConfigurationChain genesis, int shard, Snapshot snapshot)
            throws VerificationException {
        ConfigurationChain configurations = removeSuccessors(genesis).extendAll(snapshot.configurations());
        if (configurations.getEpoch() != snapshot.configurations().count()) {
            throw new VerificationException("the snapshot repeats a configuration");
        }
        Origin origin = genesis.getOrigin(shard);
        BlockHeader header = snapshot.header();
        snapshot.certified().verify(configurations.findCommittee(origin, header.epoch()));
        return decodeState(configurations, header, snapshot.frontier(), snapshot.state());
    }

    /** Returns the state after {@code header}, which the caller has verified. {@code chain} may have later epochs. */
    public static LedgerState resume(ConfigurationChain chain, BlockHeader header, MerkleFrontier frontier, Bytes state)
            throws VerificationException {
        int epoch = header.epoch() + (header.handover() == Handover.CONFIGURATION ? 1 : 0);
        if (epoch > chain.getEpoch()) {
            throw new VerificationException(
                    "the state at height " + header.height() + " is of the unknown epoch " + epoch);
        }
        return decodeState(removeSuccessors(chain).extendAll(chain.exportSuccessors(epoch)), header, frontier, state);
    }

    private static LedgerState decodeState(
            ConfigurationChain configurations, BlockHeader header, MerkleFrontier frontier, Bytes state)
            throws VerificationException {
        if (frontier.size() != header.treeSize()
                || !frontier.computeRoot().equals(header.summary().treeRoot())) {
            throw new VerificationException(
                    "the snapshot's frontier does not match the tree root at height " + header.height());
        }
        try {
            List<Section> sections = Section.decodeAll(state);
            if (!Section.hashAll(sections).equals(header.summary().stateHash())) {
                throw new VerificationException(
                        "the snapshot's state does not match the state hash at height " + header.height());
            }
            return new LedgerState(
                    header, frontier, StateContents.fromSections(header.origin(), configurations, sections));
        } catch (FormatException e) {
            throw new VerificationException("the snapshot's state is malformed: " + e.getMessage(), e);
        }
    }

    /** Returns this state as a snapshot; {@code checkpointSignatures} must certify {@link #getHeader}. */
    public Snapshot toSnapshot(MemberSignatures checkpointSignatures) {
        return new Snapshot(
                new CertifiedHeader(header, checkpointSignatures),
                frontier,
                getConfigurations().exportSuccessors(getConfigurations().getEpoch()),
                encodeContents());
    }

    public BlockHeader getHeader() {
        return header;
    }

    public BlockId getId() {
        return id;
    }

    public MerkleFrontier getFrontier() {
        return frontier;
    }

    /** Returns the configurations activated so far, including by this block. */
    public ConfigurationChain getConfigurations() {
        return contents.configurations();
    }

    /** Returns the logged successor that waits for its voters, or null. */
    public @Nullable SignedConfiguration getPendingConfiguration() {
        PendingChange pending = contents.pending();
        return pending == null ? null : pending.successor();
    }

    /** Returns the voters of the pending configuration that do not vote yet. */
    public MemberSet getLearners() {
        PendingChange pending = contents.pending();
        return pending == null
                ? MemberSet.EMPTY
                : pending.getLearners(getConfigurations().getNewest());
    }

    /** Returns why the pending configuration would leave the coded history without its margin, or null. The ledger allows that after 7 days. */
    public @Nullable String findMarginViolation() {
        PendingChange pending = contents.pending();
        return pending == null ? null : getRanges().findChangeViolation(getConfigurations(), pending.getNext(), true);
    }

    /** Returns the record that takes the shard one step toward {@code successor}. */
    public ControlRecord createSuccessorRecord(SignedConfiguration successor) {
        return contents.pending() == null && contents.changesVoters(successor.configuration())
                ? new PendingConfiguration(successor)
                : successor;
    }

    /** Returns the newest ledger version activated so far, including by this block. */
    public int getVersion() {
        return contents.version();
    }

    public CertifiedRanges getRanges() {
        return contents.ranges();
    }

    /** Returns the {@code state} of {@link #toSnapshot}. */
    public Bytes encodeContents() {
        return Section.encodeAll(contents.toSections());
    }

    /** Returns whether {@link #getVersion} has {@code rule}. A node sends and stores what a rule introduces only once its checkpointed state has it. */
    public boolean isActive(LedgerRule rule) {
        return rule.isActiveIn(getVersion());
    }

    /** Returns whether this block or an ancestor activated the successor of this block's epoch. */
    public boolean isEpochClosed() {
        return header.epoch() < getConfigurations().getEpoch();
    }

    /** Returns the end of the producer's sequence; {@link ProducerState#INITIAL} if it has no entry. */
    public ProducerState getProducerState(ProducerId producer) {
        return contents.clients().getProducerState(producer);
    }

    /** Returns the producers of {@code member} that have entries, in ascending order. */
    public Stream<ProducerId> streamProducers(int member) {
        return contents.clients().streamProducers(member);
    }

    /** Returns the end of the producer's sequence, with {@code nonce} if the ledger version allows one. */
    public ProducerState getSessionStart(ProducerId producer, long nonce) {
        ProducerState end = getProducerState(producer);
        return isActive(LedgerRule.SESSION_NONCES) ? end.withSessionNonce(nonce) : end;
    }

    /** Returns the part of {@code bundle} that continues its producer's sequence, or null for a duplicate, a gap or a conflict. */
    public @Nullable Bundle findContinuation(Bundle bundle) {
        ProducerState end = getProducerState(bundle.getProducer());
        return ClientRegistry.isValidStart(bundle.getStart(), end, getVersion())
                ? bundle
                : bundle.findContinuation(end);
    }

    /** Returns the client's key, or null if it is unregistered, revoked, or certified by a retired admin key. */
    public @Nullable PublicKey findClientKey(ClientId client) {
        return contents.clients().findKey(client);
    }

    /** Returns whether {@code producer} may append under {@code certificate}, whose signature is not verified. */
    public boolean canAppend(ProducerId producer, ClientCertificate certificate) {
        return findAppendViolation(producer, certificate) == null;
    }

    /** Returns whether {@code producer} may append under the key that the log has registered for its client. */
    public boolean canAppendWithRegisteredKey(ProducerId producer) {
        return findClientKey(producer.getClientId()) != null
                && contents.clients().findCapacityViolation(producer, contents.version()) == null;
    }

    /** Returns why {@link #canAppend} is false, or null. */
    public @Nullable String findAppendViolation(ProducerId producer, ClientCertificate certificate) {
        return contents.clients().findViolation(producer, certificate, contents.version());
    }

    /** Returns whether {@code producer}'s client is revoked, or has appended under an admin key or member that is now retired. */
    public boolean hasCredentialEnded(ProducerId producer) {
        ClientId client = producer.getClientId();
        return isRevokedByMember(client)
                || contents.clients().revokedClients().contains(client)
                || (findClientKey(client) == null && getProducerState(producer).nextSequence() > 0);
    }

    /** Returns whether the log holds a revocation of {@code client} that its member signed. */
    public boolean isRevokedByMember(ClientId client) {
        return contents.clients().isRevokedByMember(client);
    }

    /** Returns whether the log holds {@code revocation}, or a later one that includes it. */
    public boolean isInEffect(Revocation revocation) {
        return switch (revocation) {
            case ClientRevocation ofClient -> isRevokedByMember(ofClient.client());
            case CertificateRevocation ofCertificates ->
                getCertificateCutoffs().getCutoffSeconds(ofCertificates.holder()) >= ofCertificates.cutoffSeconds();
        };
    }

    public CertificateCutoffs getCertificateCutoffs() {
        return contents.cutoffs();
    }

    /** Returns the members that have reported on a window after the first, and so have stored a vote state. Empty before ledger version 4. */
    public MemberSet getReportedMembers() {
        return contents.reported();
    }

    /** Returns the number of clients that {@code member} has revoked in this shard. It never decreases. */
    public int getRevocationCount(int member) {
        return contents.clients().members().get(member).revocations().getRowCount();
    }

    /** Returns whether the next block of the newest epoch could hold {@code record}, signatures aside. False for an election. */
    public boolean isAdmissible(ControlRecord record) {
        return findViolation(record) == null;
    }

    /** Returns why {@link #isAdmissible} is false, or null. */
    public @Nullable String findViolation(ControlRecord record) {
        return contents.findViolation(record);
    }

    /** Verifies the signatures of {@code record} with the activated configurations. */
    public boolean isAuthentic(ControlRecord record) {
        try {
            contents.verifySignatures(record);
            return true;
        } catch (VerificationException _) {
            return false;
        }
    }

    /** Returns whether this state's term is old enough to end with the handover flag ROLLBACK. */
    public boolean canRenewTerm() {
        return contents.reputation().canRenewTerm();
    }

    /** Returns whether {@code member} has used up its {@link ComplaintBudget}. */
    public boolean isComplaintBudgetSpent(int member) {
        return !contents.reputation().hasComplaintBudget(member);
    }

    /** Returns whether a complaint by {@code member} in the next block would end this state's term. */
    public boolean acceptsComplaint(int member) {
        return isActive(LedgerRule.COMPLAINTS) && contents.reputation().acceptsComplaint(member);
    }

    /** Returns the first candidate after a child block with the flag REMOTE, or -1 if that flag would be invalid. */
    public int findCentralSuccessor() {
        return header.handover() == Handover.NONE
                ? contents.findCentralSuccessor(
                        header.leader(), header.summary().eligible())
                : -1;
    }

    public Standing getStanding(int member) {
        Configuration current = getConfigurations().getNewest();
        if (!current.isVoter(member)) {
            return new Standing(
                    0,
                    false,
                    false,
                    0,
                    getLearners().contains(member) || member >= current.getSlotCount()
                            ? "joining" + describeDelay()
                            : "retired");
        }
        LedgerSummary summary = header.summary();
        // The members that a REMOTE handover omits from the header still pass the gate.
        Gate gate = header.handover() == Handover.REMOTE
                ? contents.computeGate(MemberSet.EMPTY)
                : new Gate(summary.eligible(), summary.banned());
        Standing standing = gate.getStanding(
                member, contents.reputation().members().get(member), summary.window(), member == header.leader());
        SignedConfiguration pending = getPendingConfiguration();
        return pending == null || pending.configuration().isVoter(member)
                ? standing
                : new Standing(
                        standing.score(),
                        standing.eligible(),
                        standing.banned(),
                        standing.strikes(),
                        standing.reason() + "; leaving" + describeDelay());
    }

    /**
     * Returns the state after the child {@code block}. The caller verifies the leader's signature and {@link
     * Block#isPayloadIntact}.
     */
    public LedgerState apply(Block block, Validation validation) throws InvalidBlockException {
        try {
            return applyChild(block.header(), block.payload(), validation);
        } catch (VerificationException e) {
            throw new InvalidBlockException(block.header(), e);
        }
    }

    private String describeDelay() {
        SignedConfiguration pending = getPendingConfiguration();
        String delay = pending == null ? null : findViolation(pending);
        delay = delay == null ? findMarginViolation() : delay;
        return delay == null ? "" : ", but " + delay;
    }

    StateContents getContents() {
        return contents;
    }

    private LedgerState applyChild(BlockHeader child, Payload payload, Validation validation)
            throws VerificationException {
        if (!child.origin().equals(header.origin())
                || child.height() != header.height() + 1
                || !child.parentHash().equals(id.hash())) {
            throw new VerificationException("it is not a child of " + id + " in " + header.origin());
        }
        Transition transition = new Transition(this, child.leadership(), validation);
        for (ControlRecord record : payload.records()) {
            transition.addRecord(record);
        }
        for (Bundle bundle : payload.bundles()) {
            transition.addBundle(bundle);
        }
        Transition.Result result = transition.computeResult(child.handover());
        if (!child.summary().equals(result.summary())) {
            throw new VerificationException("the summary is " + child.summary() + "; expected " + result.summary());
        }
        if (child.handover() != result.handover()) {
            throw new VerificationException(
                    "the handover flag is " + child.handover() + "; expected " + result.handover());
        }
        return new LedgerState(child, result.frontier(), result.contents());
    }

    private static ConfigurationChain removeSuccessors(ConfigurationChain chain) {
        return chain.getEpoch() == 0
                ? chain
                : ConfigurationChain.fromGenesis(chain.getConfiguration(0), chain.getVerifier());
    }
}
