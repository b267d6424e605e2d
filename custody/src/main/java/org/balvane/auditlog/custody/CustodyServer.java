package org.balvane.auditlog.custody;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.custody.index.LookupIndex;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.index.PostingProof;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.HistoryUnavailableException;

/** Computes the answers to the peers' requests. Thread-safe. */
final class CustodyServer {
    /** What a request costs at least, so that small answers cannot keep the disk busy. */
    private static final int REQUEST_COST_BYTES = 64 << 10;

    private final RangeStore store;
    private final LookupIndex index;
    private final HistoryMaintenance maintenance;
    private final PeerSource peers;

    /** {@code body} is empty if this node lacks the answer. */
    record Answer(Bytes body, int costBytes) {}

    CustodyServer(RangeStore store, LookupIndex index, HistoryMaintenance maintenance, PeerSource peers) {
        this.index = index;
        this.store = store;
        this.maintenance = maintenance;
        this.peers = peers;
    }

    /** Only {@link CustodyMessage.GetRebuiltCells} waits for other peers. */
    Answer answerRequest(CustodyMessage.Request request) {
        Bytes body;
        try {
            body = readBody(request);
        } catch (IOException | FormatException | HistoryUnavailableException _) {
            body = Bytes.EMPTY;
        }
        return new Answer(body, Math.max(REQUEST_COST_BYTES, body.length()));
    }

    private Bytes readBody(CustodyMessage.Request request) throws IOException {
        return switch (request) {
            case CustodyMessage.GetCells get -> store.queryOfferedFile(get.rangeNumber(), file -> readCells(file, get));
            case CustodyMessage.GetRebuiltCells get -> rebuildCells(get);
            case CustodyMessage.GetHeaders get ->
                store.queryOfferedFile(get.rangeNumber(), RangeFile::readEncodedHeaders);
            case CustodyMessage.GetTables get ->
                store.queryOfferedFile(get.rangeNumber(), file -> switch (get.part()) {
                    case SUMMARY_HASH -> file.summary().computeSharedHash().toBytes();
                    case SUMMARY -> file.summary().encode();
                    case POSTINGS -> file.readPostings();
                });
            case CustodyMessage.GetProgress _ ->
                new CustodyMessage.Progress(maintenance.readOwnExpiredHeight(), store.getPending()).encode();
            case CustodyMessage.GetRunHeader get ->
                index.listRuns(get.index(), get.index() + 1, 1).stream()
                        .map(RunHeader::encode)
                        .findFirst()
                        .orElse(Bytes.EMPTY);
            case CustodyMessage.GetRunPages get ->
                index.provePages(get.run(), get.firstPage())
                        .map(PostingProof::encode)
                        .orElse(Bytes.EMPTY);
            case CustodyMessage.GetStatements get -> readStatements(get.firstNumber(), get.rangeCount());
        };
    }

    private static Bytes readCells(RangeFile file, CustodyMessage.GetCells get) throws IOException {
        StripeRun run;
        try {
            run = new StripeRun(file.getCustody(), get.firstStripe(), get.stripeCount());
        } catch (FormatException _) {
            // The request is wrong, not the file.
            return Bytes.EMPTY;
        }
        return new Encoder().writeList(file.readCells(run)).toBytes();
    }

    private Bytes rebuildCells(CustodyMessage.GetRebuiltCells get) throws IOException {
        Custody custody = store.queryOfferedFile(get.rangeNumber(), RangeFile::getCustody);
        CodeParameters code = custody.code();
        int fragmentIndex =
                FormatException.checkRange("fragment index", get.fragmentIndex(), 0, code.getFragmentCount() - 1);
        Encoder cells = new Encoder();
        for (StripeRun part : new StripeRun(custody, get.firstStripe(), get.stripeCount()).listParts()) {
            StripeDecoder decoder = new StripeDecoder(part);
            peers.collectCells(part, decoder);
            Bytes content = decoder.decode();
            for (int offset = 0; offset < content.length(); offset += code.getStripeBytes()) {
                Bytes stripe = content.slice(offset, Math.min(code.getStripeBytes(), content.length() - offset));
                cells.writeRaw(
                        ReedSolomon.encode(stripe, code.dataCount(), Math.max(code.dataCount(), fragmentIndex + 1))
                                .get(fragmentIndex));
            }
        }
        return cells.toBytes();
    }

    private Bytes readStatements(long firstNumber, long rangeCount) throws IOException {
        CustodyCatalog catalog = store.getCatalog();
        if (firstNumber >= rangeCount || rangeCount > catalog.getSeries().getCount()) {
            return Bytes.EMPTY;
        }
        long endNumber = Math.min(rangeCount, firstNumber + CustodyMessage.MAX_STATEMENT_COUNT);
        List<Custody> statements = new ArrayList<>();
        for (long number = firstNumber; number < endNumber; number++) {
            statements.add(catalog.read(number));
        }
        return new CustodyMessage.Statements(statements, catalog.prove(firstNumber, endNumber, rangeCount)).encode();
    }
}
