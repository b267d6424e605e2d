package org.balvane.auditlog.custody;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.KeyIndex;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.HistoryUnavailableException;

/** Fetches the parts of coded ranges from the other members, and verifies them. Thread-safe. */
final class PeerSource implements ContentReader.Source {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** For long or slow answers, for which no client waits. */
    private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(30);

    /** A silent peer delays each poll by this much. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(2);

    private final RangeStore store;
    private final PeerGatherer peers;

    PeerSource(RangeStore store, PeerGatherer peers) {
        this.store = store;
        this.peers = peers;
    }

    @Override
    public void collectCells(StripeRun run, StripeDecoder decoder) throws IOException {
        Custody custody = run.custody();
        long number = custody.range().number();
        RemoteReads.checkAllowed();
        HistoryUnavailableException outage = null;
        if (store.isHeld(number)) {
            try {
                decoder.addCells(store.queryFile(custody, file -> file.readCells(run)));
            } catch (HistoryUnavailableException e) {
                outage = e.getReason() == HistoryUnavailableException.Reason.UNAVAILABLE ? e : null;
            } catch (VerificationException _) {
                // One more peer replaces this fragment, as it does a damaged one.
            }
        }
        try {
            int fragmentsPerPeer = store.getFragments().countPerVoter(custody.code());
            peers.gatherMissing(
                    id -> new CustodyMessage.GetCells(id, number, run.firstStripe(), run.stripeCount()),
                    () -> Math.ceilDiv(decoder.countMissingFragments(), fragmentsPerPeer),
                    TIMEOUT,
                    (_, body) -> decoder.addCells(Cells.decodeList(body)));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while fetching " + custody.range());
        }
        if (outage != null && decoder.countMissingFragments() > 0) {
            throw outage;
        }
    }

    RangeHeaders fetchHeaders(RangeDescriptor range, LedgerState state) throws InterruptedException {
        List<RangeHeaders> result = new ArrayList<>();
        peers.gather(id -> new CustodyMessage.GetHeaders(id, range.number()), 1, REPAIR_TIMEOUT, (_, body) -> {
            RangeHeaders headers = Decoder.decode(body, RangeHeaders::readFrom);
            headers.verify(
                    range, state.getConfigurations(), state.getHeader().origin().shard());
            return result.add(headers);
        });
        return getResult(result, "the headers of " + range);
    }

    /** Returns another member's summary whose shared tables {@code f + 1} voters confirm. */
    RangeSummary fetchSummary(Custody custody, Configuration configuration) throws InterruptedException {
        long number = custody.range().number();
        Map<Bytes, Integer> voterCounts = new HashMap<>();
        peers.gatherMissing(
                id -> new CustodyMessage.GetTables(id, number, CustodyMessage.TablePart.SUMMARY_HASH),
                () -> configuration.getFaultLimit()
                        + 1
                        - voterCounts.values().stream().reduce(0, Math::max),
                TIMEOUT,
                (peer, body) -> configuration.isVoter(peer)
                        && body.length() == Hash.LENGTH
                        && voterCounts.merge(body, 1, Integer::sum) > 0);
        List<RangeSummary> result = new ArrayList<>();
        if (voterCounts.values().stream().anyMatch(count -> count > configuration.getFaultLimit())) {
            peers.gather(
                    id -> new CustodyMessage.GetTables(id, number, CustodyMessage.TablePart.SUMMARY),
                    1,
                    TIMEOUT,
                    (_, body) -> {
                        RangeSummary summary = Decoder.decode(body, RangeSummary::readFrom);
                        if (!summary.custody().equals(custody)
                                || voterCounts.getOrDefault(
                                                summary.computeSharedHash().toBytes(), 0)
                                        <= configuration.getFaultLimit()) {
                            throw new VerificationException(
                                    "too few members confirm the summary of " + custody.range());
                        }
                        return result.add(summary);
                    });
        }
        return getResult(result, "a confirmed summary of " + custody.range());
    }

    Bytes fetchPostings(RangeDescriptor range) throws InterruptedException {
        if (range.getEntryCount() == 0) {
            return Bytes.EMPTY;
        }
        List<Bytes> result = new ArrayList<>();
        peers.gather(
                id -> new CustodyMessage.GetTables(id, range.number(), CustodyMessage.TablePart.POSTINGS),
                1,
                REPAIR_TIMEOUT,
                (_, body) -> {
                    if (!KeyIndex.build(body).computeRoot().equals(range.keyRoot())) {
                        throw new VerificationException("the postings are not those of " + range);
                    }
                    return result.add(body);
                });
        return getResult(result, "the postings of " + range);
    }

    /** Has a peer outside {@code excluded} rebuild the cells of one fragment. Returns that peer and the unverified cells. */
    Map.Entry<Integer, Bytes> fetchRebuiltCells(StripeRun run, int fragmentIndex, MemberSet excluded)
            throws InterruptedException {
        List<Map.Entry<Integer, Bytes>> result = new ArrayList<>();
        peers.gatherFrom(
                peers.getConnectedPeers().filter(peer -> !excluded.contains(peer)),
                id -> new CustodyMessage.GetRebuiltCells(
                        id, run.custody().range().number(), run.firstStripe(), run.stripeCount(), fragmentIndex),
                1,
                REPAIR_TIMEOUT,
                (peer, body) -> {
                    FormatException.checkRange(
                            "the cells' length", body.length(), run.getFragmentLength(), run.getFragmentLength());
                    return result.add(Map.entry(peer, body));
                });
        return getResult(result, "rebuilt cells of " + run.custody().range());
    }

    /** Returns the unverified answers of all other voters that give one in time. */
    List<CustodyMessage.Progress> fetchProgress(LedgerState state) throws InterruptedException {
        List<CustodyMessage.Progress> answers = new ArrayList<>();
        peers.askAll(
                state.getConfigurations().getNewest().getVoters(),
                CustodyMessage.GetProgress::new,
                PROGRESS_TIMEOUT,
                (_, body) -> answers.add(Decoder.decode(body, CustodyMessage.Progress::readFrom)));
        return answers;
    }

    /** Returns at least one statement of {@code series}, from {@code firstNumber} on. */
    List<Custody> fetchStatements(long firstNumber, RangeSeries series) throws InterruptedException {
        List<List<Custody>> result = new ArrayList<>();
        peers.gather(
                id -> new CustodyMessage.GetStatements(id, firstNumber, series.getCount()), 1, TIMEOUT, (_, body) -> {
                    CustodyMessage.Statements batch = Decoder.decode(body, CustodyMessage.Statements::readFrom);
                    batch.verify(firstNumber, series);
                    return result.add(batch.statements());
                });
        return getResult(result, "the statement of range " + firstNumber);
    }

    static <T> T getResult(List<T> result, String subject) {
        if (result.isEmpty()) {
            throw new HistoryUnavailableException(
                    HistoryUnavailableException.Reason.GAP, "no peer supplied " + subject);
        }
        return result.getFirst();
    }
}
