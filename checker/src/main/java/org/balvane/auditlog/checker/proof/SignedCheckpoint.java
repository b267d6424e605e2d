package org.balvane.auditlog.checker.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** A checkpoint whose signatures are a quorum. */
public final class SignedCheckpoint {
    private static final Pattern TEXT = Pattern.compile("(.+)\n(\\d+)\n(.+)\nblock/v1 (\\d+) (\\d+) .+\n");
    private static final int KEY_ID_LENGTH = 4;

    final String text;
    private final int shard;
    private final long treeSize;
    private final byte[] treeRoot;
    private final long height;
    private final List<Integer> signers;

    /** Throws unless a quorum of one of the epochs in {@code log} signed {@code note} for that shard. */
    public SignedCheckpoint(String note, ShardLog log) {
        Matcher fields = TEXT.matcher(note);
        ProofException.requireTrue(fields.lookingAt(), "the checkpoint is malformed");

        text = fields.group();
        shard = log.getShard();
        treeSize = Long.parseLong(fields.group(2));
        treeRoot = Base64.getDecoder().decode(fields.group(3));
        height = Long.parseLong(fields.group(5));
        Epoch epoch = log.getEpoch(Integer.parseInt(fields.group(4)));
        List<String> keyNames = epoch.members.stream()
                .map(member -> member.name() + "/" + shard)
                .toList();
        Map<Integer, byte[]> signatures = new HashMap<>();
        for (String line : note.substring(fields.end() + 1).lines().toList()) {
            String[] words = line.split(" ", -1);
            int member = keyNames.indexOf(words[1]);
            if (member >= 0 && epoch.voters.get(member)) {
                byte[] value = Base64.getDecoder().decode(words[2]);
                byte[] signature = Arrays.copyOfRange(value, KEY_ID_LENGTH, value.length);
                ProofException.requireTrue(signatures.put(member, signature) == null, "a member signed twice");
            }
        }
        signers = verifySignatures(log, epoch, signatures);
    }

    /** Likewise for the canonical encoding of a certified checkpoint. */
    public SignedCheckpoint(byte[] encoding, ShardLog log) {
        Input input = new Input(ByteBuffer.wrap(encoding));
        byte[] genesisHash = input.readHash();
        shard = input.readU16();
        treeSize = input.readU64();
        treeRoot = input.readHash();
        int epoch = input.readU32();
        height = input.readU64();
        text = Header.formatCheckpoint(genesisHash, shard, treeSize, treeRoot, epoch, height, input.readHash());
        signers = verifySignatures(log, log.getEpoch(epoch), input.readMemberSignatures());
    }

    private List<Integer> verifySignatures(ShardLog log, Epoch epoch, Map<Integer, byte[]> signatures) {
        ProofException.requireTrue(text.startsWith(log.getOrigin() + "\n"), "the checkpoint is of another origin");
        epoch.verifyQuorum(text.getBytes(UTF_8), signatures, Epoch.Member::signingKey);
        return List.copyOf(signatures.keySet());
    }

    public List<Integer> getSigners() {
        return signers;
    }

    public long getTreeSize() {
        return treeSize;
    }

    public long getHeight() {
        return height;
    }

    /** Throws unless the proof of {@code receipt} leads from its leaf to this checkpoint's root. */
    public void verifyReceipt(JsonNode receipt) {
        ProofException.requireTrue(receipt.required("shard").asInt() == shard, "the receipt names another shard");
        byte[] root = Hashes.computeRoot(
                Hashes.hashLeaf(receipt.required("leaf").binaryValue()),
                receipt.required("index").asLong(),
                treeSize,
                receipt.required("proof")
                        .valueStream()
                        .map(JsonNode::binaryValue)
                        .toList());
        ProofException.requireTrue(Arrays.equals(root, treeRoot), "the inclusion proof leads to another root");
    }
}
