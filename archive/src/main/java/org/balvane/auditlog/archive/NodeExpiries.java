package org.balvane.auditlog.archive;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.custody.BindingPolicies;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Successors;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;

/**
 * What an archive's expiry records mean for one node.
 *
 * @param memberName the name at the node's member number in the newest known epoch
 * @param own the furthest record under the current admin key of the node's member. Only that may delete or skip the node's segments,
 *     and only while the retention policy allows it
 * @param excusing the furthest record that explains a gap in the archive. Only {@code own} explains the absence of a pruned segment
 */
public record NodeExpiries(
        String memberName, @Nullable Expiry own, @Nullable Expiry excusing) {
    /** Prints a warning if a retired key of the node's member signed a record beyond {@code own}. */
    public static NodeExpiries read(
            DataDirectory directory, ArchiveListing listing, ConfigurationChain genesis, PrintWriter warnings)
            throws IOException, VerificationException {
        int member = directory.getMember();
        Successors successors = directory.readSuccessors();
        ConfigurationChain chain = genesis.extendAll(successors);
        // An epoch that the node has not activated may have given its number to another member.
        String name = getMemberName(chain.getConfiguration(successors.getLastEpoch()), member);
        List<SegmentRange> pruned = directory.listPruned();
        Expiry own = null;
        Expiry excusing = null;
        Expiry retired = null;
        for (Expiry expiry : listing.readExpiries(chain)) {
            boolean isOfMember =
                    expiry.member() == member && expiry.signer().name().equals(name);
            if (isOfMember && expiry.isSignerCurrent(chain)) {
                own = isForbidden(expiry, directory, chain, warnings) ? own : expiry;
                retired = null;
            } else if (isOfMember) {
                retired = expiry;
            }
            long ownHeight = own == null ? 0 : own.header().height();
            if (pruned.stream().noneMatch(range -> range.lastHeight() > ownHeight && expiry.covers(range))) {
                excusing = expiry;
            }
        }
        if (retired != null) {
            warnings.println(
                    "warning: shard " + directory.getOrigin().shard() + ": " + retired.describeRetiredSigner());
        }
        return new NodeExpiries(readMemberName(directory, genesis), own, excusing);
    }

    /** Returns the value of {@link #memberName} without reading a record. */
    public static String readMemberName(DataDirectory directory, ConfigurationChain genesis)
            throws IOException, VerificationException {
        return getMemberName(genesis.extendAll(directory.readSuccessors()).getNewest(), directory.getMember());
    }

    /** Returns whether the node has not applied {@code expiry} yet, and a policy that it knows keeps those entries. */
    private static boolean isForbidden(
            Expiry expiry, DataDirectory directory, ConfigurationChain chain, PrintWriter warnings)
            throws IOException, VerificationException {
        if (directory.readExpiredHeight() >= expiry.header().height()) {
            return false;
        }
        BindingPolicies policies =
                new BindingPolicies(chain, directory.readSuccessors().getLastEpoch());
        try {
            Optional.ofNullable(Audit.readNodeState(chain, directory.getPath())).ifPresent(policies::addSuccessors);
        } catch (VerificationException e) {
            // A node with a full disk cannot repair its segment before a prune.
            warnings.println(
                    "warning: the retention policy in the node's newest segment is unknown: " + e.getMessage());
        }
        RetentionPolicy policy = policies.findStrictest();
        // The node's log time may lag, and expire has compared the retention with the archive's.
        boolean isForbidden = policy != null
                && expiry.header().summary().timeMillis() >= policy.computeCutoffMillis(System.currentTimeMillis());
        if (isForbidden) {
            warnings.println("warning: shard " + directory.getOrigin().shard() + ": " + expiry
                    + ", but the retention policy keeps them now, so the node's copies stay and are archived");
        }
        return isForbidden;
    }

    private static String getMemberName(Configuration configuration, int member) throws IOException {
        if (member >= configuration.getSlotCount()) {
            throw new IOException("the node of member " + member + " is in epoch " + configuration.epoch()
                    + ", before it joined; repeat the command once it votes");
        }
        return configuration.members().get(member).name();
    }
}
