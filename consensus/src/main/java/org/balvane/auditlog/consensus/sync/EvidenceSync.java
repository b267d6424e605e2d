package org.balvane.auditlog.consensus.sync;

import org.balvane.auditlog.consensus.message.EvidenceRequest;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.Convictions;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.MemberSet;

/** Fetches the evidence of the bans that this node knows only from a snapshot, and serves it to such nodes. */
public final class EvidenceSync {
    private static final long REQUEST_INTERVAL_MILLIS = 1000;

    private final Context context;
    private final Peers peers;
    private final VoteJournal votes;
    private final Convictions convictions;
    private long requestedMillis = Context.NEVER;

    public EvidenceSync(Context context, Peers peers, VoteJournal votes, Convictions convictions) {
        this.context = context;
        this.peers = peers;
        this.votes = votes;
        this.convictions = convictions;
    }

    public void tick() {
        MemberSet accused = convictions.findBansWithoutEvidence();
        if (accused.isEmpty() || context.getTimeMillis() - requestedMillis < REQUEST_INTERVAL_MILLIS) {
            return;
        }
        int[] sources = peers.getUsable().toArray();
        if (sources.length > 0) {
            requestedMillis = context.getTimeMillis();
            context.send(sources[context.random.nextInt(sources.length)], new EvidenceRequest(accused));
        }
    }

    public void onRequest(int sender, EvidenceRequest request) {
        for (Evidence evidence : votes.get().evidence()) {
            if (request.accused().contains(evidence.getAccused())
                    && peers.tryServe(sender, 2L * HeaderReply.HEADER_BYTES)) {
                context.send(sender, new RecordOffer(evidence));
            }
        }
    }
}
