package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests a gap entry if the data directory may have lost a part of its history. The store knows how far it accounts for each spool
 * producer of its member, and asks who wrote the entries beyond that: see {@link #classifyEntries}. Thread-safe.
 */
public final class ContinuityCheck {
    private static final Logger LOG = LoggerFactory.getLogger(ContinuityCheck.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    /** Keeps the next start from needing entries of other gateways that are pruned by then. */
    private static final Duration ACCOUNTING_INTERVAL = Duration.ofHours(1);

    /** In ascending order of severity. */
    private enum Verdict {
        CONTINUOUS,
        UNKNOWN,
        LOST
    }

    /**
     * How far this store accounts for a producer.
     *
     * @param ownState where its own last entry left the producer, or null unless the log's next entry would be the first unknown one
     */
    private record Account(long nextSequence, @Nullable ProducerState ownState) {}

    private final Database database;
    private final AuditLogClient client;
    private final EarlierProducers producers;
    private final StoreGaps gaps;
    private final @Nullable StoreOrigin origin;
    /** By shard, counts the spools that have not stored their own numbering yet. */
    private final List<CountDownLatch> unnumberedSpools = new ArrayList<>();

    /** Guarded by this. One gap entry of each severity suffices for a process. */
    private Verdict reportedVerdict = Verdict.CONTINUOUS;

    /** {@code origin} is null for a store that an earlier release has created. */
    public ContinuityCheck(
            Database database,
            AuditLogClient client,
            EarlierProducers producers,
            StoreGaps gaps,
            @Nullable StoreOrigin origin) {
        this.database = database;
        this.client = client;
        this.producers = producers;
        this.gaps = gaps;
        this.origin = origin;
        while (unnumberedSpools.size() < client.getShardCount()) {
            unnumberedSpools.add(new CountDownLatch(producers.listCurrent().size()));
        }
    }

    /** Only the directory that was declared as new takes the configured tag, since copied settings would give it to two live stores. */
    StoreTag createTag() {
        return origin != null && origin.kind() != StoreOrigin.Kind.UNSTATED && origin.configuredTag() != null
                ? origin.configuredTag()
                : StoreTag.generateTag();
    }

    /** Must precede each new numbering of a spool as {@code producer}, whose state in the log is {@code end}. */
    void checkOwnProducer(int shard, @Nullable Progress stored, ProducerId producer, ProducerState end)
            throws IOException, VerificationException, InterruptedException {
        Verdict verdict;
        if (stored != null && stored.producer().equals(producer)) {
            verdict = stored.state().equalsIgnoringNonce(end) ? Verdict.CONTINUOUS : Verdict.LOST;
        } else {
            verdict = classifyEntries(shard, producer, end.nextSequence(), stored == null);
        }
        reportVerdict(verdict, describeEntries(shard, producer));
    }

    /**
     * Like {@link #checkOwnProducer}, for a producer that a failover peer uses too. The result must get the leaves that follow this
     * store's own, in order, and reports a session of this store among them.
     */
    Consumer<Leaf> checkSharedProducer(
            int spool, int shard, @Nullable Progress stored, ProducerId producer, ProducerState end)
            throws IOException, VerificationException, InterruptedException {
        if (stored == null && hasOrigin(StoreOrigin.Kind.UNSTATED)) {
            checkOwnProducer(shard, null, producer, end);
        }
        StoreTag tag = StoreTag.find(database, spool, shard);
        if (stored == null || tag == null) {
            return _ -> {};
        }
        AtomicReference<@Nullable Leaf> lastLeaf = new AtomicReference<>();
        return leaf -> {
            if (!leaf.producer().equals(stored.producer())
                    || leaf.sequence() < stored.state().nextSequence()) {
                return;
            }
            Leaf previous = lastLeaf.getAndSet(leaf);
            if (leaf.previousLeafHash().equals(stored.state().lastLeafHash())
                    || (tag.isTagOf(leaf)
                            && (previous == null || !previous.computeHash().equals(leaf.previousLeafHash())))) {
                reportVerdict(Verdict.LOST, describeEntries(shard, leaf.producer()));
            }
        };
    }

    /** Each spool calls it once, when it has stored its first numbering of this process in {@code shard}. */
    void markNumbered(int shard) {
        unnumberedSpools.get(shard).countDown();
    }

    /**
     * Checks the member's other producers in {@code shard} beside the delivery, and then keeps their accounts current.
     *
     * @param hasUnconfirmedInput whether the gateway takes records whose source does not wait for a receipt. Only those can be lost
     *     without a trace in the log
     */
    public void checkForever(int shard, ProducerStream stream, boolean hasUnconfirmedInput)
            throws InterruptedException {
        unnumberedSpools.get(shard).await();
        Bytes checkedKey =
                new Encoder().writeString("origin-checked").writeU16(shard).toBytes();
        boolean isNewStore = origin != null && database.find(Table.DEFAULT, checkedKey) == null;
        for (boolean isChecked = false; ; ) {
            try {
                for (ProducerId producer : stream.fetchReservedProducers(shard).get()) {
                    if (producers.isCurrent(producer)) {
                        continue;
                    }
                    long endSequence = stream.fetchState(shard, producer).get().nextSequence();
                    // While this store runs, no later version of it exists.
                    if (!isChecked) {
                        reportVerdict(
                                classifyEntries(shard, producer, endSequence, isNewStore),
                                describeEntries(shard, producer));
                    }
                    storeAccount(shard, producer, endSequence);
                }
                if (!isChecked) {
                    if (isNewStore && hasUnconfirmedInput && hasOrigin(StoreOrigin.Kind.UNSTATED)) {
                        reportVerdict(
                                Verdict.UNKNOWN,
                                "the data directory was empty at its first start, without the file "
                                        + StoreOrigin.FILE_NAME + " of 'auditlog gateway init'");
                    }
                    database.write(batch -> batch.put(Table.DEFAULT, checkedKey, Bytes.EMPTY));
                    LOG.info("Shard {}: compared the data directory with the log", shard);
                    isChecked = true;
                }
                Thread.sleep(ACCOUNTING_INTERVAL);
            } catch (IOException | VerificationException | ExecutionException e) {
                LOG.debug("Shard {}: cannot yet check the other producers of this member", shard, e);
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    /**
     * Judges the entries of {@code producer} before {@code endSequence} that this store does not account for. They show a loss if
     * this store wrote them, or if a new store finds them under its own producer. Those of a replaced member show none, and neither do
     * those of another store, unless that may be the predecessor of this one. Pruned entries show nothing.
     */
    private Verdict classifyEntries(int shard, ProducerId producer, long endSequence, boolean isNewStore)
            throws IOException, VerificationException, InterruptedException {
        Account account = loadAccount(shard, producer);
        if (account.nextSequence() >= endSequence) {
            return Verdict.CONTINUOUS;
        }
        LogEntry first = findEntry(shard, producer, account.nextSequence());
        if (first != null && isOfThisStore(shard, first.getLeaf(), account, isNewStore)) {
            return Verdict.LOST;
        }
        boolean mayBeOfReplacedMember = hasReplacedMember();
        if (mayBeOfReplacedMember) {
            LogEntry last = findEntry(shard, producer, endSequence - 1);
            if (last != null && !last.findMemberName(client.getConfigurations()).equals(getNewestName())) {
                return Verdict.CONTINUOUS;
            }
            mayBeOfReplacedMember = last == null;
        }
        if (!isNewStore) {
            // A later session of this store can follow that of another under a producer that both have used.
            boolean isShared = producers.isCurrent(producer) || account.ownState() != null;
            return first == null || isShared ? Verdict.UNKNOWN : Verdict.CONTINUOUS;
        }
        if (producers.isCurrent(producer) && !mayBeOfReplacedMember) {
            return Verdict.LOST;
        }
        return hasOrigin(StoreOrigin.Kind.ADDITIONAL) ? Verdict.CONTINUOUS : Verdict.UNKNOWN;
    }

    /** Returns whether {@code leaf} continues a session of this store, or starts one with its tag. */
    private boolean isOfThisStore(int shard, Leaf leaf, Account account, boolean isNewStore) {
        if (account.ownState() != null && account.ownState().lastLeafHash().equals(leaf.previousLeafHash())) {
            return true;
        }
        StoreTag configuredTag = isNewStore && origin != null ? origin.configuredTag() : null;
        return Stream.concat(
                        Stream.ofNullable(configuredTag),
                        listSpools().flatMap(spool -> Stream.ofNullable(StoreTag.find(database, spool, shard))))
                .anyMatch(tag -> tag.isTagOf(leaf));
    }

    /** Returns null if the entry is pruned. */
    private @Nullable LogEntry findEntry(int shard, ProducerId producer, long sequence)
            throws IOException, VerificationException, InterruptedException {
        try {
            return client.findEntry(shard, producer, sequence);
        } catch (PrunedException _) {
            return null;
        }
    }

    private Account loadAccount(int shard, ProducerId producer) {
        // A spool replaces its progress with a final state atomically, so the progress is read first.
        List<ProducerState> ownStates = new ArrayList<>(listSpools()
                .flatMap(spool -> Stream.ofNullable(Progress.find(database, spool, shard)))
                .filter(progress -> progress.producer().equals(producer))
                .map(Progress::state)
                .toList());
        Bytes finalState = database.find(Table.DEFAULT, Progress.encodeFinalStateKey(producer, shard));
        if (finalState != null) {
            ownStates.add(Decoder.decode(finalState, ProducerState::readFrom));
        }
        Bytes checked = database.find(Table.DEFAULT, encodeAccountKey(shard, producer));
        long checkedSequence = checked == null ? 0 : Decoder.decode(checked, Decoder::readU64);
        return ownStates.stream()
                .max(Comparator.comparingLong(ProducerState::nextSequence))
                .filter(state -> state.nextSequence() >= checkedSequence)
                .map(state -> new Account(state.nextSequence(), state))
                .orElse(new Account(checkedSequence, null));
    }

    private void storeAccount(int shard, ProducerId producer, long nextSequence) {
        database.write(batch -> batch.put(
                Table.DEFAULT,
                encodeAccountKey(shard, producer),
                new Encoder(Long.BYTES).writeI64(nextSequence).toBytes()));
    }

    private static Bytes encodeAccountKey(int shard, ProducerId producer) {
        // Earlier releases kept an equal row for each spool. This is that of spool 0.
        return new Encoder()
                .writeString("checked-sequence")
                .write(producer)
                .writeU8(0)
                .writeU16(shard)
                .toBytes();
    }

    private Stream<Integer> listSpools() {
        return IntStream.range(0, producers.listCurrent().size()).boxed();
    }

    private boolean hasOrigin(StoreOrigin.Kind kind) {
        return origin != null && origin.kind() == kind;
    }

    /** Returns whether another member had this one's number. Its successor continues the sequences of its producers. */
    private boolean hasReplacedMember() {
        return IntStream.range(0, client.getConfigurations().getEpoch())
                .filter(epoch -> client.getConfigurations()
                        .getConfiguration(epoch)
                        .isVoter(client.getClientId().member()))
                .anyMatch(epoch -> !getMemberName(epoch).equals(getNewestName()));
    }

    private String getNewestName() {
        return getMemberName(client.getConfigurations().getEpoch());
    }

    private String getMemberName(int epoch) {
        return client.getConfigurations()
                .getConfiguration(epoch)
                .members()
                .get(client.getClientId().member())
                .name();
    }

    private static String describeEntries(int shard, ProducerId producer) {
        return "shard " + shard + " has entries of producer " + producer + " that the data directory does not know";
    }

    private synchronized void reportVerdict(Verdict verdict, String detail) {
        if (verdict.compareTo(reportedVerdict) > 0) {
            Cause cause = verdict == Verdict.LOST ? Cause.STORE_LOST : Cause.HISTORY_UNKNOWN;
            LOG.warn("A {} gap entry follows: {}", cause.getLabel(), detail);
            gaps.requestGap(cause, detail);
            reportedVerdict = verdict;
        }
    }
}
