package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.Match;
import org.balvane.auditlog.client.lookup.Omission;
import org.balvane.auditlog.client.lookup.Period;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.client.seal.Disclosure;
import org.balvane.auditlog.client.seal.EntryPrinter;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.client.seal.SpooledSeal;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.ProducerId;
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
    private static final LookupQuery QUERY =
            createQuery(80_000).withSavePeriod(new Period(Instant.ofEpochSecond(80), Instant.ofEpochSecond(90)));

    private static final LookupQuery INDEX_QUERY = QUERY.withTrustedIndex();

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

        client.findMatches(INDEX_QUERY, this::collectIndex);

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

        client.findMatches(INDEX_QUERY, this::collectIndex);

        assertThat(found).containsExactly(2L, 4L);
        assertThat(askedMembers).containsExactly(0);
    }

    @Test
    void aFaultyMemberDoesNotHideThatAllOthersHavePruned() throws Exception {
        for (int member = 0; member < 3; member++) {
            setLie(member, Response.Page.class, _ -> new Response.Refusal(RefusalReason.PRUNED, "its archive is A"));
        }
        setLie(3, Response.Page.class, _ -> new Response.Refusal(RefusalReason.OVERLOADED, "busy"));

        assertThat(scanRange(QUERY)).contains("incomplete", "its archive is A", "gave no valid answer");
    }

    @Test
    void aScanNamesThePrunedRangeAndSearchesTheRest() throws Exception {
        shard.prunedSize = 3;

        LookupVerdict verdict = client.findMatches(createQuery(0), this::collectIndex);

        assertThat(found).containsExactly(4L, 5L);
        assertThat(verdict.omissions())
                .extracting(Omission::kind, Omission::index, Omission::count)
                .containsExactly(tuple(Omission.Kind.UNSEARCHED, 0L, 3L));
    }

    @Test
    void aSearchThatMakesNoProgressCostsOnlyAFailover() throws Exception {
        setLie(0, Response.KeyMatches.class, _ -> new Response.KeyMatches(0, List.of(), 0));

        client.findMatches(INDEX_QUERY, this::collectIndex);

        assertThat(found).containsExactly(2L, 4L);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2000, 4000, 90_000, 99_000})
    void aScanIsCompleteWhereverANodeClaimsThatTheRangeStarts(long falseTimeMillis) throws Exception {
        setLie(0, Response.TimeBoundary.class, _ -> shard.findTimeBoundary(falseTimeMillis));

        LookupVerdict verdict = client.findMatches(QUERY, this::collectIndex);

        assertThat(found).containsExactly(2L, 4L);
        assertThat(verdict.formatLine())
                .contains("2 with a log time before the range")
                .endsWith("provably complete");
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1000, 0", "5000, 0", "5001, 2", "90000, 2", "90001, 5", "999000, 5"})
    void anEntryMatchesUntilTheSecondWindowAfterItsOwn(long sinceMillis, long firstIndex) throws Exception {
        LookupQuery query = createQuery(sinceMillis);
        List<Long> expected = Stream.of(0L, 1L, 2L, 4L, 5L)
                .filter(index -> index >= firstIndex)
                .toList();

        client.findMatches(query, this::collectIndex);
        assertThat(found).isEqualTo(expected);
        found.clear();
        assertThat(client.findMatches(query.withTrustedIndex(), this::collectIndex)
                        .isComplete())
                .isFalse();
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
        LookupQuery query = createQuery(99_000);

        assertThat(scanRange(query)).startsWith("1 entries").contains("may be missing (2 of member-2", "2 of member-3");
        copyKey(directory.resolve("member2/tag.secret"));
        assertThat(scanRange(query)).startsWith("2 entries").contains("may be missing (2 of member-2", "2 of member-3");
        assertThat(scanRange(query.withTrustedIndex())).startsWith("2 entries").contains("an unverified index");
        copyKey(directory.resolve("member2/member2.identity"));
        assertThat(scanRange(query)).startsWith("2 entries").contains("may be missing (2 of member-3");
        assertThat(scanRange(query.withMembers("member-2")))
                .startsWith("1 entries")
                .endsWith(": provably complete");
        copyKey(directory.resolve("member3/member3.identity"));
        assertThat(scanRange(query)).startsWith("3 entries").endsWith(": provably complete");
    }

    @Test
    void copiedTagIsNoMatchAndExcusesNoMember(@TempDir Path directory) throws Exception {
        client.getConfig().getSealingDirectory().createTagSecret();
        Bytes tag = client.getConfig()
                .getSealingDirectory()
                .createTagger(1)
                .computeTag(QUERY.keys().getFirst());
        Entry sealed = createKeys(new SealingDirectory(directory, Author.fromEpoch(shard.chain, 0, 3)))
                .createSealer(1)
                .seal(createEntry("g"));
        shard.addEntries(new ProducerId(3, 0, 0), List.of(sealed, new Entry(tag, Bytes.fromUtf8("x"))));

        assertThat(scanRange(createQuery(99_000)))
                .contains("may be missing (1 of member-3")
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

        assertThat(scanRange(createQuery(99_000))).contains("may be missing (1 of member-0");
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

        client.findMatches(INDEX_QUERY, keys, this::collectIndex);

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

    @Test
    void theOwnMemberIncludesWhatItsIdentitiesOpenUnderAnEarlierName(@TempDir Path own, @TempDir Path foreign)
            throws Exception {
        Author earlier = Author.fromEpoch(shard.chain, 0, 1);
        Entry event = new Entry(
                Bytes.fromUtf8("Patient/17"),
                Bytes.fromUtf8("{\"resourceType\":\"AuditEvent\",\"patient\":{\"reference\":\"Patient/17\"}}"));
        for (Path directory : List.of(own, foreign)) {
            Sealer sealer = createKeys(new SealingDirectory(directory, earlier)).createSealer(1);
            shard.addEntries(OTHER_PRODUCER, List.of(sealer.seal(event)));
        }
        shard.addEntries(OTHER_PRODUCER, List.of(new Entry(Bytes.fromUtf8("Patient/18"), Bytes.fromUtf8("read"))));
        SealingDirectory keys = new SealingDirectory(own, replaceMember("reinstated"));
        shard.addEntries(OTHER_PRODUCER, List.of(keys.createSealer(1).seal(event)));

        List<LookupVerdict> verdicts = new ArrayList<>();
        for (String key : List.of("Patient/17", "Patient/18")) {
            LookupQuery query = LookupQuery.forKeys(Bytes.fromUtf8(key))
                    .withOwnMember(shard.chain, 1)
                    .withExcludedSources("*");
            verdicts.add(client.findMatches(query, new KeyRing(List.of(keys)), this::collectIndex));
        }

        assertThat(found).containsExactly(6L, 9L);
        assertThat(verdicts).map(LookupVerdict::isComplete).containsExactly(true, false);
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
        LookupQuery query = LookupQuery.forKeys(Bytes.fromUtf8("absent")).withTrustedIndex();

        assertThat(client.findMatches(query, this::collectIndex).matchCount()).isZero();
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

        client.findMatches(INDEX_QUERY, this::collectIndex);

        assertThat(found).containsExactly(2L, 4L);
        assertThat(hasFailedOver.get()).as("failover from the unpruned member").isEqualTo(omitsMatch);
    }

    @Test
    void oneIndexCannotOmitAMatchOfAPlaintextKey() throws Exception {
        setLie(
                0,
                Response.KeyMatches.class,
                honest -> new Response.KeyMatches(honest.startIndex(), List.of(), honest.nextIndex()));
        client.findMatches(INDEX_QUERY, this::collectIndex);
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

        client.findMatches(INDEX_QUERY, this::collectIndex);

        assertThat(found).containsExactly(2L, 4L);
        assertThat(askedMembers).containsExactly(0);
    }

    @Test
    void indexCannotOmitAMatch() throws Exception {
        setLie(
                0,
                Response.KeyMatches.class,
                honest -> new Response.KeyMatches(honest.startIndex(), List.of(), honest.nextIndex()));
        client.getConfig().getSealingDirectory().createTagSecret();
        client.findMatches(QUERY, this::collectIndex);
        assertThat(found).as("matches of the index").containsExactly(2L, 4L);
    }

    @Test
    void aPatientThatAnEarlierGatewayMissedIsFound() throws Exception {
        String event = "{\"resourceType\":\"AuditEvent\",\"patient\":{\"reference\":\"Patient/17/%24everything\"}}";
        shard.addEntries(OTHER_PRODUCER, List.of(new Entry(Bytes.fromUtf8("caller"), Bytes.fromUtf8(event))));

        client.findMatches(LookupQuery.forKeys(Bytes.fromUtf8("Patient/17")), this::collectIndex);

        assertThat(found).containsExactly(6L);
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

    private static LookupQuery createQuery(long savedSinceMillis) {
        return LookupQuery.forKeys(Bytes.fromUtf8("key"))
                .withSavePeriod(new Period(Instant.ofEpochMilli(savedSinceMillis), null));
    }

    private String scanRange(LookupQuery query) throws Exception {
        return client.findMatches(query, _ -> {}).formatLine();
    }

    private void copyKey(Path file) throws IOException {
        Files.copy(
                file,
                Files.createDirectories(client.getConfig().getSealingDirectory().path())
                        .resolve(file.getFileName()));
    }

    private void collectIndex(Match match) {
        found.add(match.metadata().index());
    }
}
