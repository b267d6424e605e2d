package org.balvane.auditlog.format;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The verified configurations from genesis to some epoch: the root of trust of every verifier. Immutable. */
public final class ConfigurationChain {
    /** Successors that are longer in full are exported as deltas. */
    private static final int MAX_FULL_BYTES = 1 << 20;

    /** Leaves room for the ledger state in a message or record, and fits a JSON string in base64. */
    private static final int MAX_DELTA_BYTES = 12 << 20;

    /** Far more terms than lost disks can have seen, so that no certificate of theirs outranks a new one, and no leader repeats a term. */
    private static final long RESTART_TERM_GAP = 1 << 20;

    private final Configuration genesis;
    private final Hash genesisHash;
    private final List<SignedConfiguration> successors;
    private final List<EncodedEpoch> encodedEpochs;
    private final List<Configuration> recoveries;
    private final Hash newestHash;
    private final SignatureVerifier verifier;

    /** A successor's delta, and the full length of the successors up to it. */
    private record EncodedEpoch(Bytes delta, long totalFullLength) {}

    private ConfigurationChain(
            Configuration genesis,
            Hash genesisHash,
            List<SignedConfiguration> successors,
            List<EncodedEpoch> encodedEpochs,
            SignatureVerifier verifier) {
        this.genesis = genesis;
        this.genesisHash = genesisHash;
        this.successors = successors;
        this.encodedEpochs = encodedEpochs;
        this.recoveries = successors.stream()
                .map(SignedConfiguration::configuration)
                .filter(next -> !next.extension().recoveryPoints().isEmpty())
                .toList();
        this.newestHash = successors.isEmpty()
                ? genesisHash
                : successors.getLast().configuration().computeHash();
        this.verifier = verifier;
    }

    public static ConfigurationChain fromGenesis(Configuration genesis) {
        return fromGenesis(genesis, Ed25519.VERIFIER);
    }

    public static ConfigurationChain fromGenesis(Configuration genesis, SignatureVerifier verifier) {
        FormatException.checkRange("genesis epoch", genesis.epoch(), 0, 0);
        FormatException.checkRange(
                "the voter count of genesis", genesis.getVoterCount(), genesis.getSlotCount(), genesis.getSlotCount());
        return new ConfigurationChain(genesis, genesis.computeHash(), List.of(), List.of(), verifier);
    }

    /** Returns why {@code next} cannot follow the newest epoch, signatures aside, or null. */
    public @Nullable String findSuccessorViolation(Configuration next) {
        Configuration previous = getNewest();
        if (next.epoch() != previous.epoch() + 1 || !next.previousHash().equals(newestHash)) {
            return "the configuration of epoch " + next.epoch() + " does not follow epoch " + previous.epoch();
        }
        if (next.shardCount() != previous.shardCount() || next.getSlotCount() < previous.getSlotCount()) {
            return "the configuration of epoch " + next.epoch() + " changes the shard count or drops a member number";
        }
        // Newcomers may never come, and the others must then be able to run the shard and to retire them.
        int continuingCount = next.getVoters().intersect(previous.getVoters()).size();
        return continuingCount >= next.getQuorum()
                ? null
                : "only " + continuingCount + " of the " + next.getVoterCount() + " members of epoch " + next.epoch()
                        + " vote in epoch " + previous.epoch() + "; expected its quorum of " + next.getQuorum()
                        + ", so add the newcomers in several changes";
    }

    /** Returns this chain with one more epoch. */
    public ConfigurationChain extend(SignedConfiguration successor) throws VerificationException {
        Configuration previous = getNewest();
        Configuration next = successor.configuration();
        String violation = findSuccessorViolation(next);
        if (violation != null) {
            throw new VerificationException(violation);
        }
        successor.signatures().verifyQuorum(previous, Member::adminKey, next.getSignedMessage(), verifier);
        Bytes delta = ConfigurationDelta.encode(previous, successor);
        // The decoded copy shares the memory of everything that did not change.
        SignedConfiguration shared = ConfigurationDelta.decode(new Decoder(delta), previous, newestHash);
        EncodedEpoch encoded = new EncodedEpoch(
                delta, getFullLength(getEpoch()) + successor.encode().length());
        return new ConfigurationChain(
                genesis,
                genesisHash,
                Stream.concat(successors.stream(), Stream.of(shared)).toList(),
                Stream.concat(encodedEpochs.stream(), Stream.of(encoded)).toList(),
                verifier);
    }

    /** Throws {@link FormatException} if the successor {@code next} would make the chain too long for a snapshot. It is no ledger rule. */
    public void checkCapacity(Configuration next) {
        long length = encodedEpochs.stream()
                        .mapToLong(epoch -> epoch.delta().length())
                        .sum()
                + ConfigurationDelta.encode(getNewest(), new SignedConfiguration(next, MemberSignatures.EMPTY))
                        .length();
        FormatException.checkRange(
                "the length in bytes of all configuration changes up to epoch " + next.epoch(),
                length,
                0,
                MAX_DELTA_BYTES);
    }

