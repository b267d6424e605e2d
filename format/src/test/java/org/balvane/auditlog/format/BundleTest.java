package org.balvane.auditlog.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.junit.jupiter.api.Test;

class BundleTest {
    private final TestCluster cluster = new TestCluster(4, 2);
    private final Committee committee = cluster.chain.getCommittee(0);
    private final Ed25519 key = Ed25519.importPrivateKey(Ed25519.generate().exportPrivateKey());

    private Bundle sign(ProducerState start, String... texts) {
        List<Entry> entries = Stream.of(texts)
                .map(text -> new Entry(Bytes.fromUtf8("key"), Bytes.fromUtf8(text)))
                .toList();
        return Bundle.sign(committee.origin(), new ProducerId(1, 2, 3), start, entries, key);
    }

    @Test
    void concatenationEqualsOneBundleOfAllEntries() {
        Bundle first = sign(ProducerState.INITIAL, "a", "b");
        Bundle joined = Bundle.concatenate(List.of(first, sign(first.getEnd(), "c")));
        assertThat(joined).isEqualTo(sign(ProducerState.INITIAL, "a", "b", "c"));
        assertThat(Decoder.decode(joined.encode(), Bundle::readFrom).getLeafHashes())
                .isEqualTo(joined.getLeafHashes());
        assertThat(joined.encode().length()).isEqualTo(joined.getEncodedLength());
    }

    @Test
    void aParsedBundleHasTheHashOfEachLeaf() {
        Bundle bundle = sign(sign(ProducerState.INITIAL, "first").getEnd(), "0123456789abcdefghij".split("(?<=.)"));

        Bundle read = Decoder.decode(bundle.encode(), Bundle::readFrom);

        assertThat(read).isEqualTo(bundle);
        assertThat(read.getLeafHashes().length()).isEqualTo(20 * Hash.LENGTH);
        for (int index = 0; index < 20; index++) {
            assertThat(read.getLeafHash(index)).isEqualTo(bundle.getLeaf(index).computeHash());
        }
    }

    @Test
    void parsedEntriesEqualTheSignedOnesAtAnyOffsetOfTheInput() {
        List<Entry> entries = List.of(
                new Entry(Bytes.EMPTY, Bytes.fromUtf8("a")),
                new Entry(Bytes.wrap(new byte[Limits.MAX_KEY_BYTES]), Bytes.wrap(new byte[Limits.MAX_ENTRY_BYTES])),
                new Entry(Bytes.fromUtf8("key"), Bytes.fromUtf8("data")));
        Bytes encoded = Bundle.sign(committee.origin(), new ProducerId(1, 2, 3), ProducerState.INITIAL, entries, key)
                .encode();
        Bytes input = new Encoder().writeU32(7).writeRaw(encoded).toBytes().slice(Integer.BYTES, encoded.length());

        Bundle parsed = Decoder.decode(input, Bundle::readFrom);

        assertThat(parsed.getEntries()).isEqualTo(entries);
        assertThat(parsed.getEncodedLength()).isEqualTo(encoded.length());
        assertThat(parsed.encode()).isEqualTo(encoded);
    }

    @Test
    void rejectsAnEntryCountThatTheInputCannotHold() {
        Bytes input = new Encoder()
                .write(new ProducerId(1, 2, 3))
                .write(ProducerState.INITIAL)
                .writeU32(Limits.MAX_BLOCK_ENTRY_COUNT)
                .toBytes();

        assertThatThrownBy(() -> Decoder.decode(input, Bundle::readFrom))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining("expected " + 7 * Limits.MAX_BLOCK_ENTRY_COUNT + " more bytes");
    }

    @Test
    void extendsEachFrontierItIsGiven() {
        Bundle bundle = sign(ProducerState.INITIAL, "a", "b", "c");
        MerkleFrontier first = MerkleFrontier.EMPTY.append(Hash.ZERO.toBytes());
        MerkleFrontier second =
                MerkleFrontier.EMPTY.append(bundle.getLeafHash(0).toBytes());

        for (MerkleFrontier frontier : List.of(first, first, second, first)) {
            MerkleFrontier extended = frontier.append(bundle.getLeafHashes());
            assertThat(Bundle.extendTree(frontier, List.of(bundle)).end()).isEqualTo(extended);
            for (Bundle next : List.of(sign(bundle.getEnd(), "d"), sign(bundle.getEnd(), "e"))) {
                assertThat(Bundle.extendTree(frontier, List.of(bundle, next)).end())
                        .isEqualTo(extended.append(next.getLeafHashes()));
            }
        }
    }

    @Test
    void continuationKeepsTheSignatureValid() {
        Bundle suffix = sign(ProducerState.INITIAL, "a", "b", "c")
                .findContinuation(sign(ProducerState.INITIAL, "a").getEnd());
        assertThat(suffix.getFirstSequence()).isEqualTo(1);
        assertThat(Decoder.decode(suffix.encode(), Bundle::readFrom).isSignedBy(key.getPublicKey(), committee))
                .isTrue();
    }

    @Test
    void duplicateGapAndConflictHaveNoContinuation() {
        Bundle bundle = sign(ProducerState.INITIAL, "a", "b");
        assertThat(bundle.findContinuation(bundle.getEnd())).isNull();
        assertThat(sign(bundle.getEnd(), "c").findContinuation(ProducerState.INITIAL))
                .isNull();
        assertThat(bundle.findContinuation(sign(ProducerState.INITIAL, "x").getEnd()))
                .isNull();
    }

    @Test
    void signatureCoversEveryByteAndTheShard() {
        Bundle bundle = sign(ProducerState.INITIAL, "a", "b");
        assertThat(bundle.isSignedBy(key.getPublicKey(), cluster.chain.getCommittee(1)))
                .isFalse();
        for (int offset = 0; offset < bundle.getEncodedLength(); offset++) {
            byte[] altered = bundle.encode().toByteArray();
            altered[offset] ^= 1;
            assertThat(isAccepted(altered)).as("offset %d", offset).isFalse();
        }
    }

    private boolean isAccepted(byte[] encoded) {
        try {
            return Decoder.decode(Bytes.wrap(encoded), Bundle::readFrom).isSignedBy(key.getPublicKey(), committee);
        } catch (FormatException e) {
            return false;
        }
    }
}
