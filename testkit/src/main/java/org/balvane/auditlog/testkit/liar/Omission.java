package org.balvane.auditlog.testkit.liar;

import java.util.function.Predicate;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.MemberSet;

/** Keeps the messages of some types from the honest members. */
final class Omission implements Behavior {
    private final Liar liar;
    private final Predicate<Message> isOmitted;

    Omission(Liar liar, Predicate<Message> isOmitted) {
        this.liar = liar;
        this.isOmitted = isOmitted;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        outlet.send(isOmitted.test(message) ? recipients.subtract(liar.getHonestMembers()) : recipients, message);
    }
}
