package org.balvane.auditlog.cli.membership;

import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;

/** A signature cannot be withdrawn, so a successor that no shard could ever activate is refused before anybody signs. */
final class SuccessorCheck {
    private SuccessorCheck() {}

    static void checkSuccessor(ConfigurationChain chain, Configuration successor) {
        String violation = chain.findSuccessorViolation(successor);
        if (violation != null) {
            throw new FormatException(violation);
        }
        chain.checkCapacity(successor);
        Replacements.checkSuccessor(chain.getNewest(), successor).checkNewAuthorities(chain, successor);
        new VoterChange(chain.getNewest(), successor).checkAddresses();
        Descriptors.checkDeployable(successor);
    }
}
