package org.balvane.auditlog.consensus.safety;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.MemberSet;

/** The members against whom this node holds evidence, or whom the log has banned. They get no vote of any kind. */
public final class Convictions {
    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final Consumer<Evidence> publisher;

    public Convictions(Context context, BlockTree tree, VoteJournal votes, Consumer<Evidence> publisher) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.publisher = publisher;
    }

    public boolean isConvicted(int member) {
        return getBanned().contains(member) || hasEvidence(member);
    }

    /** A snapshot lists the bans, but their evidence is in the blocks that it skips. */
    public MemberSet findBansWithoutEvidence() {
        MemberSet accused = getBanned();
        for (Evidence evidence : votes.get().evidence()) {
            accused = accused.without(evidence.getAccused());
        }
        return accused;
    }

    /** Also covers a ban that the block or one of its pending ancestors logs. */
    boolean isLeaderConvicted(BlockHeader header) {
        return header.summary().banned().contains(header.leader()) || isConvicted(header.leader());
    }

    /** Verifies evidence from {@code sender}, which may be this node. */
    public void accept(int sender, Evidence evidence) {
        if (hasEvidence(evidence.getAccused())
                || !(tree.getRoot().isAdmissible(evidence) || isAboutBannedMember(evidence))) {
            return;
        }
        if (!tree.getRoot().isAuthentic(evidence)) {
            context.reject(sender, "invalid evidence against member " + evidence.getAccused());
            return;
        }
        storeEvidence(evidence);
        publish(evidence);
    }

    /** Keeps the evidence that the log holds, so that it can be exported and passed to other shards. */
    public void onCheckpoint(List<Block> blocks) {
        for (Block block : blocks) {
            for (ControlRecord record : block.payload().records()) {
                if (record instanceof Evidence evidence && !hasEvidence(evidence.getAccused())) {
                    storeEvidence(evidence);
                    context.listener.onEvidence(evidence);
                }
            }
        }
    }

    /** Drops evidence against members that a new configuration has replaced, and offers the rest again. */
    public void refresh() {
        ConfigurationChain chain = tree.getRoot().getConfigurations();
        List<Evidence> retained = votes.get().evidence().stream()
                .filter(evidence -> isAboutOccupant(chain, evidence))
                .toList();
        if (retained.size() < votes.get().evidence().size()) {
            votes.update(votes.get().withEvidence(retained));
        }
        retained.forEach(this::publish);
    }

    private MemberSet getBanned() {
        return tree.getRoot().getHeader().summary().banned();
    }

    private boolean isAboutBannedMember(Evidence evidence) {
        ConfigurationChain chain = tree.getRoot().getConfigurations();
        return getBanned().contains(evidence.getAccused())
                && evidence.getEpoch() <= chain.getEpoch()
                && isAboutOccupant(chain, evidence);
    }

    private static boolean isAboutOccupant(ConfigurationChain chain, Evidence evidence) {
        int member = evidence.getAccused();
        return evidence.getEpoch() > chain.getEpoch()
                || chain.getConfiguration(evidence.getEpoch())
                        .members()
                        .get(member)
                        .name()
                        .equals(chain.getNewest().members().get(member).name());
    }

    private boolean hasEvidence(int member) {
        return votes.get().evidence().stream().anyMatch(evidence -> evidence.getAccused() == member);
    }

    private void storeEvidence(Evidence evidence) {
        votes.update(votes.get()
                .withEvidence(Stream.concat(votes.get().evidence().stream(), Stream.of(evidence))
                        .toList()));
    }

    private void publish(Evidence evidence) {
        publisher.accept(evidence);
        context.listener.onEvidence(evidence);
    }
}
