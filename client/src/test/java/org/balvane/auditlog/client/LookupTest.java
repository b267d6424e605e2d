package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.balvane.auditlog.client.lookup.KeyMatcher;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.client.seal.Disclosure;
import org.balvane.auditlog.client.seal.EntryPrinter;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.client.seal.SpooledSeal;
import org.balvane.auditlog.client.seal.Version1Seals;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LookupTest extends ClientTestBase {
    /** Lies inside an outage from log time 3000 to 90000, after which the entries at indexes 2 to 4 were saved. */
    private static final KeyQuery QUERY = new KeyQuery(Bytes.fromUtf8("key"), 80_000, 90_000);

    private static final KeyQuery OPEN_ENDED_QUERY = new KeyQuery(QUERY.key(), 0, KeyQuery.END_OF_TIME_MILLIS);
    private static final ProducerId GATEWAY_PRODUCER = new ProducerId(1, 0, ProducerStream.FIRST_RESERVED_STREAM);
    private static final ProducerId CURRENT_GATEWAY_PRODUCER =
            new ProducerId(1, 0, ProducerStream.FIRST_GATEWAY_STREAM);

    private final List<Long> found = new ArrayList<>();

    @BeforeEach
    void fillLog() {
        shard.addEntries(OTHER_PRODUCER, createEntries("a", "b"));
        shard.closeWindow(3000);
        shard.addEntries(
                OTHER_PRODUCER,
                List.of(createEntry("c"), new Entry(Bytes.fromUtf8("other"), Bytes.fromUtf8("d")), createEntry("e")));
        // The clocks of this window were signed before the outage.
        shard.closeWindow(5000);
        shard.closeWindow(90_000);
        shard.addEntries(OTHER_PRODUCER, createEntries("f"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 3, 5, 6})
    void aFalseMatchCostsOnlyAFailover(long falseIndex) throws Exception {
        setLie(
                0,
                Response.KeyMatches.class,
                honest -> new Response.KeyMatches(honest.startIndex(), List.of(falseIndex), honest.nextIndex()));

        client.openLookup(QUERY).searchIndex(this::collectIndexes);

        assertThat(found).containsExactly(2L, 4L);
    }

    @Test
    void aHomeNodeWithoutTheIndexIsReplacedByReadsThatCarryNoKey() throws Exception {
        client.getConfig().getSealingDirectory().createTagSecret();
        Set<Integer> askedMembers = ConcurrentHashMap.newKeySet();
        for (int member : List.of(0, 1, 2, 3)) {
            setLie(member, Response.KeyMatches.class, _ -> {
                askedMembers.add(member);
                return new Response.Refusal(RefusalReason.HISTORY_MISSING, "gap");
            });
        }

        client.openLookup(QUERY).searchIndex(this::collectIndexes);

        assertThat(found).containsExactly(2L, 4L);
        assertThat(askedMembers).containsExactly(0);
    }

    @Test
    void aFaultyMemberDoesNotHideThatAllOthersHavePruned() {
        for (int member = 0; member < 3; member++) {
            setLie(member, Response.Page.class, _ -> new Response.Refusal(RefusalReason.PRUNED, "its archive is A"));
        }
        setLie(3, Response.Page.class, _ -> new Response.Refusal(RefusalReason.OVERLOADED, "busy"));

        assertThatThrownBy(() -> client.openLookup(QUERY).scanRange(this::collectIndexes))
                .isInstanceOf(PrunedException.class)
                .hasMessageContainingAll("its archive is A", "gave no valid answer");
    }

    @Test
    void aSearchThatMakesNoProgressCostsOnlyAFailover() throws Exception {
        setLie(0, Response.KeyMatches.class, _ -> new Response.KeyMatches(0, List.of(), 0));

        client.openLookup(QUERY).searchIndex(this::collectIndexes);

        assertThat(found).containsExactly(2L, 4L);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2000, 4000, 90_000, 99_000})
    void aScanIsCompleteWhereverANodeClaimsThatTheRangeStarts(long falseTimeMillis) throws Exception {
        setLie(0, Response.TimeBoundary.class, _ -> shard.findTimeBoundary(falseTimeMillis));

        LookupVerdict verdict = client.openLookup(QUERY).scanRange(this::collectIndexes);

        assertThat(found).containsExactly(2L, 4L);
        assertThat(verdict.formatLine(String::valueOf))
                .contains("2 with a log time before the range")
                .endsWith("provably complete");
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1000, 0", "5000, 0", "5001, 2", "90000, 2", "90001, 5", "999000, 5"})
    void anEntryMatchesUntilTheSecondWindowAfterItsOwn(long sinceMillis, long firstIndex) throws Exception {
        KeyLookup lookup = client.openLookup(new KeyQuery(QUERY.key(), sinceMillis, KeyQuery.END_OF_TIME_MILLIS));
        List<Long> expected = Stream.of(0L, 1L, 2L, 4L, 5L)
                .filter(index -> index >= firstIndex)
                .toList();

        lookup.scanRange(this::collectIndexes);
        assertThat(found).isEqualTo(expected);
        found.clear();
        assertThat(lookup.searchIndex(this::collectIndexes).isComplete()).isFalse();
        assertThat(found).isEqualTo(expected);
    }

    @Test
    void aScanIsCompleteOnlyIfItOpensEverySealedEntry(@TempDir Path directory) throws Exception {
        for (int member = 2; member <= 3; member++) {
            SealingDirectory keys = new SealingDirectory(
                    directory.resolve("member" + member), Author.fromEpoch(shard.chain, 0, member));
            keys.createKeys("member" + member);
            keys.createTagSecret();
            Sealer sealer = keys.createSealer(1);
            shard.addEntries(
                    new ProducerId(member, 0, 0),
                    List.of(
                            sealer.seal(createEntry("g")),
                            sealer.seal(new Entry(Bytes.fromUtf8("other"), Bytes.fromUtf8("h")))));
        }
        KeyQuery query = new KeyQuery(QUERY.key(), 99_000, KeyQuery.END_OF_TIME_MILLIS);

        assertThat(scanRange(query))
                .startsWith("1 entries")
                .contains("4 sealed entries; entries of members 2, 3 may be missing")
                .doesNotContain("complete");
        copyKey(directory.resolve("member2/tag.secret"));
        assertThat(scanRange(query))
                .startsWith("2 entries")
                .contains("entries of members 2, 3 may be missing, unless they were tagged")
                .doesNotContain("complete");
        assertThat(client.openLookup(query).searchIndex(_ -> {}).formatLine(String::valueOf))
                .startsWith("2 entries")
                .contains("only under 1 member's tag secret;");
        copyKey(directory.resolve("member2/member2.identity"));
        assertThat(scanRange(query))
                .startsWith("2 entries")
                .contains("2 sealed entries; entries of member 3 may be missing")
                .doesNotContain("complete");
        copyKey(directory.resolve("member3/member3.identity"));
        assertThat(scanRange(query)).startsWith("3 entries").endsWith(": provably complete");
    }

    @Test
    void copiedTagIsNoMatchAndExcusesNoMember(@TempDir Path directory) throws Exception {
        client.getConfig().getSealingDirectory().createTagSecret();
        Bytes tag = client.getConfig().getSealingDirectory().createTagger(1).computeTag(QUERY.key());
        Entry sealed = createKeys(new SealingDirectory(directory, Author.fromEpoch(shard.chain, 0, 3)))
                .createSealer(1)
                .seal(createEntry("g"));
        shard.addEntries(new ProducerId(3, 0, 0), List.of(sealed, new Entry(tag, Bytes.fromUtf8("x"))));

        assertThat(scanRange(new KeyQuery(QUERY.key(), 99_000, KeyQuery.END_OF_TIME_MILLIS)))
                .contains("entries of member 3 may be missing")
                .startsWith("1 entries");
    }

    @Test
    void matchUnderOneTagSecretDoesNotCoverAnotherOfTheSameMemberNumber(@TempDir Path directory) throws Exception {
        for (SealingDirectory keys : List.of(
                new SealingDirectory(directory, client.getConfig().getAuthor()),
                client.getConfig().getSealingDirectory())) {
            shard.addEntries(
                    firstProducer, List.of(createKeys(keys).createSealer(1).seal(createEntry("g"))));
        }

        assertThat(scanRange(new KeyQuery(QUERY.key(), 99_000, KeyQuery.END_OF_TIME_MILLIS)))
                .contains("entries of member 0 may be missing");
    }

    @Test
    void noIndexIsAskedForAnotherMembersTag(@TempDir Path directory) throws Exception {
        Set<Integer> askedMembers = ConcurrentHashMap.newKeySet();
        for (int member : List.of(0, 1, 2, 3)) {
            setLie(member, Response.KeyMatches.class, honest -> {
                askedMembers.add(member);
                return honest;
            });
        }
        KeyRing keys = new KeyRing(List.of(createKeys(new SealingDirectory(directory))));

        client.openLookup(QUERY).withMatcher(keys.createMatcher(QUERY.key(), 1)).searchIndex(this::collectIndexes);

        assertThat(found).containsExactly(2L, 4L);
        assertThat(askedMembers).isEmpty();
    }

    @Test
    void copyOfAnotherMembersSealedEntryDoesNotOpen() throws Exception {
        assertCopyDoesNotOpen(createKeys(client.getConfig().getSealingDirectory()));
    }

    @Test
    void copyOfAPredecessorsSealedEntryDoesNotOpen(@TempDir Path directory) throws Exception {
        Author predecessor = Author.fromEpoch(shard.chain, 0, 1);
        SealingDirectory keys = createKeys(new SealingDirectory(directory, predecessor));
        Entry spooled = keys.createSealer(1).sealForSpool(createEntry("g"));
        Entry sealed = SpooledSeal.bindAuthor(spooled, predecessor.computeId());
        shard.addEntries(OTHER_PRODUCER, List.of(sealed));
        Bytes successorId = replaceMember("successor").computeId();
        Entry transferred = SpooledSeal.bindAuthor(spooled, successorId);
        shard.addEntries(OTHER_PRODUCER, List.of(sealed, transferred));
        shard.addEntries(new ProducerId(2, 0, 0), List.of(transferred));
        Opener opener = keys.createOpener();

        List<LogEntry> entries = new ArrayList<>();
        try (LogReader reader = client.read(0, ReadOptions.from(6))) {
            while (entries.size() < 4) {
                entries.addAll(reader.readNext());
            }
        }

        assertThat(entries)
                .extracting(entry -> entry.findMemberName(shard.chain) + " "
                        + opener.open(entry).seal())
                .containsExactly("member-1 OPENED", "successor INVALID", "successor OPENED", "member-2 INVALID");
        assertThatThrownBy(() -> Disclosure.format(entries.get(1), opener, shard.chain))
                .hasMessageContaining("sealed by another member");
        for (LogEntry entry : List.of(entries.get(0), entries.get(2))) {
            assertThat(Disclosure.verify(Bytes.fromUtf8(Disclosure.format(entry, opener, shard.chain)), shard.chain)
                            .entry())
                    .isEqualTo(createEntry("g"));
        }
    }

    /** Returns the new occupant of member number 1. */
    private Author replaceMember(String name) throws Exception {
        List<Member> members = new ArrayList<>(shard.chain.getNewest().members());
        Member old = members.get(1);
        Bytes authority = CertificateAuthority.create(name).getEncodedCertificate();
        members.set(1, new Member(name, old.adminKey(), old.signingKey(), authority, old.addresses()));
        shard.chain = shard.network.createSuccessor(members, List.of());
        return Author.fromEpoch(shard.chain, shard.chain.getEpoch(), 1);
    }

    @Test
    void nodesWithoutTheIndexThatAnswerFirstDoNotFailALookup() throws Exception {
        AtomicBoolean wasPageRequested = new AtomicBoolean();
        for (int number = 0; number < MockShard.MEMBER_COUNT; number++) {
            int member = number;
            shard.lies.put(member, response -> switch (response) {
                case Response.Page _ -> {
                    wasPageRequested.set(true);
                    yield new Response.Refusal(RefusalReason.PRUNED, "its archive is A");
                }
                case Response.KeyMatches _
                when member == 1 || member == 2 -> new Response.Refusal(RefusalReason.PRUNED, "its archive is A");
                case Response.KeyMatches _ when member == 3 && !wasPageRequested.get() -> null;
                default -> response;
            });
        }
        KeyQuery query = new KeyQuery(Bytes.fromUtf8("absent"), 0, KeyQuery.END_OF_TIME_MILLIS);

        assertThat(client.openLookup(query).searchIndex(this::collectIndexes).matchCount())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checksumCollisionOnPrunedNodesCausesAFailoverOnlyWithAnOmission(boolean omitsMatch) throws Exception {
        AtomicBoolean hasFailedOver = new AtomicBoolean();
        // The first member that is asked has not pruned, whichever connection wins.
        AtomicInteger unprunedMember = new AtomicInteger(-1);
        for (int member : List.of(0, 1, 2, 3)) {
            shard.lies.put(member, response -> switch (response) {
                case Response.KeyMatches honest
                when unprunedMember.compareAndSet(-1, member) || unprunedMember.get() == member ->
                    omitsMatch ? new Response.KeyMatches(honest.startIndex(), List.of(2L), honest.nextIndex()) : honest;
                case Response.Page _
                when unprunedMember.get() != member -> {
                    hasFailedOver.set(true);
                    yield new Response.Refusal(RefusalReason.PRUNED, "its archive is A");
                }
                case Response.KeyMatches honest ->
                    new Response.KeyMatches(honest.startIndex(), List.of(2L, 3L, 4L), honest.nextIndex());
                default -> response;
            });
        }

        client.openLookup(QUERY).searchIndex(this::collectIndexes);

        assertThat(found).containsExactly(2L, 4L);
        assertThat(hasFailedOver.get()).as("failover from the unpruned member").isEqualTo(omitsMatch);
    }

    @Test
    void oneIndexCannotOmitAMatchOfAPlaintextKey() throws Exception {
        setLie(
                0,
                Response.KeyMatches.class,
                honest -> new Response.KeyMatches(honest.startIndex(), List.of(), honest.nextIndex()));
        client.openLookup(QUERY).searchIndex(this::collectIndexes);
        assertThat(found).containsExactly(2L, 4L);
    }

    @Test
    void onlyTheOwnNodeIsAskedForTheOwnTag() throws Exception {
        client.getConfig().getSealingDirectory().createTagSecret();
        Set<Integer> askedMembers = ConcurrentHashMap.newKeySet();
        for (int member : List.of(0, 1, 2, 3)) {
            setLie(member, Response.KeyMatches.class, honest -> {
                askedMembers.add(member);
                return honest;
            });
        }

        client.openLookup(QUERY).searchIndex(this::collectIndexes);

        assertThat(found).containsExactly(2L, 4L);
        assertThat(askedMembers).containsExactly(0);
    }

    @Test
    @ExpectedFailure(message = "(?s).*matches of the index.*")
    void indexCannotOmitAMatch() throws Exception {
        setLie(
                0,
                Response.KeyMatches.class,
                honest -> new Response.KeyMatches(honest.startIndex(), List.of(), honest.nextIndex()));
        client.getConfig().getSealingDirectory().createTagSecret();
        client.openLookup(QUERY).searchIndex(this::collectIndexes);
        assertThat(found).as("matches of the index").containsExactly(2L, 4L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGatewaysMalformedRecordWithoutANoticeQualifiesTheVerdict(boolean isSealed, @TempDir Path directory)
            throws Exception {
        SealingDirectory keys = createKeys(new SealingDirectory(directory));
        KeyMatcher matcher = new KeyMatcher(QUERY.key(), List.of(), keys.createOpener());
        for (String record : List.of("{\"p\":1,\"p\":2}", "[WARN] {text", "{\"p\":\"cut")) {
            Entry entry = new Entry(Bytes.fromUtf8("caller"), Bytes.fromUtf8(record));
            shard.addEntries(
                    isSealed ? GATEWAY_PRODUCER : CURRENT_GATEWAY_PRODUCER,
                    List.of(isSealed ? Version1Seals.sealEntry(keys, entry) : entry));

            assertThat(client.openLookup(OPEN_ENDED_QUERY)
                            .withMatcher(matcher)
                            .scanRange(_ -> {})
                            .isComplete())
                    .as(record)
                    .isEqualTo(!isSealed && !record.endsWith("cut"));
        }
    }

    @ParameterizedTest
    @CsvSource({"true, '{\"p\":1.5}', false", "true, [WARN] text, true", "false, '{\"p\":1.5}', true"})
    void sealedJsonOfAnEarlierGatewayQualifiesTheVerdict(boolean isEarlierRelease, String record, boolean isComplete)
            throws Exception {
        Path keys = createKeys(client.getConfig().getSealingDirectory()).path();
        SealingDirectory directory = new SealingDirectory(keys, Author.fromEpoch(shard.chain, 0, 1));
        Entry entry = new Entry(Bytes.fromUtf8("caller"), Bytes.fromUtf8(record));
        shard.addEntries(
                GATEWAY_PRODUCER,
                List.of(
                        isEarlierRelease
                                ? Version1Seals.sealEntry(directory, entry)
                                : directory.createSealer(1).seal(entry)));

        assertThat(client.openLookup(OPEN_ENDED_QUERY).scanRange(_ -> {}).isComplete())
                .isEqualTo(isComplete);
    }

    @Test
    void aGatewaysRecordWithAnUnusableKeyWithoutANoticeQualifiesTheVerdict() throws Exception {
        List<Entry> records = List.of(new Entry(Bytes.fromUtf8("caller"), Bytes.fromUtf8("{\"p\":1.5}")));
        shard.addEntries(CURRENT_GATEWAY_PRODUCER, records);
        shard.addEntries(
                GATEWAY_PRODUCER,
                List.of(GapNotice.create("source", GapNotice.Cause.NOT_WATCHING, 0)
                        .toEntry()));
        assertThat(scanRange(OPEN_ENDED_QUERY)).endsWith("provably complete");

        shard.addEntries(GATEWAY_PRODUCER, records);

        assertThat(scanRange(OPEN_ENDED_QUERY))
                .as("the verdict after an unusable key")
                .doesNotContain("provably complete");
    }

    /** Only spooled requests have a gateway's stream. */
    @Test
    @ExpectedFailure(message = "the verdict after a missed patient")
    void anEarlierGatewaysUnspooledEventWithAMissedPatientQualifiesTheVerdict() throws Exception {
        String event = "{\"resourceType\":\"AuditEvent\",\"patient\":{\"reference\":\"Patient/17/%24everything\"}}";
        shard.addEntries(OTHER_PRODUCER, List.of(new Entry(Bytes.fromUtf8("caller"), Bytes.fromUtf8(event))));

        assertThat(scanRange(new KeyQuery(Bytes.fromUtf8("Patient/17"), 0, KeyQuery.END_OF_TIME_MILLIS)))
                .as("the verdict after a missed patient")
                .doesNotContain("provably complete");
    }

    private void assertCopyDoesNotOpen(SealingDirectory keys) throws Exception {
        List<Entry> sealed = List.of(keys.createSealer(1).seal(createEntry("g")));
        shard.addEntries(firstProducer, sealed);
        shard.addEntries(OTHER_PRODUCER, sealed);
        Opener opener = keys.createOpener();
        try (LogReader reader = client.read(0, ReadOptions.from(6))) {
            List<LogEntry> entries = reader.readNext();
            assertThatThrownBy(() -> Disclosure.format(entries.getLast(), opener, shard.chain))
                    .hasMessageContaining("sealed by another member");
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            new EntryPrinter(output, opener).print(entries);
            assertThat(output.toString(StandardCharsets.UTF_8)).containsSubsequence("opened", "invalid");
        }
    }

    private static SealingDirectory createKeys(SealingDirectory directory) throws IOException {
        directory.createKeys("member");
        directory.createTagSecret();
        return directory;
    }

    private String scanRange(KeyQuery query) throws Exception {
        return client.openLookup(query).scanRange(_ -> {}).formatLine(String::valueOf);
    }

    private void copyKey(Path file) throws IOException {
        Files.copy(
                file,
                Files.createDirectories(client.getConfig().getSealingDirectory().path())
                        .resolve(file.getFileName()));
    }

    private void collectIndexes(List<LogEntry> entries) {
        entries.forEach(entry -> found.add(entry.getIndex()));
    }
}
