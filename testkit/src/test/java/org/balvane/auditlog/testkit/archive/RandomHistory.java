package org.balvane.auditlog.testkit.archive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.ledger.LedgerRule;
import org.balvane.auditlog.ledger.TestChain;

/** Builds a valid chain in which members lag, are deposed, banned and replaced, through every ledger version. */
final class RandomHistory {
    private static final int MEMBER_COUNT = 7;
    private static final int WINDOWS_PER_VERSION = 300;

    final TestCluster cluster = TestCluster.createAtLedgerVersion1(MEMBER_COUNT, 1);
    final TestChain chain = new TestChain(cluster, 0);

    private final Random random;
    private MemberSet laggingMembers = MemberSet.EMPTY;
    private boolean isLeaderSlow;
    private List<Report> lateReports = List.of();

    RandomHistory(long seed) {
        random = new Random(seed);
        for (int window = 1; window < LedgerVersion.NEWEST * WINDOWS_PER_VERSION; window++) {
            if (window % WINDOWS_PER_VERSION == 0) {
                chain.appendRecords(List.of(chain.signUpgrade(chain.getState().getVersion() + 1)));
            }
            appendEvent(window);
            closeWindow();
        }
    }

    private void appendEvent(int window) {
        int member = random.nextInt(MEMBER_COUNT);
        switch (random.nextInt(100)) {
            case 0, 1 -> chain.startTerm(member);
            case 2, 3, 4 -> laggingMembers = MemberSet.select(MEMBER_COUNT, _ -> random.nextInt(4) == 0);
            case 5, 6, 7 -> isLeaderSlow = member == 0;
            case 8 -> appendIfAdmissible(chain.createEvidence(member));
            case 9, 10 -> replaceMember(member, "member-of-window-" + window);
            case 18 -> appendIfAdmissible(chain.signSettings(Map.of("window", (long) window, "a", 0L)));
            case 11, 12, 13 -> chain.append(List.of(), List.of(), Handover.ROLLBACK);
            case 14, 15, 16, 17 -> {
                chain.appendEntries(new ProducerId(member, window, member), chain.createEntries(1, 10));
                appendIfAdmissible(chain.signRevocation(new ClientId(member, window - random.nextInt(2))));
            }
            default -> {
                if (chain.getState().findCentralSuccessor() >= 0) {
                    chain.append(List.of(), List.of(), Handover.REMOTE);
                }
            }
        }
    }

    private void appendIfAdmissible(ControlRecord record) {
        if (chain.getState().isAdmissible(record)) {
            chain.appendRecords(List.of(record));
        }
    }

    private void replaceMember(int member, String name) {
        List<Member> members =
                new ArrayList<>(chain.getState().getConfigurations().getNewest().members());
        Member old = members.get(member);
        members.set(member, new Member(name, old.adminKey(), old.signingKey(), old.tlsAuthority(), old.addresses()));
        chain.activateConfiguration(members, List.of());
    }

    private void closeWindow() {
        List<Report> reports = new ArrayList<>(
                IntStream.range(0, MEMBER_COUNT).mapToObj(this::signReport).toList());
        Collections.shuffle(reports, random);
        List<Report> records = new ArrayList<>(lateReports);
        records.removeIf(report -> !chain.getState().isAdmissible(report));
        records.addAll(reports.subList(0, MEMBER_COUNT - 1));
        lateReports = List.of(reports.getLast());
        chain.appendRecords(records);
    }

    private Report signReport(int observer) {
        BlockHeader header = chain.getState().getHeader();
        MemberSet rated = MemberSet.select(MEMBER_COUNT, _ -> random.nextInt(8) > 0);
        long window = header.summary().window();
        Observation observation = new Observation(
                chain.getState().getConfigurations().getEpoch(),
                window,
                2000 * window + random.nextInt(10_000),
                rated.subtract(laggingMembers),
                rated.intersect(laggingMembers),
                header.term(),
                // Three members use up their budgets of complaints.
                isLeaderSlow || window % 10 == 3 * observer + 1,
                false);
        if (LedgerRule.CENTRAL_LEADERS.isActiveIn(chain.getState().getVersion())) {
            byte[] roundTripsMillis = new byte[MEMBER_COUNT];
            for (int member = 0; member < MEMBER_COUNT; member++) {
                roundTripsMillis[member] = (byte) (120 + 3 * member + random.nextInt(6));
            }
            observation = observation.withRoundTrips(Bytes.wrap(roundTripsMillis));
        }
        return Report.sign(chain.getOrigin(), observer, observation, cluster.signingKeys.get(observer));
    }
}
