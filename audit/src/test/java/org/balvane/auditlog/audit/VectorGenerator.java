package org.balvane.auditlog.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertificateHolder;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.CustodyCertificate;
import org.balvane.auditlog.format.CustodyClaim;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.LedgerUpgrade;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Readiness;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.format.json.EvidenceFile;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.SignedConfigurationJson;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.TlogProof;
import org.balvane.auditlog.ledger.BlockBuilder;
import org.balvane.auditlog.ledger.Draft;
import org.balvane.auditlog.ledger.TestCertificates;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.ledger.TestReports;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;

/**
 * Writes a set of test vectors, with new keys, into the empty directory that is its first argument. The second is
 * the ledger version at genesis. The expected results
 * follow from how each file is built, not from a verifier. A released set is never regenerated.
 */
final class VectorGenerator {
    private static final ProducerId PRODUCER = new ProducerId(0, 0, 0);
    private static final Map<String, Long> SETTINGS =
            Map.of("first_example", 0L, HistoryPolicy.FULL_COPY_SETTING, 2000L, "second_example", 1L << 40);

    private final TestCluster cluster;
    private final TestChain chain;
    private final TestChain otherShard;
    private final List<VectorCase> cases = new ArrayList<>();
    private final Path root;

    private VectorGenerator(Path root, int initialVersion) {
        this.root = root;
        cluster = initialVersion == 1
                ? TestCluster.createAtLedgerVersion1(4, 2)
                : TestCluster.createAtLedgerVersion(initialVersion, 4, 2);
        chain = new TestChain(cluster, 0);
        otherShard = new TestChain(cluster, 1);
    }

    static void main(String[] arguments) throws Exception {
        VectorGenerator generator =
                new VectorGenerator(Files.createDirectories(Path.of(arguments[0])), Integer.parseInt(arguments[1]));
        generator.writeEpochZeroCases();
        generator.writeUpgradeCases();
        generator.writeRevocationCases();
        generator.writeCertificateRevocationCases();
        generator.writeSessionCases();
        generator.buildLog();
        generator.writeRecoveryCases();
        generator.writeConfigurationCases();
        generator.writeReceiptCases();
        generator.writeEvidenceCases();
        generator.writeLogCases();
        Json.write(
                generator.root.resolve("cases.json"), new VectorCase.Manifest(Domain.FORMAT_VERSION, generator.cases));
    }

    /** Writes the cases that need the keys of epoch 0, before they are rotated. */
    private void writeEpochZeroCases() throws Exception {
        chain.appendEntries(5, 20);
        otherShard.appendEntries(2, 20);
        Receipt valid = TestLogs.createReceipts(chain).get(2);
        Checkpoint checkpoint = valid.certified().checkpoint();
        addReceipt("all-members", withSignatures(valid, cluster.sign(checkpoint.getSignedMessage(), 4)), true);
        addReceipt("below-quorum", withSignatures(valid, cluster.sign(checkpoint.getSignedMessage(), 2)), false);
        addReceipt(
                "signatures-of-another-shard",
                withSignatures(valid, otherShard.certify(2).signatures()),
                false);

        TestChain fork = new TestChain(cluster, 0);
        fork.appendEntries(6, 21);
        for (int index : List.of(2, 5)) {
            TestLogs.writeReceipts(
                    addCase("receipts", "receipts/fork-with-index-" + index + ".jsonl", false, ""),
                    List.of(valid, TestLogs.createReceipts(fork).get(index)),
                    getConfigurations());
        }
        Path forged = TestLogs.writeLogWithForgedBundle(Files.createTempDirectory("auditlog-vectors"), cluster, chain);
        copySegments("forged-bundle", SegmentFiles.list(forged).subList(0, 1), 5);
    }

