package org.balvane.auditlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FeedbackTest {
    @Property(tries = 100)
    void acceptsEachBatchAtMostOnceAndAcknowledgesOnlyThose(@ForAll long seed) {
        Random random = new Random(seed);
        Feedback feedback = Feedback.NONE;
        Set<Integer> accepted = new HashSet<>();
        for (int i = 0; i < 1000; i++) {
            int newest = feedback.newestBatch();
            int number = Math.max(1, newest + random.nextInt(-70, random.nextInt(20) == 0 ? 200 : 5));
            boolean isInWindow = number > newest - 64;
            assertThat(feedback.contains(number)).isEqualTo(isInWindow && accepted.contains(number));
            assertThat(feedback.isFresh(number)).isEqualTo(isInWindow && !accepted.contains(number));
            if (feedback.isFresh(number)) {
                accepted.add(number);
                feedback = feedback.withBatch(number, 0);
            }
        }
    }
}
