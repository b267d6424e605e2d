package org.balvane.auditlog.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.CustodyCertificate;
import org.balvane.auditlog.format.CustodyClaim;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.ExpiryCertificate;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.LedgerUpgrade;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.Readiness;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.jspecify.annotations.Nullable;

/** Everything that the state hash covers, with the rules of the control records other than the election. */
record StateContents(
        Origin origin,
        int version,
        ConfigurationChain configurations,
        AnchorTable anchors,
        Reputation reputation,
        Centrality centrality,
        ClientRegistry clients,
        CertifiedRanges ranges,
        CertificateCutoffs cutoffs,
        MemberSet reported,
        @Nullable PendingChange pending) {
    private static final int REPUTATION_SECTION_INDEX = 2;
    private static final int FIRST_MEMBER_SECTION_INDEX = 3;

    static StateContents createGenesis(Origin origin, ConfigurationChain genesis) {
        Configuration configuration = genesis.getNewest();
        int slotCount = configuration.getSlotCount();
        int version = LedgerVersion.readInitialVersion(configuration);
        String violation = findExtensionViolation(configuration, version);
        if (violation != null) {
            throw new FormatException(violation);
        }
        return new StateContents(
                origin,
                version,
                genesis,
                AnchorTable.EMPTY,
                Reputation.createInitial(slotCount),
                Centrality.createInitial(slotCount, 0),
                ClientRegistry.create(Collections.nCopies(slotCount, MemberClients.EMPTY), configuration),
                CertifiedRanges.EMPTY,
                CertificateCutoffs.EMPTY,
                MemberSet.EMPTY,
                null);
    }

    /** The inverse of {@link #toSections}, for sections that match a certified state hash. */
    static StateContents fromSections(Origin origin, ConfigurationChain configurations, List<Section> sections)
            throws VerificationException {
        Configuration configuration = configurations.getNewest();
        int slotCount = configuration.getSlotCount();
        FormatException.checkRange("section count", sections.size(), 1, Integer.MAX_VALUE);
        Bytes rules = sections.getFirst().getBytes();
        int version = readVersion(rules);
        boolean hasRevocations = LedgerRule.CLIENT_REVOCATION.isActiveIn(version);
        int firstRevocationIndex = FIRST_MEMBER_SECTION_INDEX + 2 * slotCount;
        boolean hasCentrality = LedgerRule.CENTRAL_LEADERS.isActiveIn(version);
        int centralityIndex = firstRevocationIndex + (hasRevocations ? slotCount : 0);
        boolean hasRanges = LedgerRule.CERTIFIED_RANGES.isActiveIn(version);
        int rangesIndex = centralityIndex + (hasCentrality ? 1 : 0);
        boolean hasCutoffs = LedgerRule.CERTIFICATE_REVOCATION.isActiveIn(version);
        int cutoffsIndex = rangesIndex + (hasRanges ? 1 : 0);
        boolean hasReported = LedgerRule.REPORTED_MEMBERS.isActiveIn(version);
        int reportedIndex = cutoffsIndex + (hasCutoffs ? 1 : 0);
        boolean hasPending = LedgerRule.MEMBER_CHANGES.isActiveIn(version);
        int pendingIndex = reportedIndex + (hasReported ? 1 : 0);
        boolean hasComplaints = LedgerRule.COMPLAINTS.isActiveIn(version);
        int complaintsIndex = pendingIndex + (hasPending ? 1 : 0);
        int sectionCount = complaintsIndex + (hasComplaints ? 1 : 0);
        FormatException.checkRange("section count", sections.size(), sectionCount, sectionCount);
        if (!rules.equals(encodeRules(configurations, version))) {
            throw new VerificationException("the snapshot's configurations end at epoch " + configurations.getEpoch()
                    + ", which is not the state's configuration");
        }
        List<MemberClients> members = new ArrayList<>();
        for (int member = 0; member < slotCount; member++) {
            int index = FIRST_MEMBER_SECTION_INDEX + 2 * member;
            members.add(MemberClients.fromSections(
                    sections.get(index),
                    sections.get(index + 1),
                    hasRevocations ? sections.get(firstRevocationIndex + member) : Section.EMPTY));
        }
        Reputation reputation = Decoder.decode(
                sections.get(REPUTATION_SECTION_INDEX).getBytes(), decoder -> Reputation.readFrom(decoder, slotCount));
        return new StateContents(
                origin,
                version,
                configurations,
                AnchorTable.fromSection(sections.get(1)),
                hasComplaints ? reputation.withComplaintBudgets(sections.get(complaintsIndex)) : reputation,
                hasCentrality
                        ? Centrality.fromSection(sections.get(centralityIndex), slotCount)
                        : Centrality.createInitial(slotCount, 0),
                ClientRegistry.create(members, configuration),
                hasRanges
                        ? Decoder.decode(sections.get(rangesIndex).getBytes(), CertifiedRanges::readFrom)
                        : CertifiedRanges.EMPTY,
                hasCutoffs ? new CertificateCutoffs(sections.get(cutoffsIndex)) : CertificateCutoffs.EMPTY,
                hasReported
                        ? Decoder.decode(sections.get(reportedIndex).getBytes(), MemberSet::readFrom)
                        : MemberSet.EMPTY,
                hasPending ? PendingChange.fromSection(sections.get(pendingIndex)) : null);
    }

    List<Section> toSections() {
        List<Section> sections = new ArrayList<>(
                FIRST_MEMBER_SECTION_INDEX + 3 * clients.members().size());
        sections.add(new Section(encodeRules(configurations, version)));
        sections.add(anchors.rows().section());
        sections.add(new Section(reputation.encode()));
        for (MemberClients member : clients.members()) {
            sections.add(member.keys().section());
            sections.add(member.producers().section());
        }
        if (LedgerRule.CLIENT_REVOCATION.isActiveIn(version)) {
            clients.members()
                    .forEach(member -> sections.add(member.revocations().section()));
        }
        if (hasCentrality()) {
            sections.add(centrality.getSection());
        }
        if (hasRanges()) {
            sections.add(new Section(ranges.encode()));
        }
        if (LedgerRule.CERTIFICATE_REVOCATION.isActiveIn(version)) {
            sections.add(cutoffs.getSection());
        }
        if (LedgerRule.REPORTED_MEMBERS.isActiveIn(version)) {
            sections.add(new Section(reported.encode()));
        }
        if (LedgerRule.MEMBER_CHANGES.isActiveIn(version)) {
            sections.add(pending == null ? Section.EMPTY : pending.section());
        }
        if (LedgerRule.COMPLAINTS.isActiveIn(version)) {
            sections.add(reputation.encodeComplaintBudgets());
        }
        return sections;
    }

    LedgerSummary summarize(MerkleFrontier frontier, Gate gate) {
        return new LedgerSummary(
                frontier.size(),
                frontier.computeRoot(),
                Section.hashAll(toSections()),
                reputation.windows().timeMillis(),
                reputation.windows().openWindow(),
                gate.eligible(),
                gate.banned());
    }

    Gate computeGate(MemberSet exemptFromSuspension) {
        return reputation.computeGate(configurations.getNewest(), exemptFromSuspension);
    }

    /** Returns the rule that {@code record} violates, or null. It verifies no signature. */
    @Nullable
    String findViolation(ControlRecord record) {
        return switch (record) {
            case Election _ -> "an election is valid only as the first record of a term-start block";
            case ClientCertificate certificate -> clients.findViolation(certificate);
            case Report report -> findReportViolation(report);
            case Evidence evidence -> findEvidenceViolation(evidence);
            case SignedConfiguration signed -> findActivationViolation(signed.configuration());
            case PendingConfiguration announced ->
                findPendingViolation(announced.successor().configuration());
            case Readiness readiness ->
                pending == null
                        ? "no configuration is pending"
                        : pending.findViolation(readiness, configurations.getNewest(), reputation.windows());
            case Anchor anchor -> findAnchorViolation(anchor.certified().checkpoint());
            case LedgerUpgrade upgrade -> findUpgradeViolation(upgrade);
            case ClientRevocation revocation -> findRevocationViolation(revocation);
            case CertificateRevocation revocation ->
                LedgerRule.CERTIFICATE_REVOCATION.isActiveIn(version)
                        ? cutoffs.findViolation(revocation, configurations.getNewest())
                        : "shard " + origin.shard() + " is at ledger version " + version
                                + ", which cannot revoke the certificates of operators and nodes";
            case CustodyCertificate certificate ->
                ranges.findViolation(
                        certificate, configurations, reputation.windows().timeMillis());
            case ExpiryCertificate certificate ->
                ranges.findViolation(
                        certificate,
                        configurations.getNewest(),
                        reputation.windows().timeMillis());
            case CustodyClaim claim ->
                pending == null ? "no configuration is pending" : ranges.findViolation(claim, pending.getNext());
        };
    }

    void verifySignatures(ControlRecord record) throws VerificationException {
        Committee committee = configurations.getCommittee(origin.shard());
        switch (record) {
            case Election election ->
                election.verify(configurations.findCommittee(
                        origin, election.candidacy().epoch()));
            case ClientCertificate certificate -> {
                if (!certificate.isAuthentic(committee)) {
                    throw new VerificationException(
                            "the certificate of " + certificate.client() + " has an invalid signature");
                }
            }
            case Report report -> {
                if (!report.isAuthentic(committee)) {
                    throw new VerificationException(
                            "the report of member " + report.observer() + " has an invalid signature");
                }
            }
            case Evidence evidence -> evidence.verify(configurations);
            case SignedConfiguration signed -> configurations.extend(signed);
            case PendingConfiguration announced -> configurations.extend(announced.successor());
            case Readiness readiness -> {
                if (pending == null
                        || !readiness.isAuthentic(new Committee(origin, pending.getNext(), committee.verifier()))) {
                    throw new VerificationException(
                            "the readiness of member " + readiness.member() + " has an invalid signature");
                }
            }
            // Logs hold anchors that a later disaster recovery has lost.
            case Anchor anchor ->
                anchor.certified()
                        .verifySignatures(
                                configurations,
                                anchor.certified().checkpoint().origin().shard());
            case LedgerUpgrade upgrade -> upgrade.verify(committee);
            case CustodyCertificate certificate -> certificate.verify(committee);
            case ExpiryCertificate certificate -> certificate.verify(committee);
            case CustodyClaim claim -> {
                if (pending == null
                        || !claim.isAuthentic(new Committee(origin, pending.getNext(), committee.verifier()))) {
                    throw new VerificationException(
                            "the custody claim of member " + claim.member() + " has an invalid signature");
                }
            }
            case Revocation revocation -> {
                if (!revocation.isAuthentic(committee)) {
                    throw new VerificationException(
                            "the revocation of " + revocation.describeTarget() + " has an invalid signature");
                }
            }
        }
    }

    /**
     * Applies a {@code record} that violates no rule.
     *
     * @throws VerificationException if it is a configuration with invalid signatures, which a chain never accepts
     */
    StateContents withRecord(ControlRecord record, Leadership leadership) throws VerificationException {
        return switch (record) {
            case Election _ -> throw new IllegalArgumentException("record is an election");
            case ClientCertificate certificate -> withClients(clients.withCertificate(certificate));
            case Report report -> withReport(report, leadership);
            case Evidence evidence ->
                withReputation(reputation.updateMember(evidence.getAccused(), MemberReputation::withBan));
            case SignedConfiguration signed -> withConfigurations(configurations.extend(signed));
            case PendingConfiguration announced ->
                // A certificate may be a period old, so only later signatures count for the change.
                withRanges(ranges.withHolders(MemberSet.EMPTY))
                        .withPending(PendingChange.create(announced.successor(), getOpenWindow()));
            case Readiness readiness -> withReputation(reputation.withReadiness(readiness));
            case Anchor anchor ->
                new StateContents(
                        origin,
                        version,
                        configurations,
                        anchors.withCheckpoint(anchor.certified().checkpoint()),
                        reputation,
                        centrality,
                        clients,
                        ranges,
                        cutoffs,
                        reported,
                        pending);
            case LedgerUpgrade upgrade -> withVersion(upgrade.version());
            case CustodyCertificate certificate -> withRanges(ranges.withCertificate(certificate, pending != null));
            case ExpiryCertificate certificate -> withRanges(ranges.withCertificate(certificate));
            case CustodyClaim claim ->
                withRanges(ranges.withHolders(ranges.holders().with(claim.member())));
            case ClientRevocation revocation ->
                withClients(clients.withRevocation(revocation.client(), configurations.getEpoch()));
            case CertificateRevocation revocation -> withCutoffs(cutoffs.withRevocation(revocation));
        };
    }

    StateContents withReputation(Reputation newReputation) {
        return new StateContents(
                origin,
                version,
                configurations,
                anchors,
                newReputation,
                centrality,
                clients,
                ranges,
                cutoffs,
                reported,
                pending);
    }

    StateContents withClients(ClientRegistry newClients) {
        return new StateContents(
                origin,
                version,
                configurations,
                anchors,
                reputation,
                centrality,
                newClients,
                ranges,
                cutoffs,
                reported,
                pending);
    }

    /** Starts the term of {@code leader} after {@code parent}. */
    StateContents withNewTerm(BlockHeader parent, int leader, Configuration configuration) {
        StateContents next = withReputation(reputation.withNewTerm(parent, leader, configuration));
        return hasCentrality() && !parent.isTermRenewedBy(leader)
                ? next.withCentrality(centrality.withNewTenure(getOpenWindow()))
                : next;
    }

    StateContents withRemoteHandover(int successor) {
        return withCentrality(centrality.withHandover(
                successor, getOpenWindow(), configurations.getNewest().getFaultLimit()));
    }

    /** Returns whether round trips can still make {@code leader} hand over. */
    boolean isUnderEvaluation(int leader) {
        return hasCentrality() && !centrality.isSettled(leader);
    }

    /** Returns the member to which {@code leader} may hand over with the flag REMOTE, or -1. */
    int findCentralSuccessor(int leader, MemberSet eligible) {
        MemberSet candidates = hasCentrality()
                ? centrality.selectCentralCandidates(leader, eligible, getOpenWindow(), configurations.getNewest())
                : MemberSet.EMPTY;
        return candidates.isEmpty() ? -1 : createRing().findFirstAfter(leader, candidates);
    }

    LeaderRing createRing() {
        return new LeaderRing(origin, configurations.getNewest().getVoters());
    }

    boolean hasCentrality() {
        return LedgerRule.CENTRAL_LEADERS.isActiveIn(version);
    }

    private boolean hasRanges() {
        return LedgerRule.CERTIFIED_RANGES.isActiveIn(version);
    }

    private StateContents withRanges(CertifiedRanges newRanges) {
        return new StateContents(
                origin,
                version,
                configurations,
                anchors,
                reputation,
                centrality,
                clients,
                newRanges,
                cutoffs,
                reported,
                pending);
    }

    private StateContents withCutoffs(CertificateCutoffs newCutoffs) {
        return new StateContents(
                origin,
                version,
                configurations,
                anchors,
                reputation,
                centrality,
                clients,
                ranges,
                newCutoffs,
                reported,
                pending);
    }

    private StateContents withReported(MemberSet newReported) {
        return new StateContents(
                origin,
                version,
                configurations,
                anchors,
                reputation,
                centrality,
                clients,
                ranges,
                cutoffs,
                newReported,
                pending);
    }

    private StateContents withPending(PendingChange newPending) {
        return new StateContents(
                origin,
                version,
                configurations,
                anchors,
                reputation,
                centrality,
                clients,
                ranges,
                cutoffs,
                reported,
                newPending);
    }

    private long getOpenWindow() {
        return reputation.windows().openWindow();
    }

    private StateContents withCentrality(Centrality newCentrality) {
        return new StateContents(
                origin,
                version,
                configurations,
                anchors,
                reputation,
                newCentrality,
                clients,
                ranges,
                cutoffs,
                reported,
                pending);
    }

    private StateContents withVersion(int newVersion) {
        StateContents next = new StateContents(
                origin,
                newVersion,
                configurations,
                anchors,
                reputation,
                centrality,
                clients,
                ranges,
                cutoffs,
                reported,
                pending);
        return next.hasCentrality() && !hasCentrality()
                ? next.withCentrality(centrality.withNewTenure(getOpenWindow()))
                : next;
    }

    private StateContents withReport(Report report, Leadership leadership) {
        Configuration configuration = configurations.getNewest();
        StateContents next = withReputation(reputation.withReport(report, leadership, configuration))
                .withCentrality(centrality.withReport(report))
                .withReported(
                        LedgerRule.REPORTED_MEMBERS.isActiveIn(version)
                                        && report.observation().window() > 0
                                ? reported.with(report.observer())
                                : reported);
        int leader = leadership.leader();
        boolean settlesLeader = next.getOpenWindow() > getOpenWindow()
                && isUnderEvaluation(leader)
                && centrality.isEvaluationOver(next.getOpenWindow())
                && next.findCentralSuccessor(
                                leader, next.computeGate(MemberSet.EMPTY).eligible())
                        < 0;
        return settlesLeader
                ? next.withCentrality(next.centrality.withSettled(leader, configuration.getFaultLimit()))
                : next;
    }

    private StateContents withConfigurations(ConfigurationChain extended) {
        Configuration previous = configurations.getNewest();
        Configuration next = extended.getNewest();
        Reputation updated = changesVoters(next) ? reputation.withOtherVoters(next.getSlotCount()) : reputation;
        CertifiedRanges updatedRanges = ranges;
        CertificateCutoffs updatedCutoffs = cutoffs;
        for (int member = 0; member < previous.getSlotCount(); member++) {
            // A learner that takes a retired number may be a holder already.
            if (previous.isVoter(member) && (!next.isVoter(member) || isReplaced(member, previous, next))) {
                updatedRanges =
                        updatedRanges.withHolders(updatedRanges.holders().without(member));
            }
            if (isReplaced(member, previous, next)) {
                updated = updated.updateMember(member, _ -> MemberReputation.INITIAL);
                updatedCutoffs = updatedCutoffs.withoutMember(member);
            }
        }
        return new StateContents(
                origin,
                version,
                extended,
                anchors,
                updated,
                centrality,
                clients.withConfiguration(previous, next),
                updatedRanges,
                updatedCutoffs,
                reported,
                null);
    }

    /** Returns section 0: the newest configuration's hash and, unless it is the oldest, {@code version}. */
    private static Bytes encodeRules(ConfigurationChain configurations, int version) {
        Encoder encoder = new Encoder(Hash.LENGTH + Short.BYTES).write(configurations.getNewestHash());
        return (version == LedgerVersion.OLDEST ? encoder : encoder.writeU16(version)).toBytes();
    }

    private static int readVersion(Bytes rules) {
        Decoder decoder = new Decoder(rules);
        decoder.readHash();
        return decoder.getRemainingLength() == 0
                ? LedgerVersion.OLDEST
                : LedgerVersion.checkSupported(decoder.readU16());
    }

    /** Returns whether {@code next} must be pending before it activates. */
    boolean changesVoters(Configuration next) {
        Configuration current = configurations.getNewest();
        return next.getSlotCount() != current.getSlotCount()
                || !next.getVoters().equals(current.getVoters());
    }

    private @Nullable String findActivationViolation(Configuration next) {
        if (pending == null) {
            String violation = findSuccessorViolation(next);
            return violation == null && changesVoters(next)
                    ? "the configuration of epoch " + next.epoch() + " changes the voters, and is not pending"
                    : violation;
        }
        if (!next.equals(pending.getNext())) {
            return "another configuration of epoch " + pending.getNext().epoch() + " is pending";
        }
        String delay = pending.findDelay(configurations.getNewest(), reputation.windows());
        return delay == null
                ? ranges.findChangeViolation(configurations, next, !pending.isOverdue(reputation.windows()))
                : delay;
    }

    private @Nullable String findPendingViolation(Configuration next) {
        if (!LedgerRule.MEMBER_CHANGES.isActiveIn(version)) {
            return "ledger version " + version + " has fixed voters; see 'auditlog upgrade status'";
        }
        return pending == null && changesVoters(next)
                ? findSuccessorViolation(next)
                : "a configuration is pending already, or that of epoch " + next.epoch() + " changes no voter";
    }

    private @Nullable String findSuccessorViolation(Configuration next) {
        String violation = configurations.findSuccessorViolation(next);
        return violation == null ? findExtensionViolation(next, version) : violation;
    }

    private static @Nullable String findExtensionViolation(Configuration configuration, int version) {
        return configuration.extension().isEmpty() || LedgerRule.CONFIGURATION_EXTENSION.isActiveIn(version)
                ? null
                : "the configuration of epoch " + configuration.epoch() + " has an extension, which ledger version "
                        + version + " lacks; see 'auditlog upgrade status'";
    }

    private @Nullable String findReportViolation(Report report) {
        int roundTripCount = report.observation().roundTripsMillis().length();
        int expectedCount = hasCentrality() ? configurations.getNewest().getSlotCount() : 0;
        return roundTripCount == 0 || roundTripCount == expectedCount
                ? reputation.windows().findViolation(report, configurations.getNewest())
                : "the report of member " + report.observer() + " has " + roundTripCount + " round trips; expected "
                        + expectedCount + " at ledger version " + version;
    }

    private @Nullable String findUpgradeViolation(LedgerUpgrade upgrade) {
        if (upgrade.epoch() != configurations.getEpoch() || upgrade.version() != version + 1) {
            return "an upgrade has epoch " + upgrade.epoch() + " and ledger version " + upgrade.version()
                    + "; expected " + configurations.getEpoch() + " and " + (version + 1);
        }
        return upgrade.version() <= LedgerVersion.NEWEST
                ? null
                : LedgerVersion.describeUnknownVersion(upgrade.version());
    }

    private @Nullable String findRevocationViolation(ClientRevocation revocation) {
        return LedgerRule.CLIENT_REVOCATION.isActiveIn(version)
                ? clients.findViolation(revocation, configurations.getNewest())
                : "shard " + origin.shard() + " is at ledger version " + version
                        + ", in which only a configuration revokes a client";
    }

    private @Nullable String findEvidenceViolation(Evidence evidence) {
        int accused = evidence.getAccused();
        if (!isKnownScope(evidence.first().header().origin(), evidence.getEpoch())
                || !configurations.getConfiguration(evidence.getEpoch()).isVoter(accused)) {
            return "the evidence against member " + accused + " names an unknown member, shard or epoch";
        }
        if (reputation.members().get(accused).banned()) {
            return "member " + accused + " is already banned";
        }
        if (isReplaced(accused, configurations.getConfiguration(evidence.getEpoch()), configurations.getNewest())) {
            return "member " + accused + " of epoch " + evidence.getEpoch() + " has been replaced";
        }
        return Evidence.isConflict(evidence.first().header(), evidence.second().header())
                ? null
                : "the two headers of member " + accused + " do not conflict";
    }

    private @Nullable String findAnchorViolation(Checkpoint checkpoint) {
        if (checkpoint.origin().equals(origin) || !isKnownScope(checkpoint.origin(), checkpoint.epoch())) {
            return "an anchor has origin " + checkpoint.origin() + " and epoch " + checkpoint.epoch()
                    + "; expected another shard and an activated epoch";
        }
        return anchors.isNewer(checkpoint)
                ? null
                : "the anchor at height " + checkpoint.height() + " of shard "
                        + checkpoint.origin().shard() + " is not above the previous one";
    }

    private boolean isKnownScope(Origin other, int epoch) {
        return other.genesisHash().equals(origin.genesisHash())
                && other.shard() < configurations.getNewest().shardCount()
                && epoch <= configurations.getEpoch();
    }

    private static boolean isReplaced(int member, Configuration earlier, Configuration later) {
        return !earlier.members()
                .get(member)
                .name()
                .equals(later.members().get(member).name());
    }
}