    private void writeUpgradeCases() throws IOException {
        LedgerUpgrade upgrade = chain.signUpgrade(2);
        if (chain.getState().getVersion() == 1) {
            addInvalidRecord("revocation-before-upgrade", chain.signRevocation(new ClientId(3, 5)));
            addInvalidRecord(
                    "upgrade-below-quorum",
                    upgrade.withSignatures(cluster.sign(upgrade.getSignedMessage(chain.getOrigin()), 2)));
            addInvalidRecord("upgrade-of-another-shard", otherShard.signUpgrade(2));
            chain.appendRecords(List.of(upgrade));
        }
        if (chain.getState().getVersion() == 2) {
            addInvalidRecord("round-trips-before-upgrade", signRoundTrips(0, 4));
            addInvalidBlock(
                    "remote-handover-before-upgrade",
                    new Draft(Payload.EMPTY, chain.getState().getHeader().summary(), Handover.REMOTE));
            addInvalidBundle("nonce-before-upgrade", chain.signSessionStart(PRODUCER, 7, chain.createEntries(1, 20)));
            chain.appendRecords(List.of(chain.signUpgrade(3)));
        }
        if (chain.getState().getVersion() == 3) {
            addInvalidRecord("wrong-round-trip-count", signRoundTrips(0, 3));
            addInvalidRecord("extension-before-upgrade", chain.signSettings(SETTINGS));
            addInvalidRecord(
                    "certificate-revocation-before-upgrade", signCutoff(CertificateHolder.ofOperator(1), 100, 1));
            appendRemoteHandover();
            chain.appendRecords(List.of(chain.signUpgrade(4)));
        }
        addInvalidRecord("repeated-upgrade", upgrade);
        addInvalidRecord("round-trips-after-version-3", signRoundTrips(0, 4));
    }

    private void writeSessionCases() throws IOException {
        ProducerState end = chain.getState().getProducerState(PRODUCER);
        Hash hash = end.lastLeafHash();
        addInvalidBundle(
                "nonce-of-nine-bytes",
                Bundle.sign(
                        chain.getOrigin(),
                        PRODUCER,
                        new ProducerState(
                                end.nextSequence(), new Hash(hash.word0(), hash.word1(), hash.word2() ^ 1, 7)),
                        chain.createEntries(1, 20),
                        chain.getClientKey(PRODUCER.getClientId())));
        for (ProducerId producer : List.of(PRODUCER, new ProducerId(0, 0, 1))) {
            chain.append(
                    List.of(),
                    List.of(chain.signSessionStart(producer, -1, chain.createEntries(2, 20))),
                    Handover.NONE);
        }
    }

    /** The block's tree includes the leaves of {@code bundle}, so that only the bundle's start is wrong. */
    private void addInvalidBundle(String name, Bundle bundle) throws IOException {
        LedgerSummary parent = chain.getState().getHeader().summary();
        MerkleFrontier tree = chain.getState().getFrontier().append(bundle.getLeafHashes());
        addInvalidBlock(
                name,
                new Draft(
                        new Payload(List.of(), List.of(bundle)),
                        new LedgerSummary(
                                tree.size(),
                                tree.computeRoot(),
                                parent.stateHash(),
                                parent.timeMillis(),
                                parent.window(),
                                parent.eligible(),
                                parent.banned()),
                        Handover.NONE));
    }

    /** Returns a report in which the leader is farther than the other members. */
    private Report signRoundTrips(int observer, int roundTripCount) {
        int leader = chain.getState().getHeader().leader();
        return new TestReports(cluster, chain)
                .signRoundTrips(observer, roundTripCount, member -> member == leader ? 70 : 20);
    }

    private void appendRemoteHandover() {
        while (chain.getState().findCentralSuccessor() < 0) {
            chain.appendRecords(IntStream.range(0, 4)
                    .mapToObj(observer -> signRoundTrips(observer, 4))
                    .toList());
        }
        chain.append(List.of(), List.of(), Handover.REMOTE);
    }

