package org.balvane.auditlog.format.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.GoProgram;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.Mutations;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptTest {
    private static final TestCluster CLUSTER = new TestCluster(45, 2);
    private static final List<Leaf> LEAVES = IntStream.range(0, 21)
            .mapToObj(i -> new Leaf(
                    new ProducerId(1, 2, 3),
                    i,
                    Hash.ZERO,
                    Hash.compute(Bytes.fromUtf8("entry " + i)),
                    Bytes.fromUtf8("key")))
            .toList();
    private static final MemoryTree TREE =
            new MemoryTree(LEAVES.stream().map(Leaf::computeHash).toList());

    @Test
    void acceptsAQuorumAndRoundTrips() throws Exception {
        Receipt receipt = createReceipt(7, 1, 31);

        assertThat(verifyLine(formatLine(receipt))).isEqualTo(receipt);
        assertThat(TlogProof.parse(TlogProof.format(receipt, CLUSTER.chain), CLUSTER.chain))
                .isEqualTo(receipt);
    }

    @Test
    void skipsTheSignatureOfAWitness() throws Exception {
        Receipt receipt = createReceipt(7, 1, 31);

        assertThat(verifyLine(appendSignatureLine(formatLine(receipt), "\u2014 witness.example AAAAAAAAAAAA\\n")))
                .isEqualTo(receipt);
    }

    @Test
    void rejectsKeyNamesThatSignedNotesForbid() throws Exception {
        String line = formatLine(createReceipt(7, 1, 31));

        for (String name : List.of("a+b", "a\\tb", "a\\u001bb", "a\u00a0b")) {
            assertThatThrownBy(() -> verifyLine(appendSignatureLine(line, "\u2014 " + name + " AAAAAAAAAAAA\\n")))
                    .as(name)
                    .isInstanceOf(FormatException.class)
                    .hasMessageContaining("invalid signature line");
        }
    }

    @Test
    void rejectsInvalidReceipts() throws Exception {
        createInvalidLines()
                .forEach((expectedMessage, line) -> assertThatThrownBy(() -> verifyLine(line))
                        .isInstanceOf(VerificationException.class)
                        .hasMessageContaining(expectedMessage));
    }

    @Test
    void goLibrariesReachTheSameVerdicts(@TempDir Path directory) throws Exception {
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < LEAVES.size(); index++) {
            lines.add(formatLine(createReceipt(index, index % 2, 31 + index % 15)));
        }
        List<Boolean> expected = new ArrayList<>(Collections.nCopies(lines.size(), true));
        lines.addAll(createInvalidLines().values());
        expected.addAll(Collections.nCopies(lines.size() - expected.size(), false));
        GenesisFile.write(directory.resolve("genesis.json"), CLUSTER.chain);
        Files.writeString(directory.resolve("receipts.jsonl"), String.join("", lines));

        assertThat(GoProgram.collectVerdicts(
                        "receipts.go", directory.resolve("genesis.json"), directory.resolve("receipts.jsonl")))
                .isEqualTo(expected);
    }

    @Property(tries = 30)
    void damagedTextNeverProvesAnotherStatement(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        Receipt receipt = createReceipt(random.nextInt(LEAVES.size()), 0, 31);
        Bytes json = Bytes.fromUtf8(formatLine(receipt));
        Bytes proofFile = Bytes.fromUtf8(TlogProof.format(receipt, CLUSTER.chain));
        ReceiptJson parser = new ReceiptJson();
        assertThat(parser.parse(json, CLUSTER.chain))
                .isEqualTo(parser.parse(json, CLUSTER.chain))
                .isEqualTo(receipt);
        for (int i = 0; i < 200; i++) {
            Receipt parsed;
            try {
                parsed = i % 2 == 0
                        ? parser.parse(Mutations.mutate(json, random), CLUSTER.chain)
                        : TlogProof.parse(Mutations.mutate(proofFile, random).toUtf8(), CLUSTER.chain);
                parsed.verify(CLUSTER.chain);
            } catch (FormatException | VerificationException rejected) {
                continue;
            }
            assertThat(parsed).isEqualTo(receipt);
        }
    }

    /** Returns invalid receipts by the expected error message. */
    private static Map<String, String> createInvalidLines() throws IOException {
        String valid = formatLine(createReceipt(7, 0, 31));
        String belowQuorum = formatLine(createReceipt(7, 0, 30));
        String lastSignature = belowQuorum.substring(belowQuorum.lastIndexOf('\u2014'), belowQuorum.lastIndexOf('"'));
        Receipt otherShard = createReceipt(7, 1, 31);
        Map<String, String> lines = new LinkedHashMap<>();
        lines.put("found 30 distinct signers; expected at least 31", belowQuorum);
        lines.put("repeats the signer member-29/0", appendSignatureLine(belowQuorum, lastSignature));
        lines.put("its checkpoint is of shard 1", formatLine(otherShard).replace("\"shard\":1", "\"shard\":0"));
        lines.put(
                "the signature of member 0 is invalid",
                formatLine(new Receipt(
                        7,
                        LEAVES.get(7),
                        otherShard.proof(),
                        new CertifiedCheckpoint(
                                createReceipt(7, 0, 31).certified().checkpoint(),
                                otherShard.certified().signatures()))));
        lines.put("the inclusion proof of index 6", valid.replace("\"index\":7", "\"index\":6"));
        lines.put(
                "the inclusion proof of index 7",
                valid.replace(
                        LEAVES.get(7).encode().toBase64(),
                        LEAVES.get(8).encode().toBase64()));
        return lines;
    }

    private static String appendSignatureLine(String line, String signatureLine) {
        return line.replace("\"}\n", signatureLine + "\"}\n");
    }

    private static Receipt createReceipt(int index, int shard, int signerCount) {
        Checkpoint checkpoint =
                new Checkpoint(CLUSTER.chain.getOrigin(shard), LEAVES.size(), TREE.computeRoot(), 0, 9, Hash.ZERO);
        return new Receipt(
                index,
                LEAVES.get(index),
                MerkleProofs.buildInclusionProof(TREE, index, LEAVES.size()),
                new CertifiedCheckpoint(checkpoint, CLUSTER.sign(checkpoint.getSignedMessage(), signerCount)));
    }

    private static String formatLine(Receipt receipt) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new ReceiptJson().write(receipt, CLUSTER.chain, output);
        return Bytes.wrap(output.toByteArray()).toUtf8();
    }

    private static Receipt verifyLine(String line) throws VerificationException {
        Receipt receipt = new ReceiptJson().parse(Bytes.fromUtf8(line), CLUSTER.chain);
        receipt.verify(CLUSTER.chain);
        return receipt;
    }
}