    /** Returns the epochs from 1 to {@code lastEpoch} for a snapshot, proof or file. */
    public Successors exportSuccessors(int lastEpoch) {
        if (getFullLength(lastEpoch) <= MAX_FULL_BYTES) {
            return new Successors.Full(successors.subList(0, lastEpoch));
        }
        Encoder deltas = new Encoder();
        encodedEpochs.subList(0, lastEpoch).forEach(epoch -> deltas.writeRaw(epoch.delta()));
        return new Successors.Deltas(lastEpoch, deltas.toBytes());
    }

    /** Returns this chain without the epochs after {@code lastEpoch}. */
    public ConfigurationChain getPrefix(int lastEpoch) {
        return new ConfigurationChain(
                genesis, genesisHash, successors.subList(0, lastEpoch), encodedEpochs.subList(0, lastEpoch), verifier);
    }

    /** Like {@link #extendAll(List)}. */
    public ConfigurationChain extendAll(Successors documents) throws VerificationException {
        return switch (documents) {
            case Successors.Full full -> extendAll(full.configurations());
            case Successors.Deltas deltas -> applyDeltas(deltas);
        };
    }

    /** Extends this chain by the later epochs in {@code documents}; epochs that it holds already must match. */
    public ConfigurationChain extendAll(List<SignedConfiguration> documents) throws VerificationException {
        ConfigurationChain chain = this;
        for (SignedConfiguration document : documents) {
            int epoch = document.configuration().epoch();
            if (epoch > chain.getEpoch()) {
                chain = chain.extend(document);
            } else if (!chain.getConfiguration(epoch).equals(document.configuration())) {
                throw new VerificationException("two different configurations have epoch " + epoch);
            }
        }
        return chain;
    }

    /** Throws if a later epoch restarted the shard from a point that lacks the leaf which {@code checkpoint} has at {@code index}. */
    public void verifyRetained(Checkpoint checkpoint, long index) throws BeyondRecoveryPointException {
        int shard = checkpoint.origin().shard();
        for (Configuration recovery : recoveries) {
            for (RecoveryPoint point : recovery.extension().recoveryPoints()) {
                if (point.shard() == shard
                        && recovery.epoch() > checkpoint.epoch()
                        && !point.covers(checkpoint, index)) {
                    throw new BeyondRecoveryPointException("the receipt is proof of a loss: index " + index
                            + " of shard "
                            + shard + " is beyond the recovery point of epoch " + recovery.epoch() + ", at height "
                            + point.block().height());
                }
            }
        }
    }

    /** Throws unless {@link #isRetained(Checkpoint)}. */
    public void verifyRetained(Checkpoint checkpoint) throws BeyondRecoveryPointException {
        int shard = checkpoint.origin().shard();
        if (!isRetained(checkpoint)) {
            throw new BeyondRecoveryPointException(
                    "the checkpoint of size " + checkpoint.treeSize() + " of shard " + shard
                            + ", from epoch " + checkpoint.epoch()
                            + ", is beyond the point of a later disaster recovery, which keeps "
                            + computeRetainedSize(shard, checkpoint.epoch(), checkpoint.treeSize()) + " entries");
        }
    }

    /** Throws unless {@link #isRetained(BlockHeader)}. */
    public void verifyRetained(BlockHeader header) throws BeyondRecoveryPointException {
        int epoch = findExcludingEpoch(header);
        if (epoch > 0) {
            throw new BeyondRecoveryPointException("the block at height " + header.height() + " of shard "
                    + header.origin().shard() + ", from epoch " + header.epoch()
                    + ", is beyond the point of the disaster recovery of epoch " + epoch);
        }
    }

    /**
     * Returns whether every later restart of its shard certainly has the committed block of {@code header} in its chain. Any other block is
     * unconfirmed: it is in the log only if a retained block descends from it.
     */
    public boolean isRetained(BlockHeader header) {
        return findExcludingEpoch(header) == 0;
    }

    /** Returns the first later epoch whose recovery point {@code header} follows without being a block of that restart, or 0. */
    public int findExcludingEpoch(BlockHeader header) {
        int shard = header.origin().shard();
        int nextEpoch = header.epoch() + (header.handover() == Handover.CONFIGURATION ? 1 : 0);
        for (Configuration recovery : recoveries) {
            RecoveryPoint point = recovery.extension().findRecoveryPoint(shard);
            if (point != null
                    && recovery.epoch() > nextEpoch
                    && header.term() < computeRestartTerm(shard, recovery.epoch())
                    && header.computeId().isAfter(point.block())) {
                return recovery.epoch();
            }
        }
        return 0;
    }