    private void writeRangeCases() throws IOException {
        TestCertificates certificates = new TestCertificates(cluster, chain);
        new TestReports(cluster, chain).appendWindows(1, MemberSet.EMPTY);
        Custody first = certificates.createCustody(chain.getHeight());
        addInvalidRecord("custody-before-its-period", certificates.signCustody(first, 4));
        new TestReports(cluster, chain).appendWindows(1, MemberSet.EMPTY);
        addInvalidRecord("custody-of-a-bare-quorum", certificates.signCustody(first, 3));
        addInvalidRecord(
                "custody-with-expiry-signatures",
                new CustodyCertificate(
                        first, certificates.signExpiry(first.range(), 4).signatures()));

        chain.appendRecords(List.of(certificates.signCustody(first, 4)));
        addInvalidRecord("repeated-custody", certificates.signCustody(first, 4));
        Custody second = certificates.createCustody(chain.getHeight());
        new TestReports(cluster, chain).appendWindows(1, MemberSet.EMPTY);
        chain.appendRecords(List.of(certificates.signCustody(second, 4)));
        addInvalidRecord("expiry-without-a-retention", certificates.signExpiry(first.range(), 3));
        Map<String, Long> settings = new HashMap<>(
                chain.getState().getConfigurations().getNewest().extension().settings());
        settings.put(RetentionPolicy.RETENTION_SETTING, 1000L);
        settings.put(RetentionPolicy.HOLD_SETTING_PREFIX + "case", first.range().timeMillis());
        chain.appendRecords(List.of(chain.signSettings(settings)));
        chain.appendEntries(1, 20);
        addInvalidRecord("expiry-under-a-hold", certificates.signExpiry(first.range(), 3));
        settings.remove(RetentionPolicy.HOLD_SETTING_PREFIX + "case");
        chain.appendRecords(List.of(chain.signSettings(settings)));
        chain.appendEntries(1, 20);
        addInvalidRecord("expiry-below-quorum", certificates.signExpiry(first.range(), 2));
        addInvalidRecord("expiry-of-the-newest-range", certificates.signExpiry(second.range(), 3));
        chain.appendRecords(List.of(certificates.signExpiry(first.range(), 3)));
        addInvalidRecord("repeated-expiry", certificates.signExpiry(first.range(), 3));
    }

    /** Member 4 joins, which raises the quorum to 4, and leaves again. */
    private void writeMemberChangeCases() throws IOException {
        TestReports reports = new TestReports(cluster, chain);
        SignedConfiguration addition = chain.signMemberChange(1, MemberSet.EMPTY);
        addInvalidRecord("addition-that-is-not-pending", addition);
        chain.appendRecords(List.of(new PendingConfiguration(addition)));
        reports.appendWindows(1, MemberSet.EMPTY);
        addInvalidRecord("addition-before-readiness", addition);
        addInvalidRecord(
                "readiness-by-another-member",
                Readiness.sign(
                        chain.getOrigin(),
                        4,
                        addition.configuration().epoch(),
                        reports.getOpenWindow(),
                        cluster.signingKeys.getFirst()));
        chain.appendRecords(List.of(chain.signReadiness(4)));
        TestCertificates certificates = new TestCertificates(cluster, chain);
        certificates.appendClaims(0, 1, 2);
        addInvalidRecord("addition-with-too-few-holders", addition);
        addInvalidRecord("repeated-claim", certificates.signClaim(2));
        CustodyClaim claim = certificates.signClaim(3);
        addInvalidRecord(
                "claim-by-another-member", new CustodyClaim(4, claim.epoch(), claim.rangeCount(), claim.signature()));
        certificates.appendClaims(4);
        chain.appendRecords(List.of(addition));
        chain.appendEntries(new ProducerId(4, 0, 0), chain.createEntries(2, 20));
        addReceipt("quorum-of-the-previous-epoch", signNewestReceipt(MemberSet.of(0, 1, 2)), false);

        SignedConfiguration removal = chain.signMemberChange(0, MemberSet.of(4));
        chain.appendRecords(List.of(new PendingConfiguration(removal)));
        reports.appendWindows(1, MemberSet.EMPTY);
        certificates.appendClaims(0, 1, 2, 3);
        chain.appendRecords(List.of(removal));
        chain.appendEntries(2, 20);
        addInvalidRecord("certificate-of-retired-member", chain.issueCertificate(new ClientId(4, 1)));
        addReceipt("retired-signer-in-quorum", signNewestReceipt(MemberSet.of(0, 1, 4)), false);
        addReceipt("retired-signer-beside-quorum", signNewestReceipt(MemberSet.of(0, 1, 2, 4)), true);
    }

    private Receipt signNewestReceipt(MemberSet signers) {
        Receipt receipt = TestLogs.createReceipts(chain).getLast();
        Map<Integer, Signature> signatures = cluster.sign(
                        receipt.certified().checkpoint().getSignedMessage(), cluster.signingKeys.size())
                .toMap();
        signatures.keySet().removeIf(member -> !signers.contains(member));
        return withSignatures(receipt, MemberSignatures.of(signatures));
    }

