package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard in index order. Every page is verified against a certified checkpoint that extends the previous
 * page's, so a reader can change nodes at any point. Blocking, and not thread-safe.
 */
public final class LogReader implements AutoCloseable {
    static final int MAX_PAGE_BYTES = 4 << 20;

    /** Bounds the time for which one node can withhold new entries from a reader that follows. */
    private static final long CONFIRMATION_INTERVAL_MILLIS = 10_000;

    /** Above the time for which a node holds the request of a reader that follows an idle log. */
    private static final long MAX_ENTRY_WAIT_MILLIS = 2_500;

    private final ShardContext shard;
    private final QuerySession session;
    private final boolean follow;
    private @Nullable CertifiedCheckpoint known;
    private long nextIndex;
    private long endIndex = Long.MAX_VALUE;
    private boolean confirmFreshness;
    private @Nullable Integer dataMember;

    /** The reader needs no quorum up to its tree size. */
    private @Nullable CertifiedCheckpoint presented;

    /** The epoch of the last disaster recovery that the reader has accounted for, or 0. */
    private int recoveryEpoch;

    private boolean isEndUnconfirmed;
    private @Nullable CertifiedCheckpoint confirmed;
    private long confirmedBacklog;
    private long confirmedMillis = Futures.getTimeMillis();

    /** The request for the next page, sent before the current one is verified. */
    private @Nullable PageRequest prefetch;

    /** A request whose answer must extend the tree of {@code base}. */
    private record PageRequest(
            NodeConnection connection, @Nullable CertifiedCheckpoint base, CompletableFuture<Response.Page> page) {}

    LogReader(ShardContext shard, ReadOptions options) throws VerificationException {
        if (options.checkpoint() != null) {
            shard.getVerified().verify(options.checkpoint(), shard.getShard());
        }
        this.shard = shard;
        this.session = new QuerySession(shard, options.member());
        this.follow = options.follow();
        this.nextIndex = options.firstIndex();
        this.confirmFreshness = options.checkpoint() == null;
        this.presented = options.checkpoint();
        this.isEndUnconfirmed = options.checkpoint() == null;
        this.recoveryEpoch =
                presented == null ? shard.getVerified().getConfigurations().findRecoveryEpoch(shard.getShard()) : 0;
    }

    /**
     * Returns the next entries. The list is empty at an end of the log no earlier than that at the first call; a reader that
     * follows waits for an entry instead.
     *
     * @throws UnavailableException if no node answers within the timeout; the call may be repeated
     * @throws LostEntriesException once for each disaster recovery that affects this reader; the next call continues in the restarted log
     * @throws VerificationException if {@link ReadOptions#member} is set and that node's answer is false
     */
    public List<LogEntry> readNext() throws IOException, VerificationException, InterruptedException {
        while (nextIndex < endIndex) {
            if (hasNewRecovery()) {
                adoptRecovery();
            }
            // The first page must extend the confirmed checkpoint, so nothing is returned on one node's word.
            if (isEndUnconfirmed
                    || (follow
                            && nextIndex >= VerifiedState.getTreeSize(presented)
                            && Futures.getTimeMillis() - confirmedMillis >= CONFIRMATION_INTERVAL_MILLIS)) {
                confirmEnd();
                isEndUnconfirmed = false;
            }
            List<LogEntry> entries = session.run(this::readPage, follow ? MAX_ENTRY_WAIT_MILLIS : 0);
            if (!entries.isEmpty()) {
                return entries;
            }
        }
        return List.of();
    }

    /** Downloads only the data of {@code member}. The other entries are still verified, and have empty data. Call it before the first read. */
    public void limitDataToMember(int member) {
        dataMember = member;
    }

    /** For tests of a node: takes the end of the log from the first page, so that a stale answer is returned and not refused. */
    public void skipEndConfirmation() {
        isEndUnconfirmed = false;
    }

    /** Returns only the next entry, or null at the end of the log. The reader returns nothing after it. */
    public @Nullable LogEntry readSingleEntry() throws IOException, VerificationException, InterruptedException {
        endIndex = Math.min(endIndex, nextIndex + 1);
        return readNext().stream().findFirst().orElse(null);
    }

    /** Returns the newest checkpoint that this reader has verified, or null before the first page. */
    public @Nullable CertifiedCheckpoint getCheckpoint() {
        return known;
    }

    @Override
    public void close() {
        session.close();
    }

    private boolean hasNewRecovery() {
        return shard.getVerified().getConfigurations().findRecoveryEpoch(shard.getShard()) > recoveryEpoch;
    }

