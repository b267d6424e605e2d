package org.balvane.auditlog.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class MemoryBudgetTest {
    private static final int MEBIBYTE = 1 << 20;

    private final MemoryBudget budget = new MemoryBudget();

    @Test
    void letsAdmittedRequestsFinishThatTogetherExceedIt() throws Exception {
        int requestCount = 7;
        CyclicBarrier allAdmitted = new CyclicBarrier(requestCount);
        Callable<Void> request = () -> {
            MemoryBudget.Reservation reservation = createReservation();
            try {
                reservation.add(100 * MEBIBYTE);
                allAdmitted.await();
                reservation.add(600 * MEBIBYTE);
                assertThat(budget.getUsedBytes()).isLessThan(2L * 768 * MEBIBYTE);
                MemoryBudget.Reservation small = createReservation();
                small.add(MEBIBYTE);
                small.release();
                return null;
            } finally {
                reservation.release();
            }
        };

        ExecutorService parsers = Executors.newVirtualThreadPerTaskExecutor();
        List<Future<Void>> results = Stream.generate(() -> parsers.submit(request))
                .limit(requestCount)
                .toList();
        for (Future<Void> result : results) {
            result.get(1, TimeUnit.MINUTES);
        }
        parsers.close();
        assertThat(budget.getUsedBytes()).isZero();
    }

    private MemoryBudget.Reservation createReservation() {
        return budget.openAccount(() -> {}).createReservation();
    }
}
