package org.balvane.auditlog.format.merkle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Samples;
import org.balvane.auditlog.format.VerificationException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class MerkleProofsTest {
    private static final List<Hash> LEAVES = IntStream.range(0, 40)
            .mapToObj(i -> MerkleHashes.hashLeaf(Bytes.fromUtf8("leaf " + i)))
            .toList();
    private static final MemoryTree TREE = new MemoryTree(LEAVES);

    private interface SampleVerifier {
        void verify(JsonNode sample) throws VerificationException;
    }

    @Test
    void agreesWithSampleInclusionProofs() throws Exception {
        checkSamples(
                "inclusion.jsonl",
                86,
                sample -> MerkleProofs.verifyInclusion(
                        parseHash(sample.get("leafHash")),
                        sample.get("leafIdx").bigIntegerValue().longValue(),
                        sample.get("treeSize").bigIntegerValue().longValue(),
                        parseProof(sample),
                        parseHash(sample.get("root"))));
    }

    @Test
    void agreesWithSampleConsistencyProofs() throws Exception {
        checkSamples(
                "consistency.jsonl",
                97,
                sample -> MerkleProofs.verifyConsistency(
                        sample.get("size1").bigIntegerValue().longValue(),
                        parseHash(sample.get("root1")),
                        sample.get("size2").bigIntegerValue().longValue(),
                        parseHash(sample.get("root2")),
                        parseProof(sample)));
    }

    @Test
    void agreesWithSampleRoots() {
        JsonNode sample = JsonMapper.shared().readTree(Samples.requirePath("merkle/tree.json"));
        List<Hash> leaves = sample.get("leavesHex")
                .valueStream()
                .map(leaf -> MerkleHashes.hashLeaf(Bytes.wrap(HexFormat.of().parseHex(leaf.asString()))))
                .toList();
        for (int size = 0; size <= 8; size++) {
            String expected = sample.get("rootHexBySize").get(size).asString();
            assertThat(MerkleProofs.computeRoot(new MemoryTree(leaves), size)).hasToString(expected);
            assertThat(MerkleFrontier.EMPTY
                            .append(concatenate(leaves.subList(0, size)))
                            .computeRoot())
                    .hasToString(expected);
        }
    }

    @Test
    void everyBuiltProofVerifies() throws Exception {
        for (int size = 1; size <= LEAVES.size(); size++) {
            Hash root = MerkleFrontier.EMPTY
                    .append(concatenate(LEAVES.subList(0, size)))
                    .computeRoot();
            assertThat(MerkleProofs.computeRoot(TREE, size)).isEqualTo(root);
            for (int i = 0; i < size; i++) {
                MerkleProofs.verifyInclusion(
                        LEAVES.get(i), i, size, MerkleProofs.buildInclusionProof(TREE, i, size), root);
                MerkleProofs.verifyConsistency(
                        i + 1,
                        MerkleProofs.computeRoot(TREE, i + 1),
                        size,
                        root,
                        MerkleProofs.buildConsistencyProof(TREE, i + 1, size));
            }
        }
    }

    @Test
    void everyRangeProofYieldsTheInclusionProofsOfItsLeaves() throws Exception {
        for (int size = 1; size <= LEAVES.size(); size++) {
            Hash root = MerkleProofs.computeRoot(TREE, size);
            for (int first = 0; first < size; first++) {
                for (int end = first + 1; end <= size; end++) {
                    SubtreeSource source = RangeProof.build(TREE, first, end, size)
                            .verify(first, concatenate(LEAVES.subList(first, end)), size, root);
                    for (int i = first; i < end; i++) {
                        assertThat(MerkleProofs.buildInclusionProof(source, i, size))
                                .isEqualTo(MerkleProofs.buildInclusionProof(TREE, i, size));
                        assertThat(MerkleProofs.buildConsistencyProof(source, i + 1, size))
                                .isEqualTo(MerkleProofs.buildConsistencyProof(TREE, i + 1, size));
                    }
                }
            }
        }
    }

    @Test
    void rangeProofDependsOnEveryHashAndOnThePosition() {
        Hash root = MerkleProofs.computeRoot(TREE, 37);
        RangeProof proof = RangeProof.build(TREE, 5, 19, 37);
        List<Hash> run = LEAVES.subList(5, 19);
        for (int i = 0; i < run.size(); i++) {
            Bytes altered = concatenate(replaceHash(run, i));
            assertThatThrownBy(() -> proof.verify(5, altered, 37, root)).isInstanceOf(VerificationException.class);
        }
        for (int i = 0; i < proof.subtreeRoots().size(); i++) {
            RangeProof altered = new RangeProof(replaceHash(proof.subtreeRoots(), i));
            assertThatThrownBy(() -> altered.verify(5, concatenate(run), 37, root))
                    .isInstanceOf(VerificationException.class);
        }
        for (long firstIndex : new long[] {-1, 4, 6, 9, 30, Long.MAX_VALUE}) {
            assertThatThrownBy(() -> proof.verify(firstIndex, concatenate(run), 37, root))
                    .isInstanceOf(VerificationException.class);
        }
    }

    private static void checkSamples(String fileName, int expectedCount, SampleVerifier verifier) throws Exception {
        List<String> lines = Files.readAllLines(Samples.requirePath("merkle/" + fileName));
        assertThat(lines).hasSize(expectedCount);
        for (String line : lines) {
            JsonNode sample = JsonMapper.shared().readTree(line);
            boolean rejected = false;
            try {
                verifier.verify(sample);
            } catch (VerificationException | FormatException e) {
                rejected = true;
            }
            assertThat(rejected)
                    .as(sample.get("case").asString())
                    .isEqualTo(sample.get("wantErr").asBoolean());
        }
    }

    private static Hash parseHash(JsonNode node) {
        return Hash.fromBytes(Bytes.fromBase64(node.asString("")));
    }

    private static List<Hash> parseProof(JsonNode sample) {
        return sample.get("proof")
                .valueStream()
                .map(MerkleProofsTest::parseHash)
                .toList();
    }

    private static List<Hash> replaceHash(List<Hash> hashes, int index) {
        List<Hash> copy = new ArrayList<>(hashes);
        copy.set(index, Hash.ZERO);
        return copy;
    }

    private static Bytes concatenate(List<Hash> hashes) {
        Encoder encoder = new Encoder();
        hashes.forEach(encoder::write);
        return encoder.toBytes();
    }
}
