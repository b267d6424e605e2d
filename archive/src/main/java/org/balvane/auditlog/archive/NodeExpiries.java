package org.balvane.auditlog.archive;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Successors;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;

/**
 * What an archive's expiry records mean for one node.
 *
 * @param memberName the name at the node's member number in the newest known epoch
 * @param own the furthest record under the current admin key of the node's member. Only that may delete or skip the node's segments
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
                own = expiry;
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

    private static String getMemberName(Configuration configuration, int member) throws IOException {
        if (member >= configuration.getSlotCount()) {
            throw new IOException("the node of member " + member + " is in epoch " + configuration.epoch()
                    + ", before it joined; repeat the command once it votes");
        }
        return configuration.members().get(member).name();
    }
}