    private void writeRevocationCases() throws IOException {
        ProducerId producer = new ProducerId(3, 5, 0);
        ClientId client = producer.getClientId();
        chain.appendEntries(producer, chain.createEntries(2, 20));
        addInvalidRecord(
                "revocation-by-another-member",
                new ClientRevocation(
                        client,
                        cluster.adminKeys.get(3).getPublicKey(),
                        ClientRevocation.sign(cluster.chain.getGenesisHash(), client, cluster.adminKeys.get(2))
                                .signature()));
        BlockBuilder builder = createBuilder();
        builder.tryAdd(chain.signBundle(producer, chain.createEntries(1, 20)));
        chain.appendRecords(List.of(chain.signRevocation(client)));
        addInvalidBlock("bundle-of-revoked-client", builder.build(Handover.NONE));
        addInvalidRecord("certificate-of-revoked-client", chain.issueCertificate(client));
    }

    /** Member 1 is replaced later, which ends its revocation. */
    private void writeCertificateRevocationCases() throws IOException {
        CertificateHolder operator = CertificateHolder.ofOperator(1);
        addInvalidRecord(
                "certificate-revocation-by-another-member",
                new CertificateRevocation(
                        operator,
                        100,
                        cluster.adminKeys.get(1).getPublicKey(),
                        signCutoff(operator, 100, 2).signature()));
        addInvalidRecord("certificate-revocation-with-another-key", signCutoff(operator, 100, 2));
        addInvalidRecord("certificate-revocation-of-unknown-shard", signCutoff(CertificateHolder.ofNode(1, 2), 100, 1));
        chain.appendRecords(List.of(signCutoff(operator, 100, 1), signCutoff(CertificateHolder.ofNode(2, 1), 200, 2)));
        addInvalidRecord("repeated-certificate-revocation", signCutoff(operator, 100, 1));
        chain.appendRecords(List.of(signCutoff(operator, 101, 1)));
    }

    private CertificateRevocation signCutoff(CertificateHolder holder, long cutoffSeconds, int signer) {
        return CertificateRevocation.sign(
                cluster.chain.getGenesisHash(), holder, cutoffSeconds, cluster.adminKeys.get(signer));
    }

    /** If only a signature of {@code record} is wrong, the block's summary includes its effect. */
    private void addInvalidRecord(String name, ControlRecord record) throws IOException {
        BlockBuilder builder = createBuilder();
        builder.tryAdd(record);
        addInvalidBlock(
                name,
                new Draft(
                        new Payload(List.of(record), List.of()),
                        builder.build(Handover.NONE).summary(),
                        record instanceof SignedConfiguration ? Handover.CONFIGURATION : Handover.NONE));
    }

    private void addInvalidBlock(String name, Draft draft) throws IOException {
        BlockHeader parent = chain.getState().getHeader();
        Block block = chain.signBlock(parent.leadership(), draft);
        Snapshot previous = chain.createSnapshot(parent.height());
        Path log = TestLogs.writeLogWithInvalidBlock(
                Files.createTempDirectory("auditlog-vectors"),
                chain,
                block,
                new Snapshot(
                        new CertifiedHeader(
                                block.header(),
                                cluster.sign(
                                        block.header().toCheckpoint().getSignedMessage(),
                                        chain.getState()
                                                .getConfigurations()
                                                .getNewest()
                                                .getQuorum())),
                        previous.frontier(),
                        previous.configurations(),
                        previous.state()));
        copySegments(name, SegmentFiles.list(log).subList(0, parent.epoch() + 1), parent.treeSize());
    }

    private BlockBuilder createBuilder() {
        return new BlockBuilder(chain.getState(), chain.getState().getHeader().leadership());
    }

    /** Builds six epochs with every other kind of control record, a handover and two producers. */
    private void buildLog() throws IOException {
        chain.appendRecords(new TestReports(cluster, chain).signWindow(_ -> MemberSet.EMPTY));
        chain.appendRecords(new TestReports(cluster, chain).signWindow(_ -> MemberSet.EMPTY));
        chain.appendRecords(
                List.of(new Anchor(otherShard.certify(2).toCertifiedCheckpoint()), chain.createEvidence(3)));
        chain.append(List.of(), List.of(), Handover.OPERATOR);
        chain.appendEntries(new ProducerId(2, 7, 1), chain.createEntries(3, 20));
        TestLogs.rotateSigningKeys(cluster, List.of(chain));
        chain.appendEntries(3, 20);
        chain.appendRecords(List.of(chain.signSettings(SETTINGS)));
        chain.appendEntries(3, 20);
        writeRangeCases();
        writeMemberChangeCases();
        List<Member> members =
                new ArrayList<>(chain.getState().getConfigurations().getNewest().members());
        Ed25519 newcomerKey = Ed25519.generate();
        Ed25519 newcomerAdminKey = Ed25519.generate();
        members.set(
                1,
                new Member(
                        "newcomer",
                        newcomerAdminKey.getPublicKey(),
                        newcomerKey.getPublicKey(),
                        Bytes.EMPTY,
                        members.get(1).addresses()));
        chain.activateConfiguration(members, List.of(new ClientId(2, 7)));
        cluster.signingKeys.set(1, newcomerKey);
        cluster.adminKeys.set(1, newcomerAdminKey);
        chain.appendEntries(7, 20);
    }