    /** Forgets the checkpoints that the restarted log does not extend. */
    private void adoptRecovery() throws LostEntriesException {
        ConfigurationChain chain = shard.getVerified().getConfigurations();
        recoveryEpoch = chain.findRecoveryEpoch(shard.getShard());
        long readSize = findRetainedSize(chain, known);
        long presentedSize = findRetainedSize(chain, presented);
        prefetch = null;
        isEndUnconfirmed |= confirmed != null || presentedSize < Long.MAX_VALUE;
        confirmed = null;
        known = readSize < Long.MAX_VALUE ? null : known;
        presented = presentedSize < Long.MAX_VALUE ? null : presented;
        if (nextIndex > readSize || presentedSize < Long.MAX_VALUE) {
            nextIndex = Math.min(nextIndex, readSize);
            throw new LostEntriesException(shard.getShard(), Math.min(readSize, presentedSize));
        }
    }

    /** Returns {@link Long#MAX_VALUE} if nothing under {@code certified} is lost. */
    private long findRetainedSize(ConfigurationChain chain, @Nullable CertifiedCheckpoint certified) {
        return certified == null || chain.isRetained(certified.checkpoint())
                ? Long.MAX_VALUE
                : chain.computeRetainedSize(
                        shard.getShard(),
                        certified.checkpoint().epoch(),
                        certified.checkpoint().treeSize());
    }

    /** Finds a tree size that covers every receipt issued so far. Later pages must come from a node that has reached it. */
    private void confirmEnd() throws IOException, VerificationException, InterruptedException {
        long previousSize = VerifiedState.getTreeSize(confirmed);
        confirmed = LogEndQuery.fetchCheckpoint(shard);
        confirmedMillis = Futures.getTimeMillis();
        confirmFreshness = true;
        prefetch = null;
        long backlog = confirmed.checkpoint().treeSize() - nextIndex;
        if (nextIndex < previousSize && backlog >= confirmedBacklog) {
            session.preferOtherNode();
        }
        confirmedBacklog = backlog;
    }

    private List<LogEntry> readPage(NodeConnection connection)
            throws IOException, VerificationException, InterruptedException {
        if (hasNewRecovery()) {
            return List.of();
        }
        CertifiedCheckpoint newest = shard.getVerified().getNewestCheckpoint(shard.getShard());
        PageRequest request = prefetch != null && prefetch.connection().equals(connection)
                ? prefetch
                : requestPage(connection, known == null ? newest : known, confirmFreshness, nextIndex);
        prefetch = null;
        Response.Page page = session.await(request.page());
        if (hasNewRecovery()) {
            // The node sent the configuration before this page, which need not extend the request's checkpoint.
            return List.of();
        }
        long treeSize = page.head().getTreeSize();
        long pageEnd = nextIndex + (page.excerpt() == null ? 0 : page.excerpt().getEntryCount());
        if (pageEnd < Math.min(endIndex, treeSize)) {
            prefetch = requestPage(connection, page.head().certified(), false, pageEnd);
        }
        CertifiedCheckpoint head = shard.getVerified().verifyHead(page.head(), shard.getShard(), request.base());
        List<LogEntry> entries = shard.createPageVerifier().verifyEntries(head, nextIndex, page.excerpt(), dataMember);
        VerifiedState.requireTreeSize(page.head(), VerifiedState.getTreeSize(entries.isEmpty() ? newest : confirmed));
        new RetiredKeyCheck(shard, session, connection).confirmPage(head, entries);
        if (!follow) {
            endIndex = known == null ? treeSize : endIndex;
            entries = entries.subList(0, Math.clamp(endIndex - nextIndex, 0, entries.size()));
        }
        known = head;
        nextIndex += entries.size();
        if (nextIndex < treeSize) {
            session.recordProgress(entries);
        } else {
            session.resetProgress();
        }
        // A node without new entries may be cut off; it then fails the confirmation and the reader moves on.
        confirmFreshness = entries.isEmpty();
        return entries;
    }

    private PageRequest requestPage(
            NodeConnection connection, @Nullable CertifiedCheckpoint base, boolean confirm, long firstIndex) {
        Freshness freshness = new Freshness(VerifiedState.getTreeSize(base), confirm);
        Request.Read read =
                new Request.Read(freshness, firstIndex, firstIndex + 1 == endIndex ? 0 : MAX_PAGE_BYTES, follow);
        return new PageRequest(
                connection,
                base,
                connection.call(
                        dataMember == null ? read : new Request.ReadMember(read, dataMember), Response.Page.class));
    }
}
