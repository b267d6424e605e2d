package org.balvane.auditlog.audit;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.ledger.LedgerState;

/** The terms, eligibility changes, activations, evidence and producers of verified blocks. Merging is order-independent. */
final class ShardHistory {
    private final SortedMap<Long, ShardReport.Term> terms = new TreeMap<>();
    private final SortedMap<Long, ShardReport.EligibilityChange> eligibilityChanges = new TreeMap<>();
    private final SortedMap<Long, ShardReport.Activation> activations = new TreeMap<>();
    /** By its own epoch, each pending configuration with the earliest log time at which it is known to be so. */
    private final SortedMap<Integer, Announcement> announcements = new TreeMap<>();

    private final Set<Evidence> evidence = new LinkedHashSet<>();
    private final SortedMap<ProducerId, Long> entryCounts = new TreeMap<>();
    private final GapEntries gapEntries = new GapEntries();

    record Announcement(Configuration successor, long timeMillis) {
        static Announcement selectEarlier(Announcement first, Announcement second) {
            return second.timeMillis < first.timeMillis ? second : first;
        }
    }

    /** Records {@code block}, which led from {@code parent} to {@code state}. */
    void addBlock(BlockHeader parent, Block block, LedgerState state) {
        BlockHeader header = block.header();
        LedgerSummary summary = header.summary();
        long height = header.height();
        if (header.isTermStart()) {
            String leaderName = state.getConfigurations()
                    .getConfiguration(header.epoch())
                    .members()
                    .get(header.leader())
                    .name();
            String cause = parent.height() == 0
                    ? "GENESIS"
                    : parent.handover() == Handover.NONE
                            ? "SUSPICION"
                            : parent.handover().name();
            terms.put(
                    height,
                    new ShardReport.Term(
                            header.term(),
                            header.epoch(),
                            header.leader(),
                            leaderName,
                            height,
                            parent.treeSize(),
                            summary.timeMillis(),
                            cause));
        }
        if (!summary.eligible().equals(parent.summary().eligible())
                || !summary.banned().equals(parent.summary().banned())) {
            MemberSet excluded =
                    state.getConfigurations().getNewest().getVoters().subtract(summary.eligible());
            eligibilityChanges.put(
                    height,
                    new ShardReport.EligibilityChange(
                            height, summary.timeMillis(), listMembers(excluded), listMembers(summary.banned())));
        }
        SignedConfiguration pending = state.getPendingConfiguration();
        if (pending != null) {
            announcements.putIfAbsent(
                    pending.configuration().epoch(), new Announcement(pending.configuration(), summary.timeMillis()));
        }
        if (state.isEpochClosed()) {
            activations.put(
                    height,
                    new ShardReport.Activation(
                            header.epoch() + 1, height + 1, header.treeSize(), summary.timeMillis()));
        }
        for (ControlRecord record : block.payload().records()) {
            if (record instanceof Evidence proof) {
                evidence.add(proof);
            }
        }
        for (Bundle bundle : block.payload().bundles()) {
            entryCounts.put(bundle.getProducer(), bundle.getEndSequence());
        }
        gapEntries.addBlock(block);
    }

    void merge(ShardHistory other) {
        gapEntries.merge(other.gapEntries);
        terms.putAll(other.terms);
        eligibilityChanges.putAll(other.eligibilityChanges);
        activations.putAll(other.activations);
        other.announcements.forEach(
                (epoch, announcement) -> announcements.merge(epoch, announcement, Announcement::selectEarlier));
        evidence.addAll(other.evidence);
        other.entryCounts.forEach((producer, count) -> entryCounts.merge(producer, count, Math::max));
    }

    List<ShardReport.Term> getTerms() {
        return List.copyOf(terms.values());
    }

    List<ShardReport.EligibilityChange> getEligibilityChanges() {
        return List.copyOf(eligibilityChanges.values());
    }

    List<ShardReport.Activation> getActivations() {
        return List.copyOf(activations.values());
    }

    List<Announcement> getAnnouncements() {
        return List.copyOf(announcements.values());
    }

    GapEntries getGapEntries() {
        return gapEntries;
    }

    Set<Evidence> getEvidence() {
        return evidence;
    }

    List<ShardReport.Producer> getProducers() {
        return entryCounts.entrySet().stream()
                .map(entry -> new ShardReport.Producer(entry.getKey().toString(), entry.getValue()))
                .toList();
    }

    private static List<Integer> listMembers(MemberSet members) {
        return Arrays.stream(members.toArray()).boxed().toList();
    }
}
