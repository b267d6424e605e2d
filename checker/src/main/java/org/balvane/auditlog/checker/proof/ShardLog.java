package org.balvane.auditlog.checker.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** One node's log of one shard, replayed from genesis. It does not replay elections or scores. */
public final class ShardLog {
    private static final int ELECTION_TAG = 0;
    private static final int CLIENT_CERTIFICATE_TAG = 1;
    private static final int REPORT_TAG = 2;
    private static final int EVIDENCE_TAG = 3;
    private static final int CONFIGURATION_TAG = 4;
    private static final int ANCHOR_TAG = 5;
    private static final int LEDGER_UPGRADE_TAG = 6;
    private static final int CLIENT_REVOCATION_TAG = 7;
    private static final int CERTIFICATE_REVOCATION_TAG = 8;
    private static final int CUSTODY_CERTIFICATE_TAG = 9;
    private static final int EXPIRY_CERTIFICATE_TAG = 10;
    private static final int PENDING_CONFIGURATION_TAG = 14;
    private static final int READINESS_TAG = 15;
    private static final int CUSTODY_CLAIM_TAG = 18;
    private static final int CANDIDACY_LENGTH = 22;
    private static final int BLOCK_ID_LENGTH = 52;
    private static final int REPORT_FLAGS_OFFSET = 2 + 61;
    private static final int ROUND_TRIPS_FLAG = 2;
    private static final int CHECKPOINT_LENGTH = 118;

    /** A producer's newest bundle. Its signature covers all earlier leaves, which are chained by hash. */
    private static final class ProducerTail {
        long nextSequence;
        byte[] leafHash = new byte[Hashes.LENGTH];
        byte[] signature = {};
    }

    private final int shard;
    private final byte[] genesisHash;
    private final List<Epoch> epochs = new ArrayList<>();
    private final List<Header> headers = new ArrayList<>();
    private final List<Leaf> leaves = new ArrayList<>();
    private final Map<Integer, Long> convictionHeights = new TreeMap<>();
    private final Map<Long, byte[]> clientKeys = new HashMap<>();
    private final Map<Long, ProducerTail> producerTails = new HashMap<>();
    private final MerkleFrontier frontier = new MerkleFrontier();
    private final Set<Long> revokedClients = new HashSet<>();
    private final RangeChain codedRanges = new RangeChain();

    private final MemberChange memberChange = new MemberChange();
    private int ledgerVersion;

    /** Creates an empty log, which knows only the keys of {@code genesis}. */
    public ShardLog(Epoch genesis, int shard) {
        this.shard = shard;
        genesisHash = Hashes.computeHash(genesis.message);
        epochs.add(genesis);
        ledgerVersion = genesis.readInitialLedgerVersion();
    }

    /** Throws a {@link ProofException} if the segments below {@code directories} are not one certified hash chain from genesis. */
    public ShardLog(Epoch genesis, int shard, List<Path> directories) throws IOException {
        this(genesis, shard);
        Segments segments = new Segments(directories);
        List<Segments.Block> blocks = segments.findCommittedBlocks();
        for (Segments.Block block : blocks) {
            Header header = block.header();
            try {
                applyBlock(block);
                if (header.height == blocks.size() || header.epoch < epochs.getLast().number) {
                    getEpoch(header.epoch)
                            .verifyQuorum(
                                    header.formatCheckpoint().getBytes(UTF_8),
                                    segments.getCheckpointSignatures(header),
                                    Epoch.Member::signingKey);
                }
            } catch (ProofException e) {
                throw new ProofException("height " + header.height + ": " + e.getMessage());
            }
        }
        byte[] origin = encodeOrigin();
        producerTails.forEach((producer, tail) -> {
            byte[] key = clientKeys.get(producer >>> 16);
            if (key == null) {
                throw new ProofException("producer " + Long.toHexString(producer) + " has no certificate");
            }
            Epoch.verifySignature(key, Epoch.createMessage(2, origin, tail.leafHash), tail.signature, "a bundle");
        });
    }

    public List<Header> getHeaders() {
        return headers;
    }

    public List<Leaf> getLeaves() {
        return leaves;
    }

    public int getEpochNumber() {
        return epochs.getLast().number;
    }

    public List<Integer> listVoters(int epoch) {
        return getEpoch(epoch).voters.stream().boxed().toList();
    }

    /** Returns the tree size at the start of {@code epoch}. */
    public long findFirstIndex(int epoch) {
        return headers.stream()
                .takeWhile(header -> header.epoch < epoch)
                .mapToLong(header -> header.treeSize)
                .max()
                .orElse(0);
    }

    /** Returns, for each member with valid evidence against it, the height of the first block that holds some. */
    public Map<Integer, Long> getConvictionHeights() {
        return convictionHeights;
    }