    /** Restarts the shard from a lock above its checkpoint, without a later block that had a receipt. */
    private void writeRecoveryCases() throws IOException {
        long certifiedHeight = chain.getHeight();
        chain.appendEntries(1, 20);
        addReceipt("locked-at-recovery", TestLogs.createReceipts(chain).getLast(), true);
        Bundle lost = chain.signBundle(PRODUCER, chain.createEntries(1, 20));
        BlockHeader header = chain.buildBlock(
                        chain.getState().getHeader().leadership(), List.of(), List.of(lost), Handover.NONE)
                .header();
        CertifiedCheckpoint certified = new CertifiedHeader(
                        header, cluster.sign(header.toCheckpoint().getSignedMessage(), 3))
                .toCertifiedCheckpoint();
        // The proof of a tree's last leaf is the frontier before it.
        Receipt receipt = new Receipt(
                header.treeSize() - 1,
                lost.getLeaf(0),
                chain.getState().getFrontier().subtreeRoots().reversed(),
                certified);
        addReceipt("beyond-the-recovery-point", receipt, false);
        chain.appendRecords(List.of(chain.signRecovery(certifiedHeight, new LogSpan(1, 1, 0, 0))));
        chain.appendEntries(1, 20);
    }

    private void writeConfigurationCases() throws IOException {
        GenesisFile.write(root.resolve("genesis.json"), getConfigurations());
        List<SignedConfiguration> successors = getConfigurations().getSuccessors();
        SignedConfiguration first = successors.getFirst();
        Bytes message = first.configuration().getSignedMessage();
        addConfigurations(
                "valid", successors, getConfigurations().getNewestHash().toString());
        addConfigurations("skipped-epoch", List.of(successors.getLast()), "");
        addConfigurations(
                "signed-with-signing-keys",
                List.of(new SignedConfiguration(first.configuration(), cluster.sign(message, 3))),
                "");
        addConfigurations(
                "below-quorum",
                List.of(new SignedConfiguration(
                        first.configuration(),
                        MemberSignatures.of(first.signatures().toMap().headMap(2)))),
                "");
    }

    private void writeReceiptCases() throws IOException {
        List<Receipt> receipts = TestLogs.createReceipts(chain);
        TestLogs.writeReceipts(
                addCase("receipts", "receipts/every-epoch.jsonl", true, receipts.size()),
                receipts,
                getConfigurations());
        Receipt valid = receipts.get(2);
        addReceipt("wrong-index", new Receipt(3, valid.leaf(), valid.proof(), valid.certified()), false);
        addReceipt("wrong-leaf", new Receipt(2, receipts.get(3).leaf(), valid.proof(), valid.certified()), false);
        addReceipt("short-proof", new Receipt(2, valid.leaf(), valid.proof().subList(0, 2), valid.certified()), false);
        addReceipt(
                "keys-of-another-epoch",
                withSignatures(
                        valid, cluster.sign(valid.certified().checkpoint().getSignedMessage(), 3)),
                false);
        String line = Files.readString(root.resolve("receipts/below-quorum.jsonl"));
        String lastSignature = line.substring(line.lastIndexOf('\u2014'), line.lastIndexOf('"'));
        Files.writeString(
                addCase("receipts", "receipts/repeated-signer.jsonl", false, ""),
                line.replace(lastSignature, lastSignature + lastSignature));
        String accepted = Files.readString(root.resolve("receipts/all-members.jsonl"));
        Files.writeString(
                addCase("receipts", "receipts/wrong-shard.jsonl", false, ""),
                accepted.replace("\"shard\":0", "\"shard\":1"));
        Files.writeString(
                addCase("receipts", "receipts/unknown-witness.jsonl", true, 1),
                accepted.replace("\"}", "\u2014 witness.example AAAAAAAAAAAA\\n\"}"));
        Files.writeString(
                addCase("receipts", "receipts/valid.tlog-proof", true, 1),
                TlogProof.format(receipts.getLast(), getConfigurations()));
    }

