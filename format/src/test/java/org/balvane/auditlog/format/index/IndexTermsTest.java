package org.balvane.auditlog.format.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.junit.jupiter.api.Test;

final class IndexTermsTest {
    private static final List<Entry> ENTRIES = List.of(
            seal(1),
            seal(1),
            seal(2),
            new Entry(Bytes.fromUtf8("Patient/1"), Bytes.fromUtf8("text")),
            seal(2),
            new Entry(Bytes.EMPTY, Bytes.fromUtf8("AuditEvent")),
            new Entry(Bytes.EMPTY, Entry.SEALED_PREFIX),
            new Entry(Bytes.EMPTY, Entry.SEALED_PREFIX));

    @Test
    void readingABlockGivesTheLeavesAndTermsOfEachBundle() {
        Bundle signed = Bundle.sign(
                new Origin(Hash.ZERO, 0), new ProducerId(0, 0, 0), ProducerState.INITIAL, ENTRIES, Ed25519.generate());

        Payload read = Decoder.decode(new Payload(List.of(), List.of(signed, signed)).encode(), Payload::readAndHash);

        for (Bundle bundle :
                List.of(signed, read.bundles().getFirst(), read.bundles().getLast())) {
            IndexTerms terms = bundle.getIndexTerms();
            for (int index = 0; index < ENTRIES.size(); index++) {
                assertThat(bundle.getLeafHash(index))
                        .isEqualTo(signed.getLeaf(index).computeHash());
                assertThat(terms.getKeyHash(index))
                        .isEqualTo(Hash.compute(ENTRIES.get(index).key()).word0());
            }
            assertThat(IntStream.range(0, ENTRIES.size()).filter(terms::repeatsSeal))
                    .containsExactly(1);
            assertThat(IntStream.range(0, ENTRIES.size()).mapToObj(terms::findPlaintextClass))
                    .containsExactly(
                            null, null, null, EntryClass.PATIENT_RECORD, null, EntryClass.UNDECLARED, null, null);
        }
    }

    private static Entry seal(int tagSecretId) {
        return new Entry(
                Bytes.fromUtf8("tag-" + tagSecretId),
                new Encoder()
                        .writeRaw(Entry.SEALED_PREFIX)
                        .writeU8(SealHeader.VERSION_WITH_CLASS)
                        .writeU32(0)
                        .writeEnum(EntryClass.EVENT)
                        .writeU32(tagSecretId)
                        .toBytes());
    }
}
