package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes this node's file of a range from cells that its peers rebuild, so that it downloads only what it stores and they share the
 * decoding. Only a whole fragment can be verified. After a false one, the caller decodes the range itself, which shows who lied, so a
 * liar costs one such range. Not thread-safe.
 */
final class AssistedRepair {
    /** With less, the saved traffic is not worth the peers' work. */
    private static final int MIN_SAVING_FACTOR = 4;

    private static final Logger LOG = LoggerFactory.getLogger(AssistedRepair.class);

    private final RangeStore store;
    private final PeerSource peers;
    private final List<Contribution> contributions = new ArrayList<>();
    private MemberSet liars = MemberSet.EMPTY;

    /** The hashes of the cells from {@code firstStripe} on that {@code peer} sent for the file's fragment {@code ordinal}. */
    private record Contribution(int peer, int ordinal, int firstStripe, List<Hash> cellHashes) {}

    AssistedRepair(RangeStore store, PeerSource peers) {
        this.store = store;
        this.peers = peers;
    }

    /** Writes and syncs the temporary file. Returns false if the caller must decode the range and call {@link #excludeLiars}. */
    boolean tryWriteFile(Custody custody, List<Integer> indexes, RangeHeaders headers, Configuration configuration)
            throws IOException, InterruptedException {
        contributions.clear();
        if (custody.code().dataCount() < MIN_SAVING_FACTOR * indexes.size()) {
            return false;
        }
        Disk disk = store.getDisk();
        try (FileChannel channel = disk.open(
                store.prepareTemporaryFile(),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.TRUNCATE_EXISTING)) {
            RangeSummary summary = peers.fetchSummary(custody, configuration);
            Bytes postings = peers.fetchPostings(custody.range());
            List<RangeSummary.Fragment> fragments = writeCells(custody, indexes, channel);
            for (RangeSummary.Fragment fragment : fragments) {
                if (!new MemoryTree(fragment.cellHashes())
                        .computeRoot()
                        .equals(summary.fragmentRoots().get(fragment.index()))) {
                    return false;
                }
            }
            Bytes encodedHeaders = headers.encode();
            for (Bytes part : List.of(
                    postings, encodedHeaders, RangeFile.encodeTail(summary.withOwnParts(fragments, encodedHeaders)))) {
                disk.write(channel, part.asByteBuffer(), channel.size());
            }
            disk.sync(channel);
            return true;
        } catch (HistoryUnavailableException e) {
            LOG.debug("The peers did not rebuild {}: {}", custody.range(), e.getMessage());
            return false;
        }
    }

    /** Stops asking the peers whose cells in the last attempt differ from those of the {@code verified} file. */
    void excludeLiars(RangeSummary verified) {
        for (Contribution contribution : contributions) {
            List<Hash> expected = verified.fragments()
                    .get(contribution.ordinal())
                    .cellHashes()
                    .subList(
                            contribution.firstStripe(),
                            contribution.firstStripe()
                                    + contribution.cellHashes().size());
            if (!expected.equals(contribution.cellHashes()) && !liars.contains(contribution.peer())) {
                LOG.warn(
                        "Member {} sent false cells of {}",
                        contribution.peer(),
                        verified.custody().range());
                liars = liars.with(contribution.peer());
            }
        }
    }

    /** Keeps {@code k} requests outstanding, as many as there are honest holders at least. */
    private List<RangeSummary.Fragment> writeCells(Custody custody, List<Integer> indexes, FileChannel channel)
            throws IOException, InterruptedException {
        List<RangeSummary.Fragment> fragments = indexes.stream()
                .map(index -> new RangeSummary.Fragment(index, new ArrayList<>()))
                .toList();
        List<StripeRun> runs = StripeRun.listLongest(custody);
        int requestCount = runs.size() * indexes.size();
        Deque<Future<Map.Entry<Integer, Bytes>>> answers = new ArrayDeque<>();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        try {
            for (int request = 0; request < requestCount; request++) {
                while (answers.size() < Math.min(custody.code().dataCount(), requestCount - request)) {
                    int next = request + answers.size();
                    MemberSet excluded = liars;
                    answers.add(executor.submit(() -> peers.fetchRebuiltCells(
                            runs.get(next / indexes.size()), indexes.get(next % indexes.size()), excluded)));
                }
                writeAnswer(
                        runs.get(request / indexes.size()),
                        request % indexes.size(),
                        answers.remove().get(),
                        fragments,
                        channel);
            }
            return fragments;
        } catch (ExecutionException e) {
            throw new HistoryUnavailableException(HistoryUnavailableException.Reason.GAP, String.valueOf(e.getCause()));
        } finally {
            executor.shutdownNow();
        }
    }

    /** Each stripe has the cells of all of the file's fragments. */
    private void writeAnswer(
            StripeRun run,
            int ordinal,
            Map.Entry<Integer, Bytes> answer,
            List<RangeSummary.Fragment> fragments,
            FileChannel channel)
            throws IOException {
        Bytes cells = answer.getValue();
        List<Hash> hashes = new ArrayList<>();
        for (int offset = 0; offset < cells.length(); offset += CodeParameters.CELL_BYTES) {
            Bytes cell = cells.slice(offset, Math.min(CodeParameters.CELL_BYTES, cells.length() - offset));
            hashes.add(MerkleHashes.hashLeaf(cell));
            store.getDisk()
                    .write(
                            channel,
                            cell.asByteBuffer(),
                            (long) fragments.size() * (run.getFragmentOffset() + offset)
                                    + (long) ordinal * cell.length());
        }
        fragments.get(ordinal).cellHashes().addAll(hashes);
        contributions.add(new Contribution(answer.getKey(), ordinal, run.firstStripe(), hashes));
        if (contributions.size() % 4 == 0) {
            // One long sync would delay those of the log.
            store.getDisk().sync(channel);
        }
    }
}
