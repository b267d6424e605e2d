package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.Period;
import org.balvane.auditlog.client.seal.Disclosure;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.merkle.RangeProof;
import org.balvane.auditlog.transport.api.LogExcerpt;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Member 0 holds every key of epoch 0. Index 0 was saved in that epoch, and index 1 after all keys were replaced. */
final class RetiredKeyTest extends ClientTestBase {
    private static final Response PRUNED = new Response.Refusal(RefusalReason.PRUNED, "its archive is A");

    @BeforeEach
    void fillLog() throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("a"));
        shard.rotateSigningKeys();
        shard.closeWindow(9000);
        shard.addEntries(OTHER_PRODUCER, createEntries("b"));
    }

    @Test
    void forgedLogIsNotReturned() throws Exception {
        Entry entry = createEntry("forged");
        CertifiedRange range = forgeRange(
                1, new Leaf(OTHER_PRODUCER, 0, Hash.ZERO, Hash.compute(entry.data()), entry.key()).computeHash(), 1);
        Response.Page page = new Response.Page(
                new Response.Head(range.last().toCertifiedCheckpoint(), List.of()),
                new LogExcerpt(
                        List.of(new LogExcerpt.Run(OTHER_PRODUCER, ProducerState.INITIAL, List.of(entry))),
                        new RangeProof(List.of()),
                        range));
        setLie(0, Response.Page.class, _ -> page);

        assertThat(readEntry(0).getData().toUtf8()).isEqualTo("a");
    }

    @Test
    void forgedTimeUnderTheTrueHeadIsNotReturned() throws Exception {
        setLie(
                0,
                Response.Page.class,
                honest -> replaceHeaders(
                        honest,
                        forgeRange(2, honest.head().certified().checkpoint().treeRoot(), 1)));

        assertThat(readEntry(1).getTimeMillis()).isEqualTo(9000);
    }

    @Test
    void forgedTimeBoundaryHidesNoEntry() throws Exception {
        AtomicLong timeMillis = new AtomicLong(100);
        setLie(
                0,
                Response.TimeBoundary.class,
                _ -> new Response.TimeBoundary(forgeRange(2, Hash.ZERO, timeMillis.decrementAndGet())));
        LookupQuery query =
                LookupQuery.forKeys(createEntry("b").key()).withSavePeriod(new Period(Instant.ofEpochSecond(5), null));

        assertThat(client.findMatches(query, _ -> {}).matchCount()).isEqualTo(2);
    }

    @Test
    void trueHeadersOfTheRetiredEpochAreAccepted() throws Exception {

        assertThat(readEntry(0).getTimeMillis()).isEqualTo(1000);
    }

    @Test
    void headersOfTwoEpochsCostOnlyAFailover() throws Exception {
        setLie(
                0,
                Response.Page.class,
                honest -> replaceHeaders(
                        honest,
                        new CertifiedRange(
                                honest.excerpt().headers().getHeaders(),
                                shard.findTimeBoundary(9000).headers().last())));

        assertThat(Disclosure.format(readEntry(0), Opener.EMPTY, shard.chain)).contains("member-1");
    }

    private LogEntry readEntry(long index) throws Exception {
        try (LogReader reader = client.read(0, ReadOptions.from(index))) {
            return reader.readSingleEntry();
        }
    }

    private static Response.Page replaceHeaders(Response.Page page, CertifiedRange headers) {
        return new Response.Page(
                page.head(),
                new LogExcerpt(page.excerpt().runs(), page.excerpt().proof(), headers));
    }

    private CertifiedRange forgeRange(long treeSize, Hash treeRoot, long timeMillis) {
        BlockHeader parent = createHeader(100, Hash.ZERO, 0, Hash.ZERO, timeMillis);
        return new CertifiedRange(
                List.of(parent),
                shard.network.keys.certify(createHeader(101, parent.computeHash(), treeSize, treeRoot, timeMillis)));
    }

    private BlockHeader createHeader(long height, Hash parentHash, long treeSize, Hash treeRoot, long timeMillis) {
        return new BlockHeader(
                shard.chain.getOrigin(0),
                new Leadership(0, 1, 0, 1, 1),
                height,
                parentHash,
                new PayloadDescriptor(Hash.ZERO, 0, 0, Hash.ZERO),
                new LedgerSummary(treeSize, treeRoot, Hash.ZERO, timeMillis, 1, MemberSet.EMPTY, MemberSet.EMPTY),
                Handover.NONE);
    }

    @Test
    void entryOfTheRetiredEpochIsReadFromTheOnlyNodeThatRetainsIt() throws Exception {
        for (int member = 0; member < 3; member++) {
            setLie(member, Response.Page.class, _ -> new Response.Refusal(RefusalReason.PRUNED, "its archive is A"));
        }

        assertThat(readEntry(0).getData().toUtf8()).isEqualTo("a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatWithholdsItsChainCostsOnlyAFailover(boolean refuses) throws Exception {
        AtomicBoolean hasServedPage = new AtomicBoolean();
        shard.lies.put(0, response -> switch (response) {
            case Response.Page _ when hasServedPage.getAndSet(true) -> PRUNED;
            case Response.TimeBoundary _ -> refuses ? PRUNED : null;
            default -> response;
        });
        setLie(1, Response.Page.class, page -> hasServedPage.get() ? page : PRUNED);
        setLie(2, Response.Page.class, _ -> PRUNED);
        setLie(3, Response.Page.class, _ -> PRUNED);

        assertThat(readEntry(0).getData().toUtf8()).isEqualTo("a");
    }

    @Test
    void onlyNodeThatRetainsAnEntryCannotForgeItsTime() {
        setLie(
                0,
                Response.Page.class,
                honest -> replaceHeaders(
                        honest,
                        forgeRange(2, honest.head().certified().checkpoint().treeRoot(), 1)));
        for (int member = 1; member < MockShard.MEMBER_COUNT; member++) {
            setLie(member, Response.Page.class, _ -> new Response.Refusal(RefusalReason.PRUNED, "its archive is A"));
        }

        assertThatThrownBy(() -> {
                    try (LogReader reader = client.read(0, ReadOptions.from(0).withMember(0))) {
                        reader.readNext();
                    }
                })
                .hasMessageContaining("the headers do not continue");
    }
}
