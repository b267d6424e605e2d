package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.balvane.auditlog.archive.VerifiedArchive;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.cli.source.ArchivedShard;
import org.balvane.auditlog.custody.BindingPolicies;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.node.NodeSettings;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;

/**
 * Everything that shows signed configurations without a network: the end of each shard in an archive, and the nodes of a member's
 * directory. Each may be the only one that has a legal hold, so one that is unreadable is an error.
 */
final class PolicySources {
    private final List<ConfigurationChain> chains = new ArrayList<>();
    private final List<LedgerState> states = new ArrayList<>();

    PolicySources(VerifiedArchive archive, MemberDirectory member) throws IOException, VerificationException {
        for (int shard : archive.selectShards(null)) {
            long nodeHeight = addNode(archive.getGenesis(), member, shard);
            SegmentRange newest = archive.readListing(shard).listSegments().stream()
                    .max(Comparator.comparingLong(SegmentRange::lastHeight))
                    .orElse(null);
            if (newest != null && newest.lastHeight() > nodeHeight) {
                states.add(archive.readEndState(shard, newest));
            }
        }
    }

    /** Returns the strictest policy from the epoch at the end of {@code source} on, or null if there is none. */
    @Nullable
    RetentionPolicy findStrictest(ArchivedShard source) {
        BlockHeader head = source.getHead();
        BindingPolicies policies = new BindingPolicies(
                source.getConfigurations(), head.epoch() + (head.handover() == Handover.CONFIGURATION ? 1 : 0));
        chains.forEach(policies::addSuccessors);
        states.forEach(policies::addSuccessors);
        return policies.findStrictest();
    }

    /** Returns the height of the node's log, or 0 if {@code member} has none of {@code shard}. */
    private long addNode(ConfigurationChain genesis, MemberDirectory member, int shard)
            throws IOException, VerificationException {
        Path settingsFile = member.getNodeSettingsFile(shard);
        if (Files.notExists(settingsFile)) {
            return 0;
        }
        Path genesisFile =
                settingsFile.resolveSibling(NodeSettings.read(settingsFile).genesisFile());
        if (!Files.notExists(genesisFile)) {
            chains.add(GenesisFile.read(genesisFile));
        }
        Path dataDirectory = member.readDataDirectory(shard);
        LedgerState state = Files.notExists(dataDirectory) ? null : Audit.readNodeState(genesis, dataDirectory);
        if (state == null) {
            return 0;
        }
        states.add(state);
        return state.getHeader().height();
    }
}