    /** Returns whether {@code checkpoint} is that of one of this log's blocks. */
    public boolean containsCheckpoint(SignedCheckpoint checkpoint) {
        return checkpoint.getHeight() >= 1
                && checkpoint.getHeight() <= headers.size()
                && headers.get((int) checkpoint.getHeight() - 1)
                        .formatCheckpoint()
                        .equals(checkpoint.text);
    }

    String getOrigin() {
        return "auditlog/" + Hashes.formatHex(genesisHash) + "/" + shard;
    }

    int getShard() {
        return shard;
    }

    Epoch getEpoch(int number) {
        ProofException.requireTrue(number < epochs.size(), "epoch " + number + " is not in the log");
        return epochs.get(number);
    }

    private void applyBlock(Segments.Block block) {
        Header header = block.header();
        ProofException.requireTrue(header.shard == shard && header.epoch == getEpochNumber(), "wrong shard or epoch");
        verifyHeader(header, block.signature());
        if (!headers.isEmpty()) {
            Header parent = headers.getLast();
            ProofException.requireTrue(header.timeMillis >= parent.timeMillis, "the log time decreases");
            ProofException.requireTrue(
                    header.startsTerm()
                            ? header.term > parent.term
                            : header.term == parent.term && header.leader == parent.leader && parent.handover == 0,
                    "the leadership does not follow the parent's");
        }
        Input payload = new Input(block.payload());
        for (int recordCount = payload.readU32(); recordCount > 0; recordCount--) {
            applyRecord(payload, header);
        }
        int bundleCount = payload.readU32();
        MessageDigest payloadDigest = Hashes.createDigest();
        payloadDigest.update(Epoch.createMessage(3, payload.copyFrom(0)));
        for (int index = 0; index < bundleCount; index++) {
            applyBundle(payload, payloadDigest);
        }
        ProofException.requireTrue(
                payload.getRemainingLength() == 0 && Arrays.equals(payloadDigest.digest(), header.payloadHash),
                "wrong payload hash");
        ProofException.requireTrue(
                leaves.size() == header.treeSize && Arrays.equals(frontier.computeRoot(), header.treeRoot),
                "wrong tree size or root");
        headers.add(header);
    }

    private void verifyHeader(Header header, byte[] signature) {
        ProofException.requireTrue(Arrays.equals(header.genesisHash, genesisHash), "a header is of another cluster");
        Epoch.verifySignature(
                getEpoch(header.epoch).getMember(header.leader).signingKey(), header.message, signature, "a header");
    }

    private void applyRecord(Input input, Header header) {
        int tag = input.readU8();
        switch (tag) {
            case ELECTION_TAG -> skipElection(input);
            case CLIENT_CERTIFICATE_TAG -> {
                byte[] certified = input.readRaw(6 + Hashes.LENGTH);
                long client = ByteBuffer.wrap(certified).getLong() >>> 16;
                Epoch.verifySignature(
                        epochs.getLast().getMember((int) (client >>> 32)).adminKey(),
                        Epoch.createMessage(1, genesisHash, certified),
                        input.readSignature(),
                        "a client certificate");
                clientKeys.put(client, Arrays.copyOfRange(certified, 6, certified.length));
            }
            case REPORT_TAG -> {
                input.readSlice(REPORT_FLAGS_OFFSET);
                if ((input.readU8() & ROUND_TRIPS_FLAG) != 0) {
                    ProofException.requireTrue(ledgerVersion == 3, "only ledger version 3 has round trips");
                    input.readSlice(input.readU8());
                }
                input.readSignature();
            }
            case EVIDENCE_TAG -> {
                Header first = new Header(input);
                verifyHeader(first, input.readSignature());
                Header second = new Header(input);
                verifyHeader(second, input.readSignature());
                ProofException.requireTrue(first.conflictsWith(second), "the headers of evidence do not conflict");
                convictionHeights.putIfAbsent(first.leader, header.height);
            }
            case CONFIGURATION_TAG -> {
                Epoch next = epochs.getLast().readSuccessor(input);
                ProofException.requireTrue(
                        ledgerVersion >= 4 || !next.hasExtension,
                        "a configuration extension precedes ledger version 4");
                memberChange.activate(epochs.getLast(), next, header.window);
                epochs.add(next);
            }
            case PENDING_CONFIGURATION_TAG -> {
                ProofException.requireTrue(ledgerVersion >= 4, "a pending configuration precedes ledger version 4");
                memberChange.announce(epochs.getLast().readSuccessor(input), header.window);
            }
            case READINESS_TAG -> memberChange.applyReadiness(input, encodeOrigin());
            case ANCHOR_TAG -> {
                input.readSlice(CHECKPOINT_LENGTH);
                input.readMemberSignatures();
            }
            case LEDGER_UPGRADE_TAG -> applyUpgrade(input);
            case CLIENT_REVOCATION_TAG -> applyRevocation(input);
            case CERTIFICATE_REVOCATION_TAG -> checkCertificateRevocation(input);
            case CUSTODY_CLAIM_TAG -> memberChange.verifyClaim(input, encodeOrigin());
            case EXPIRY_CERTIFICATE_TAG -> codedRanges.applyExpiry(input, epochs.getLast(), encodeOrigin());
            case CUSTODY_CERTIFICATE_TAG -> {
                ProofException.requireTrue(ledgerVersion >= 4, "a range certificate precedes ledger version 4");
                codedRanges.applyCertificate(input, epochs.getLast(), encodeOrigin(), headers);
            }
            default -> throw new ProofException("unknown record tag " + tag);
        }
    }

