package org.balvane.auditlog.custody;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.jspecify.annotations.Nullable;

/** Rebuilds the content of a run of stripes from untrusted cells. Not thread-safe. */
final class StripeDecoder {
    private final StripeRun run;
    private final Map<Integer, Cells> cellsByFragment = new HashMap<>();

    StripeDecoder(StripeRun run) {
        this.run = run;
    }

    /** Returns false if it has all those fragments already. */
    boolean addCells(List<Cells> fragments) throws VerificationException {
        int knownCount = cellsByFragment.size();
        for (Cells cells : fragments) {
            cells.verify(run);
            cellsByFragment.putIfAbsent(cells.fragmentIndex(), cells);
        }
        return cellsByFragment.size() > knownCount;
    }

    int countMissingFragments() {
        return Math.max(0, run.custody().code().dataCount() - cellsByFragment.size());
    }

    /** Honest signers computed the fragment root from the content, so any fragments that match it decode to the same bytes. */
    Bytes decode() {
        CodeParameters code = run.custody().code();
        if (countMissingFragments() > 0) {
            throw new HistoryUnavailableException(
                    HistoryUnavailableException.Reason.GAP,
                    run.custody().range() + " is coded, and " + cellsByFragment.size()
                            + " intact fragments are available; expected " + code.dataCount());
        }
        Encoder content = new Encoder(run.getContentLength());
        for (int stripe = 0; stripe < run.stripeCount(); stripe++) {
            @Nullable Bytes[] cells = new Bytes[code.getFragmentCount()];
            for (Map.Entry<Integer, Cells> fragment : cellsByFragment.entrySet()) {
                cells[fragment.getKey()] = fragment.getValue().getCell(stripe);
            }
            content.writeRaw(ReedSolomon.decode(
                    cells,
                    code.dataCount(),
                    Math.min(code.getStripeBytes(), run.getContentLength() - content.getLength())));
        }
        return content.toBytes();
    }
}