    private void writeEvidenceCases() throws IOException {
        Evidence valid = chain.createEvidence(2);
        SignedHeader honest = chain.getBlock(chain.getHeight()).signedHeader();
        addEvidence("same-height", valid, true);
        addEvidence("identical-headers", new Evidence(valid.first(), valid.first()), false);
        addEvidence(
                "parent-and-child",
                new Evidence(chain.getBlock(chain.getHeight() - 1).signedHeader(), honest),
                false);
        addEvidence(
                "wrong-signer",
                new Evidence(valid.first(), SignedHeader.sign(valid.second().header(), cluster.signingKeys.getFirst())),
                false);
    }

    private void writeLogCases() throws IOException {
        TestLogs.writeLog(
                addCase(
                        "log",
                        "logs/data-directory",
                        true,
                        chain.getState().getHeader().treeSize() + " "
                                + chain.getState()
                                        .getHeader()
                                        .summary()
                                        .treeRoot()
                                        .toBytes()
                                        .toBase64()),
                chain);
        List<SegmentFile> segments = SegmentFiles.list(root.resolve("logs/data-directory")).stream()
                .filter(file -> file.range() != null)
                .toList();
        Map<String, Consumer<List<Entry>>> edits = new TreeMap<>(Map.of(
                "altered-entry",
                        entries -> entries.set(3, new Entry(entries.get(3).key(), Bytes.fromUtf8("altered"))),
                "dropped-entry", entries -> entries.remove(3),
                "repeated-entry", entries -> entries.add(3, entries.get(2)),
                "swapped-entries", entries -> Collections.swap(entries, 3, 4)));
        for (Map.Entry<String, Consumer<List<Entry>>> edit : edits.entrySet()) {
            SegmentEditor.editEntries(
                    copySegments(edit.getKey(), segments.subList(0, 1), 3).getFirst(), 2, edit.getValue());
        }
        copySegments(
                "missing-segment",
                List.of(segments.getFirst(), segments.getLast()),
                segments.get(1).range().firstIndex());
    }

    private List<Path> copySegments(String name, List<SegmentFile> segments, long firstBadIndex) throws IOException {
        Path directory = Files.createDirectory(addCase("log", "logs/" + name, false, firstBadIndex));
        List<Path> copies = new ArrayList<>();
        for (SegmentFile segment : segments) {
            copies.add(
                    Files.copy(segment.path(), directory.resolve(segment.path().getFileName())));
        }
        return copies;
    }

    private void addConfigurations(String name, List<SignedConfiguration> successors, String newestHash)
            throws IOException {
        Json.write(
                addCase("configurations", "configurations/" + name + ".json", !newestHash.isEmpty(), newestHash),
                new TreeMap<>(Map.of(
                        "version",
                        Domain.FORMAT_VERSION,
                        "configurations",
                        successors.stream().map(SignedConfigurationJson::from).toList())));
    }

    private void addEvidence(String name, Evidence evidence, boolean valid) throws IOException {
        Files.move(
                EvidenceFile.write(root, evidence, getConfigurations()),
                addCase("evidence", "evidence/" + name + ".json", valid, valid ? evidence.getAccused() : ""));
    }

    private void addReceipt(String name, Receipt receipt, boolean valid) throws IOException {
        TestLogs.writeReceipts(
                addCase("receipts", "receipts/" + name + ".jsonl", valid, valid ? 1 : ""),
                List.of(receipt),
                getConfigurations());
    }

    private Path addCase(String kind, String path, boolean valid, Object result) throws IOException {
        cases.add(new VectorCase(kind, path, valid, result.toString()));
        Files.createDirectories(root.resolve(path).getParent());
        return root.resolve(path);
    }

    private static Receipt withSignatures(Receipt receipt, MemberSignatures signatures) {
        return new Receipt(
                receipt.index(),
                receipt.leaf(),
                receipt.proof(),
                new CertifiedCheckpoint(receipt.certified().checkpoint(), signatures));
    }

    private ConfigurationChain getConfigurations() {
        return chain.getState().getConfigurations();
    }
}
