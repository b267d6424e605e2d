package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.RecoveryReply;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.consensus.message.TermAnnouncement;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.MemberSet;

/**
 * Wastes as much of each of this member's terms as it can without being suspected early. It also never suspects an
 * accomplice, so that ending a liar's term takes every honest member.
 */
final class Stalling implements Behavior {
    /** The delays are those that cost the most time in the simulator's wide-area network. */
    enum Stage {
        BEFORE_ELECTION(0, 0, 0),
        AFTER_ELECTION(150, 0, 0),
        AFTER_TERM_START(150, 1, 300),
        AFTER_SECOND_BLOCK(120, 2, 120),
        AFTER_ESCALATED_BUNDLES(120, 2, 120);

        private final int electionDelayMillis;
        private final int blockCount;
        private final int blockDelayMillis;

        Stage(int electionDelayMillis, int blockCount, int blockDelayMillis) {
            this.electionDelayMillis = electionDelayMillis;
            this.blockCount = blockCount;
            this.blockDelayMillis = blockDelayMillis;
        }
    }

    private final Liar liar;
    private final Stage stage;

    Stalling(Liar liar, Stage stage) {
        this.liar = liar;
        this.stage = stage;
    }

    /** Keeps other nodes' entries out of the second block. */
    @Override
    public boolean onMessage(int sender, Message message) {
        return switch (message) {
            case Forward _ -> stage.blockCount < 2;
            case Escalation _ -> stage != Stage.AFTER_SECOND_BLOCK;
            default -> true;
        };
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        BlockHeader header = liar.findOwnHeader(message);
        if (message instanceof TermAnnouncement(TermProof.Elected(Election election))
                && election.candidacy().candidate() == liar.self) {
            if (stage != Stage.BEFORE_ELECTION) {
                liar.host.schedule(stage.electionDelayMillis, () -> outlet.send(recipients, message));
            }
        } else if (header != null) {
            if (header.height() - header.leadership().startHeight() < stage.blockCount) {
                liar.host.schedule(stage.blockDelayMillis, () -> outlet.send(recipients, message));
            }
        } else if (!(message instanceof Suspicion
                || message instanceof TermAnnouncement
                || message instanceof HeaderReply
                || message instanceof PayloadReply
                || message instanceof RecoveryReply)) {
            outlet.send(recipients, message);
        }
    }
}
