package org.balvane.auditlog.testkit.liar;

import java.util.Objects;
import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** See {@link Lie#HIDE_LOCKS}. */
final class LockHiding implements Behavior {
    private final Liar liar;
    private @Nullable Ballot lowestBallot;

    LockHiding(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        outlet.send(recipients, message instanceof Ballot ballot ? liar.signBallot(ballot.candidacy(), null) : message);
    }

    /** Drops most ballots with a higher lock than an earlier one; their senders repeat them. */
    @Override
    public boolean onMessage(int sender, Message message) {
        if (!(message instanceof Ballot ballot) || ballot.lock() == null) {
            return true;
        }
        Ballot lowest = lowestBallot;
        if (lowest != null
                && lowest.candidacy().equals(ballot.candidacy())
                && ballot.lock()
                        .block()
                        .isAfter(Objects.requireNonNull(lowest.lock()).block())) {
            return liar.random.nextInt(4) == 0;
        }
        lowestBallot = ballot;
        return true;
    }
}
