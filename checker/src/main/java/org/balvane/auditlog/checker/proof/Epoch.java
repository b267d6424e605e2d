package org.balvane.auditlog.checker.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The members and keys of one configuration. Signatures are checked with Bouncy Castle, which the product does not sign with. */
public final class Epoch {
    @SuppressWarnings("ArrayRecordComponent") // Members are never compared.
    record Member(String name, byte[] adminKey, byte[] signingKey) {}

    private static final int EXTENSION_FLAG = 0x8000;
    private static final int MEMBER_SET_LENGTH = 16;
    private static final int RECOVERY_POINT_PREFIX_LENGTH = 62;
    private static final int LOST_SPAN_LENGTH = 32;

    final int number;
    final boolean hasExtension;
    final byte[] previousHash;
    final byte[] message;
    final List<Member> members = new ArrayList<>();
    final BitSet voters = new BitSet();
    private final int shardCount;

    Epoch(Input input) {
        int start = input.getPosition();
        number = input.readU32();
        previousHash = input.readHash();
        int flaggedShardCount = input.readU16();
        shardCount = flaggedShardCount & ~EXTENSION_FLAG;
        hasExtension = flaggedShardCount != shardCount;
        for (int memberCount = input.readU32(); memberCount > 0; memberCount--) {
            members.add(new Member(new String(input.readBytes(), UTF_8), input.readHash(), input.readHash()));
            skipStrings(input, 1);
            skipStrings(input, input.readU32());
        }
        skipStrings(input, 2 * input.readU32());
        input.readSlice(6 * input.readU32());
        voters.set(0, members.size());
        if (hasExtension) {
            voters.andNot(input.readMemberSet());
            for (int settingCount = input.readU32(); settingCount > 0; settingCount--) {
                skipStrings(input, 1);
                input.readU64();
            }
            for (int pointCount = input.readU32(); pointCount > 0; pointCount--) {
                input.readSlice(RECOVERY_POINT_PREFIX_LENGTH);
                input.readSlice(input.readU32() * Hashes.LENGTH);
                input.readSlice(input.readU32() * LOST_SPAN_LENGTH);
            }
        }
        message = createMessage(0, input.copyFrom(start));
    }

    public static Epoch readGenesis(Path file) throws IOException {
        JsonNode json = JsonMapper.shared().readTree(Files.readAllBytes(file)).required("configuration");
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(bytes);
        output.writeInt(json.required("epoch").asInt());
        output.write(json.required("previous_hash").binaryValue());
        output.writeShort(json.required("shard_count").asInt() | (json.has("extension") ? EXTENSION_FLAG : 0));
        output.writeInt(json.required("members").size());
        for (JsonNode member : json.required("members")) {
            writeBytes(output, member.required("name").asString().getBytes(UTF_8));
            output.write(member.required("admin_key").binaryValue());
            output.write(member.required("signing_key").binaryValue());
            writeBytes(output, member.required("tls_authority").binaryValue());
            output.writeInt(member.required("addresses").size());
            for (JsonNode address : member.required("addresses")) {
                writeBytes(output, address.asString().getBytes(UTF_8));
            }
        }
        output.writeInt(json.required("auditors").size());
        for (JsonNode auditor : json.required("auditors")) {
            writeBytes(output, auditor.required("name").asString().getBytes(UTF_8));
            writeBytes(output, auditor.required("tls_authority").binaryValue());
        }
        output.writeInt(json.required("revoked_clients").size());
        for (JsonNode client : json.required("revoked_clients")) {
            output.writeShort(client.required("member").asInt());
            output.writeInt(client.required("number").asInt());
        }
        if (json.has("extension")) {
            // Genesis has no retired member and no recovery point.
            output.write(new byte[MEMBER_SET_LENGTH]);
            JsonNode settings = json.get("extension").required("settings");
            output.writeInt(settings.size());
            for (String name : new TreeSet<>(settings.propertyNames())) {
                writeBytes(output, name.getBytes(UTF_8));
                output.writeLong(settings.get(name).asLong());
            }
            output.writeInt(0);
        }
        return new Epoch(new Input(ByteBuffer.wrap(bytes.toByteArray())));
    }

    public static int computeQuorum(int memberCount) {
        return 2 * memberCount / 3 + 1;
    }

    public String formatHash() {
        return Hashes.formatHex(Hashes.computeHash(message));
    }

    /** Returns the number of voters. */
    public int getMemberCount() {
        return voters.cardinality();
    }

    public int getShardCount() {
        return shardCount;
    }

    /** Returns the ledger version that this genesis names in its {@code previous_hash}. */
    int readInitialLedgerVersion() {
        byte[] marker = "ledger-version".getBytes(UTF_8);
        Input nonce = new Input(ByteBuffer.wrap(previousHash));
        return Arrays.equals(nonce.readRaw(marker.length), marker) ? nonce.readU16() : 1;
    }

    /** Returns {@code prefix(tag)} followed by {@code parts}. */
    static byte[] createMessage(int tag, byte[]... parts) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(1);
        output.write(tag);
        Arrays.stream(parts).forEach(output::writeBytes);
        return output.toByteArray();
    }

    static void verifySignature(byte[] key, byte[] signedMessage, byte[] signature, String subject) {
        ProofException.requireTrue(
                signature.length == Ed25519.SIGNATURE_SIZE
                        && Ed25519.verify(signature, 0, key, 0, signedMessage, 0, signedMessage.length),
                "invalid signature of " + subject);
    }

    /** Reads a SignedConfiguration, and throws unless it extends this one. */
    Epoch readSuccessor(Input input) {
        Epoch next = new Epoch(input);
        ProofException.requireTrue(
                next.number == number + 1 && Arrays.equals(next.previousHash, Hashes.computeHash(message)),
                "a configuration does not extend the chain");
        ProofException.requireTrue(
                next.voters.stream().filter(voters::get).count() >= computeQuorum(next.getMemberCount()),
                "the continuing voters are no quorum of epoch " + next.number);
        verifyQuorum(next.message, input.readMemberSignatures(), Member::adminKey);
        return next;
    }

    Member getMember(int member) {
        ProofException.requireTrue(voters.get(member), "member " + member + " is no voter");
        return members.get(member);
    }

    void verifyQuorum(byte[] signedMessage, Map<Integer, byte[]> signatures, Function<Member, byte[]> selectKey) {
        int quorum = computeQuorum(getMemberCount());
        ProofException.requireTrue(signatures.size() >= quorum, signatures.size() + " signers; expected " + quorum);
        signatures.forEach((member, signature) ->
                verifySignature(selectKey.apply(getMember(member)), signedMessage, signature, "member " + member));
    }

    private static void skipStrings(Input input, int stringCount) {
        for (int index = 0; index < stringCount; index++) {
            input.readSlice(input.readU32());
        }
    }

    private static void writeBytes(DataOutputStream output, byte[] bytes) throws IOException {
        output.writeInt(bytes.length);
        output.write(bytes);
    }
}
