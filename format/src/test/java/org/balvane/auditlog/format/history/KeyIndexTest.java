package org.balvane.auditlog.format.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.RangeProof;
import org.junit.jupiter.api.Test;

class KeyIndexTest {
    private static final int ENTRY_COUNT = 5000;
    private static final long FIRST_INDEX = 700;

    private final Bytes postings = KeyIndex.encodePostings(
            IntStream.range(0, ENTRY_COUNT).mapToLong(offset -> KeyIndex.createPosting(getKey(offset), offset)));
    private final KeyIndex index = KeyIndex.build(postings);
    private final RangeDescriptor range =
            new RangeDescriptor(0, 1, 1, FIRST_INDEX, FIRST_INDEX + ENTRY_COUNT, 0, Hash.ZERO, index.computeRoot());

    @Test
    void provesExactlyTheEntriesOfEachKey() throws Exception {
        for (int number = 0; number < 1100; number++) {
            Bytes key = Bytes.fromUtf8("patient-" + number);
            assertThat(index.prove(key, ENTRY_COUNT, postings::slice).verify(range, key))
                    .containsExactly(IntStream.range(0, ENTRY_COUNT)
                            .filter(offset -> getKey(offset).equals(key))
                            .mapToLong(offset -> FIRST_INDEX + offset)
                            .toArray());
        }
    }

    @Test
    void authenticPagesThatOmitAMatchAreRejected() throws Exception {
        Bytes key = getKey(0);
        KeyIndexProof whole = index.prove(key, ENTRY_COUNT, postings::slice);
        MemoryTree tree =
                new MemoryTree(index.pages().stream().map(KeyIndex.Page::hash).toList());
        for (int page = whole.firstPage(); page < whole.firstPage() + 4; page++) {
            KeyIndexProof partial = new KeyIndexProof(
                    page,
                    postings.slice(page * KeyIndex.PAGE_BYTES, KeyIndex.PAGE_BYTES),
                    RangeProof.build(tree, page, page + 1, index.pages().size()));
            assertThatThrownBy(() -> partial.verify(range, key)).hasMessageContaining("do not enclose");
        }
    }

    @Test
    void anAlteredPostingIsRejected() throws Exception {
        KeyIndexProof proof = index.prove(getKey(1), ENTRY_COUNT, postings::slice);
        byte[] altered = proof.postings().toByteArray();
        altered[7] ^= 1;
        assertThatThrownBy(() -> new KeyIndexProof(proof.firstPage(), Bytes.wrap(altered), proof.proof())
                        .verify(range, getKey(1)))
                .isInstanceOf(VerificationException.class);
    }

    /** Half of the entries have the key of offset 0, whose postings fill several pages. */
    private static Bytes getKey(int offset) {
        return Bytes.fromUtf8("patient-" + (offset % 2 == 0 ? 0 : offset % 1000));
    }
}