    private void applyUpgrade(Input input) {
        int start = input.getPosition();
        ProofException.requireTrue(
                input.readU32() == getEpochNumber() && input.readU16() == ledgerVersion + 1,
                "an upgrade has the wrong epoch or ledger version");
        byte[] message = Epoch.createMessage(10, encodeOrigin(), input.copyFrom(start));
        epochs.getLast().verifyQuorum(message, input.readMemberSignatures(), Epoch.Member::signingKey);
        ledgerVersion++;
    }

    private void applyRevocation(Input input) {
        ProofException.requireTrue(ledgerVersion >= 2, "a revocation precedes ledger version 2");
        int start = input.getPosition();
        int member = input.readU16();
        revokedClients.add((long) member << 32 | input.readU32());
        checkRevocationSignature(input, member, Epoch.createMessage(11, genesisHash, input.copyFrom(start)));
    }

    private void checkCertificateRevocation(Input input) {
        ProofException.requireTrue(ledgerVersion >= 4, "a certificate revocation precedes ledger version 4");
        int start = input.getPosition();
        int member = input.readU16();
        input.readSlice(Short.BYTES + Long.BYTES);
        checkRevocationSignature(input, member, Epoch.createMessage(15, genesisHash, input.copyFrom(start)));
    }

    private void checkRevocationSignature(Input input, int member, byte[] message) {
        byte[] adminKey = epochs.getLast().getMember(member).adminKey();
        ProofException.requireTrue(Arrays.equals(input.readHash(), adminKey), "a revocation names another admin key");
        Epoch.verifySignature(adminKey, message, input.readSignature(), "a revocation");
    }

    private byte[] encodeOrigin() {
        return ByteBuffer.allocate(Hashes.LENGTH + 2)
                .put(genesisHash)
                .putShort((short) shard)
                .array();
    }

    private static void skipElection(Input input) {
        input.readSlice(CANDIDACY_LENGTH);
        for (int voteCount = input.readU32(); voteCount > 0; voteCount--) {
            input.readU16();
            input.readSlice(input.readU8() * BLOCK_ID_LENGTH);
            input.readSignature();
        }
        if (input.readU8() == 1) {
            input.readSlice(BLOCK_ID_LENGTH);
            input.readMemberSignatures();
        }
    }

    private void applyBundle(Input input, MessageDigest payloadDigest) {
        long producer = input.readU64();
        ProofException.requireTrue(!revokedClients.contains(producer >>> 16), "a bundle is of a revoked client");
        ProducerTail tail = producerTails.computeIfAbsent(producer, _ -> new ProducerTail());
        long firstSequence = input.readU64();
        byte[] previousLeafHash = input.readHash();
        // From ledger version 3, the last 8 bytes may be a session nonce.
        int linkLength = ledgerVersion >= 3 ? Hashes.LENGTH - Long.BYTES : Hashes.LENGTH;
        ProofException.requireTrue(
                firstSequence == tail.nextSequence
                        && Arrays.equals(previousLeafHash, 0, linkLength, tail.leafHash, 0, linkLength),
                "a bundle does not continue its producer's sequence");
        tail.leafHash = previousLeafHash;
        int entryCount = input.readU32();
        for (int index = 0; index < entryCount; index++) {
            byte[] key = input.readRaw(input.readU16());
            long keyHash = ByteBuffer.wrap(Hashes.computeHash(key)).getLong();
            ProofException.requireTrue(
                    Long.remainderUnsigned(keyHash, epochs.getFirst().getShardCount()) == shard,
                    "a key routes to another shard");
            Leaf leaf =
                    new Leaf(producer, tail.nextSequence++, tail.leafHash, Hashes.computeHash(input.readBytes()), key);
            tail.leafHash = Hashes.hashLeaf(leaf.bytes);
            frontier.addLeaf(tail.leafHash);
            leaves.add(leaf);
        }
        tail.signature = input.readSignature();
        payloadDigest.update(ByteBuffer.allocate(4).putInt(entryCount).array());
        payloadDigest.update(tail.leafHash);
        payloadDigest.update(tail.signature);
    }
}
