package org.balvane.auditlog.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class LaneHasherTest {
    @Test
    void hashesEveryPaddingLengthInAnyOrderOfCompletion() {
        Random random = new Random(1);
        List<Bytes> messages = new ArrayList<>();
        for (int length = 0; length <= 200; length++) {
            byte[] array = new byte[length % 7 + length];
            random.nextBytes(array);
            messages.add(Bytes.wrap(array, length % 7, length));
        }
        messages.add(Bytes.wrap(new byte[9000]));
        Collections.shuffle(messages, random);

        assertHashes(new LaneHasher(), messages);
    }

    @Test
    void hashesFewerMessagesThanLanesAndMoreAfterAFlush() {
        LaneHasher hasher = new LaneHasher();

        assertHashes(hasher, List.of(Bytes.wrap(new byte[119]), Bytes.fromUtf8("abc")));
        assertHashes(hasher, List.of(Bytes.EMPTY));
    }

    private static void assertHashes(LaneHasher hasher, List<Bytes> messages) {
        byte[] hashes = new byte[messages.size() * Hash.LENGTH];
        for (int index = 0; index < messages.size(); index++) {
            hasher.addMessage(messages.get(index), hashes, index * Hash.LENGTH);
        }
        hasher.flush();
        for (int index = 0; index < messages.size(); index++) {
            assertThat(Hash.readFrom(hashes, index * Hash.LENGTH)).isEqualTo(Hash.compute(messages.get(index)));
        }
    }
}
