package org.balvane.auditlog.custody;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.balvane.auditlog.custody.index.RunSource;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.index.PostingProof;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.ledger.LedgerRule;
import org.balvane.auditlog.ledger.LedgerState;

/** Fetches a run of the lookup index once {@code f + 1} voters have the same header. Thread-safe. */
record PeerRuns(PeerGatherer peers, Supplier<LedgerState> checkpointed) implements RunSource {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    @Override
    public RunHeader fetchHeader(long index) throws InterruptedException {
        LedgerState state = checkpointed.get();
        Configuration configuration = state.getConfigurations().getNewest();
        Map<Hash, Integer> voterCounts = new HashMap<>();
        List<RunHeader> result = new ArrayList<>();
        // A node of an earlier release does not know the request.
        if (state.isActive(LedgerRule.CERTIFIED_RANGES)) {
            peers.gather(id -> new CustodyMessage.GetRunHeader(id, index), 1, TIMEOUT, (peer, body) -> {
                RunHeader header = Decoder.decode(body, RunHeader::readFrom);
                return configuration.isVoter(peer)
                        && header.id().equals(RunId.findEnclosing(header.id().level(), index))
                        && voterCounts.merge(header.computeHash(), 1, Integer::sum) > configuration.getFaultLimit()
                        && result.add(header);
            });
        }
        return PeerSource.getResult(result, "a confirmed index run of entry " + index);
    }

    @Override
    public Bytes fetchPages(RunHeader header, long firstPage) throws InterruptedException {
        List<Bytes> result = new ArrayList<>();
        peers.gather(id -> new CustodyMessage.GetRunPages(id, header.id(), firstPage), 1, TIMEOUT, (_, body) -> {
            PostingProof proof = Decoder.decode(body, PostingProof::readFrom);
            proof.verifyPages(header);
            return proof.firstPage() == firstPage && result.add(proof.pages());
        });
        return PeerSource.getResult(result, "page " + firstPage + " of " + header.id());
    }
}
