package org.balvane.auditlog.cli.membership;

import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.RecoveryPoint;
import org.jspecify.annotations.Nullable;

/** A signature cannot be withdrawn, so a successor that no shard could ever activate is refused before anybody signs. */
final class SuccessorCheck {
    private SuccessorCheck() {}

    static void checkSuccessor(ConfigurationChain chain, Configuration successor) {
        String violation = chain.findSuccessorViolation(successor);
        if (violation != null) {
            throw new FormatException(violation
                    + (successor.epoch() > chain.getEpoch() + 1
                            ? "; run 'configuration fetch', and put its configurations.json beside --genesis"
                            : ""));
        }
        chain.checkCapacity(successor);
        Replacements.checkSuccessor(chain.getNewest(), successor).checkNewAuthorities(chain, successor);
        new VoterChange(chain.getNewest(), successor).checkAddresses();
        Descriptors.checkDeployable(successor);
        if (!successor.extension().recoveryPoints().isEmpty()) {
            checkRecovery(chain.getNewest(), successor);
        }
    }

    /** The keys that the lost disks held must end with their epoch. Nothing may delay that epoch's last block, since the shard takes no append until then. */
    private static void checkRecovery(Configuration previous, Configuration successor) {
        MemberSet rotated = previous.getVoters()
                .filter(member -> !previous.members()
                        .get(member)
                        .signingKey()
                        .equals(successor.members().get(member).signingKey()));
        if (rotated.size() < previous.getQuorum()) {
            throw new FormatException("the recovery rotates the signing keys of members " + rotated
                    + "; expected at least " + previous.getQuorum() + ", with 'member rotate' and --member");
        }
        if (!new VoterChange(previous, successor).isEmpty()
                || !Replacements.checkSuccessor(previous, successor).members().isEmpty()) {
            throw new FormatException("the recovery also changes the members; expected that in a later proposal");
        }
    }

    /**
     * A restarted shard closes every epoch from that of its recovery point on, each with a quorum's keys of that epoch. Returns which of those
     * keys the members may have deleted, or null.
     */
    static @Nullable String findRetiredKeyProblem(ConfigurationChain chain, Configuration successor) {
        Configuration newest = chain.getNewest();
        for (RecoveryPoint point : successor.extension().recoveryPoints()) {
            for (int epoch = point.block().epoch(); epoch < newest.epoch(); epoch++) {
                Configuration earlier = chain.getConfiguration(epoch);
                MemberSet retired = earlier.getVoters()
                        .filter(member -> !newest.isVoter(member)
                                || !earlier.members()
                                        .get(member)
                                        .signingKey()
                                        .equals(newest.members().get(member).signingKey()));
                int missingCount = earlier.getQuorum()
                        - earlier.getVoters().subtract(retired).size();
                if (missingCount > 0) {
                    return "shard " + point.shard() + " restarts from epoch "
                            + point.block().epoch() + ", so at least "
                            + missingCount + " of members " + retired
                            + " must run nodes with their signing keys of epoch "
                            + epoch + ", which later epochs have retired";
                }
            }
        }
        return null;
    }
}
