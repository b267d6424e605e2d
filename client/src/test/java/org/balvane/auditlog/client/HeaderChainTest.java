package org.balvane.auditlog.client;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.api.LogExcerpt;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.Test;

final class HeaderChainTest extends ClientTestBase {
    @Test
    void proofThatTimedOutContinuesInTheNextRead() throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("a"));
        for (int window = 1; window <= 6; window++) {
            shard.closeWindow(1000 + window);
        }
        shard.rotateSigningKeys();
        shard.closeWindow(9000);
        AtomicInteger remainingRangeCount = new AtomicInteger();
        shard.lies.put(0, response -> switch (response) {
            case Response.Page page -> shortenHeaders(page);
            case Response.TimeBoundary _ when remainingRangeCount.decrementAndGet() < 0 -> null;
            default -> response;
        });
        for (int member = 1; member < MockShard.MEMBER_COUNT; member++) {
            setLie(member, Response.Page.class, _ -> new Response.Refusal(RefusalReason.PRUNED, "its archive is A"));
        }
        client = shard.openClient(SHORT_TIMEOUT);

        TestNetwork.waitUntil("a read completes the chain", () -> {
            remainingRangeCount.set(4);
            try (LogReader reader = client.read(0, ReadOptions.from(0).withMember(0))) {
                return reader.readSingleEntry() != null;
            } catch (UnavailableException _) {
                return false;
            }
        });
    }

    /** Ends the headers at the entry's block instead of at the end of its epoch, so that the chain has seven ranges. */
    private Response.Page shortenHeaders(Response.Page page) {
        List<BlockHeader> headers = page.excerpt().headers().getHeaders();
        CertifiedRange range = new CertifiedRange(headers.subList(0, 1), shard.network.keys.certify(headers.get(1)));
        return new Response.Page(
                page.head(),
                new LogExcerpt(page.excerpt().runs(), page.excerpt().proof(), range));
    }
}
