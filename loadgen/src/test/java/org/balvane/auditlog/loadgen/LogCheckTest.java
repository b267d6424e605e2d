package org.balvane.auditlog.loadgen;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.VerificationException;
import org.junit.jupiter.api.Test;

final class LogCheckTest {
    private static final ProducerId PRODUCER = new ProducerId(1, 0, 0);

    @Test
    void acceptsLogWithEveryReceiptAmongOtherEntries() {
        assertThatCode(() -> checkLog(
                        createLeaf(4, ""),
                        createLeaf(5, "a"),
                        createLeaf(6, "b"),
                        null,
                        createLeaf(7, "c"),
                        createLeaf(8, "")))
                .doesNotThrowAnyException();
    }

    @Test
    void rejectsMissingAlteredAndMovedEntries() {
        assertThatThrownBy(() -> checkLog(null, createLeaf(5, "a"), createLeaf(6, "b")))
                .isInstanceOf(VerificationException.class);
        assertThatThrownBy(() -> checkLog(null, createLeaf(5, "a"), createLeaf(6, "x"), null, createLeaf(7, "c")))
                .isInstanceOf(VerificationException.class);
        assertThatThrownBy(() -> checkLog(null, createLeaf(5, "a"), null, createLeaf(6, "b"), createLeaf(7, "c")))
                .isInstanceOf(VerificationException.class);
    }

    /** Checks the receipts for the indexes 1, 2 and 4. A null leaf stands for one of another producer. */
    private static void checkLog(Leaf... log) throws VerificationException {
        RunDigest receipts = new RunDigest(0, PRODUCER.toLong(), 5);
        receipts.add(1, createLeaf(5, "a").computeHash());
        receipts.add(2, createLeaf(6, "b").computeHash());
        receipts.add(4, createLeaf(7, "c").computeHash());
        LogCheck check = new LogCheck(List.of(receipts.finish()));
        Leaf foreign = new Leaf(new ProducerId(2, 0, 0), 6, Hash.ZERO, Hash.ZERO, Bytes.EMPTY);
        for (int index = 0; index < log.length; index++) {
            check.addLeaf(index, log[index] == null ? foreign : log[index]);
        }
        check.finish();
    }

    private static Leaf createLeaf(long sequence, String data) {
        return new Leaf(PRODUCER, sequence, Hash.ZERO, Hash.compute(Bytes.fromUtf8(data)), Bytes.EMPTY);
    }
}