    /** Returns the first term of the last restart of {@code shard} up to {@code epoch}, or 0. It is above every term of the earlier branches. */
    public long computeRestartTerm(int shard, int epoch) {
        long term = 0;
        for (Configuration recovery : recoveries) {
            RecoveryPoint point = recovery.extension().findRecoveryPoint(shard);
            if (point != null && recovery.epoch() <= epoch) {
                term = Math.max(term, point.block().term()) + RESTART_TERM_GAP;
            }
        }
        return term;
    }

    /** Returns how many of the first {@code treeSize} leaves under a checkpoint of {@code epoch} every later restart of {@code shard} certainly keeps. */
    public long computeRetainedSize(int shard, int epoch, long treeSize) {
        return findLaterRecoveryPoints(shard, epoch)
                .mapToLong(RecoveryPoint::certifiedSize)
                .reduce(treeSize, Math::min);
    }

    /** Returns the greatest height of {@code epoch} that later disaster recoveries keep, or {@link Long#MAX_VALUE} if there is none. */
    public long computeRetainedHeight(int shard, int epoch) {
        return findLaterRecoveryPoints(shard, epoch)
                .mapToLong(point -> point.block().height())
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Returns whether every later restart of its shard keeps the whole tree of {@code checkpoint}. */
    public boolean isRetained(Checkpoint checkpoint) {
        return findLaterRecoveryPoints(checkpoint.origin().shard(), checkpoint.epoch())
                .allMatch(point -> point.covers(checkpoint, checkpoint.treeSize() - 1));
    }

    /** Returns the newest epoch that restarts {@code shard} after a disaster, or 0. */
    public int findRecoveryEpoch(int shard) {
        for (Configuration recovery : recoveries.reversed()) {
            if (recovery.extension().findRecoveryPoint(shard) != null) {
                return recovery.epoch();
            }
        }
        return 0;
    }

    /** Returns the coded ranges of {@code shard} that its last disaster recovery could not rebuild. */
    public List<LogSpan> listLostSpans(int shard) {
        RecoveryPoint point =
                getConfiguration(findRecoveryEpoch(shard)).extension().findRecoveryPoint(shard);
        return point == null ? List.of() : point.lostSpans();
    }

    private Stream<RecoveryPoint> findLaterRecoveryPoints(int shard, int epoch) {
        return recoveries.stream()
                .filter(recovery -> recovery.epoch() > epoch)
                .flatMap(recovery -> recovery.extension().recoveryPoints().stream())
                .filter(point -> point.shard() == shard);
    }

    public Hash getGenesisHash() {
        return genesisHash;
    }

    /** Returns the hash of the configuration of {@code epoch}, which must be in the chain. */
    public Hash getHash(int epoch) {
        return epoch < getEpoch() ? getConfiguration(epoch + 1).previousHash() : newestHash;
    }

    public Hash getNewestHash() {
        return newestHash;
    }

    public int getEpoch() {
        return successors.size();
    }

    public Configuration getNewest() {
        return getConfiguration(getEpoch());
    }

    public Configuration getConfiguration(int epoch) {
        return epoch == 0 ? genesis : successors.get(epoch - 1).configuration();
    }

    public List<SignedConfiguration> getSuccessors() {
        return successors;
    }

    public SignatureVerifier getVerifier() {
        return verifier;
    }

    public Origin getOrigin(int shard) {
        return new Origin(genesisHash, shard);
    }

    /** Returns the signers of {@code shard} in the newest epoch. */
    public Committee getCommittee(int shard) {
        return new Committee(getOrigin(shard), getNewest(), verifier);
    }

    /** Returns the signers for an untrusted {@code origin} and {@code epoch}. */
    public Committee findCommittee(Origin origin, int epoch) throws VerificationException {
        if (!origin.genesisHash().equals(genesisHash) || origin.shard() >= genesis.shardCount()) {
            throw new VerificationException("origin " + origin + " is not a shard of this cluster");
        }
        if (epoch > getEpoch()) {
            throw new UnknownEpochException("epoch " + epoch + " is unknown; the newest known epoch is " + getEpoch()
                    + ". Later epochs are read from configurations.json beside the genesis file");
        }
        return new Committee(origin, getConfiguration(epoch), verifier);
    }

    private long getFullLength(int lastEpoch) {
        return lastEpoch == 0 ? 0 : encodedEpochs.get(lastEpoch - 1).totalFullLength();
    }

    private ConfigurationChain applyDeltas(Successors.Deltas deltas) throws VerificationException {
        ConfigurationChain chain = this;
        Decoder decoder = new Decoder(deltas.encoded());
        try {
            for (int epoch = 0; epoch < deltas.count(); epoch++) {
                Hash hash = chain.getHash(epoch);
                chain = chain.extendAll(
                        List.of(ConfigurationDelta.decode(decoder, chain.getConfiguration(epoch), hash)));
            }
            FormatException.checkRange("trailing byte count", decoder.getRemainingLength(), 0, 0);
        } catch (FormatException e) {
            throw new VerificationException("a configuration delta is malformed: " + e.getMessage(), e);
        }
        return chain;
    }
}
