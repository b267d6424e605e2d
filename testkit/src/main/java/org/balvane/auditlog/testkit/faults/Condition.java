package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.balvane.auditlog.launcher.NodeId;

/** A property that some nodes must have. */
interface Condition {
    Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Returns the nodes that lack the property now. Throws if the cluster gives no answer. */
    List<NodeId> findFailingNodes(Testbed testbed) throws IOException;

    default void waitUntilTrue(Testbed testbed, Duration timeout) throws ExpectationException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            String problem;
            try {
                List<NodeId> failing = findFailingNodes(testbed);
                if (failing.isEmpty()) {
                    testbed.printProgress("  true after " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
                    return;
                }
                problem = "still false for " + failing;
            } catch (IOException e) {
                problem = e.toString();
            }
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new ExpectationException(problem);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    default void requireThroughout(Testbed testbed, Duration duration)
            throws ExpectationException, IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            List<NodeId> failing = findFailingNodes(testbed);
            if (!failing.isEmpty()) {
                throw new ExpectationException("false for " + failing);
            }
            if (System.nanoTime() - startNanos >= duration.toNanos()) {
                return;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
