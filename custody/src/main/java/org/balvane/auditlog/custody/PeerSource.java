package org.balvane.auditlog.custody;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.HistoryUnavailableException;

/** Fetches the parts of coded ranges from the other members, and verifies them. Thread-safe. */
final class PeerSource implements ContentReader.Source {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Headers are the longest answer, and no client waits for them. */
    private static final Duration HEADERS_TIMEOUT = Duration.ofSeconds(30);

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
        if (store.isHeld(number)) {
            try {
                decoder.addCells(store.queryFile(custody, file -> file.readCells(run)));

            } catch (HistoryUnavailableException | VerificationException _) {
                // The store has noted the damage, and one more peer replaces this fragment.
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
    }

    RangeHeaders fetchHeaders(RangeDescriptor range, LedgerState state) throws InterruptedException {
        List<RangeHeaders> result = new ArrayList<>();
        peers.gather(id -> new CustodyMessage.GetHeaders(id, range.number()), 1, HEADERS_TIMEOUT, (_, body) -> {
            RangeHeaders headers = Decoder.decode(body, RangeHeaders::readFrom);
            headers.verify(
                    range, state.getConfigurations(), state.getHeader().origin().shard());
            return result.add(headers);
        });
        return getResult(result, "the headers of " + range);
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
