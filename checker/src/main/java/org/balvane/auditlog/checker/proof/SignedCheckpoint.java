package org.balvane.auditlog.checker.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** A C2SP signed note whose signatures are a quorum. */
public final class SignedCheckpoint {
    private static final Pattern TEXT = Pattern.compile("(.+)\n(\\d+)\n(.+)\nblock/v1 (\\d+) (\\d+) .+\n");
    private static final int KEY_ID_LENGTH = 4;

    final String text;
    private final int shard;
    private final long treeSize;
    private final byte[] treeRoot;
    private final long height;

    /** Throws unless a quorum of one of the epochs in {@code log} signed {@code note} for that shard. */
    public SignedCheckpoint(String note, ShardLog log) {
        Matcher fields = TEXT.matcher(note);
        ProofException.requireTrue(fields.lookingAt(), "the checkpoint is malformed");
        ProofException.requireTrue(fields.group(1).equals(log.getOrigin()), "the checkpoint is of another origin");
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
            if (member >= 0) {
                byte[] value = Base64.getDecoder().decode(words[2]);
                byte[] signature = Arrays.copyOfRange(value, KEY_ID_LENGTH, value.length);
                ProofException.requireTrue(signatures.put(member, signature) == null, "a member signed twice");
            }
        }
        epoch.verifyQuorum(text.getBytes(UTF_8), signatures, Epoch.Member::signingKey);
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
