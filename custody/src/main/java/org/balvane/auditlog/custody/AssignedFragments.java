package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.FragmentAssignment;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * The fragments that one member must hold: those of the newest epoch and of a pending one. When a change adds some, the custodian sweeps
 * over the range files, and a file then records that, so that a start need not open them all. One thread updates; any may read.
 */
final class AssignedFragments {
    private static final long SWEEP_FINISHED = Long.MAX_VALUE;

    /** The file has the number twice, so that damage shows. */
    private static final Pattern SWEPT_EPOCH = Pattern.compile("([0-9]{1,9}) \\1\n");

    private final int member;
    private final CodedLayout layout;
    private volatile Duties duties = new Duties(-1, null, Map.of());

    /** The files below this number have their fragments. */
    private volatile long sweptCount;

    /** The epoch of the last finished sweep, or -1. */
    private int sweptEpoch;

    /** @param epoch the pending one if there is one, and else that of {@code newest} */
    private record Duties(int epoch, @Nullable Configuration newest, Map<CodeParameters, Duty> dutiesByCode) {}

    /** @param additionEpoch the last epoch that gave this member another fragment */
    private record Duty(List<Integer> indexes, List<Integer> newestIndexes, int additionEpoch) {
        static final Duty NONE = new Duty(List.of(), List.of(), -1);
    }

    AssignedFragments(int member, CodedLayout layout) throws IOException {
        this.member = member;
        this.layout = layout;
        try {
            Matcher matcher =
                    SWEPT_EPOCH.matcher(Files.readString(layout.getAssignmentFile(), StandardCharsets.ISO_8859_1));
            sweptEpoch = matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
        } catch (NoSuchFileException _) {
            sweptEpoch = -1;
        }
    }

    /**
     * Returns false if no file may be written for {@code state}: the member has no fragments in it, or it precedes the last sweep, whose
     * fragments a claim may have counted.
     */
    boolean update(LedgerState state) {
        ConfigurationChain chain = state.getConfigurations();
        SignedConfiguration change = state.getPendingConfiguration();
        Configuration last = change == null ? chain.getNewest() : change.configuration();
        if (last.epoch() < sweptEpoch || !(chain.getNewest().isVoter(member) || last.isVoter(member))) {
            return false;
        }
        if (last.epoch() != duties.epoch() || !chain.getNewest().equals(duties.newest())) {
            Map<CodeParameters, Duty> dutiesByCode = new HashMap<>();
            FragmentAssignment.listCodes(chain).forEach(code -> dutiesByCode.put(code, computeDuty(chain, last, code)));
            if (dutiesByCode.values().stream()
                    .anyMatch(duty -> duty.additionEpoch() > Math.max(sweptEpoch, duties.epoch()))) {
                sweptCount = 0;
            } else if (duties.epoch() < 0) {
                sweptCount = SWEEP_FINISHED;
            }
            duties = new Duties(last.epoch(), chain.getNewest(), Map.copyOf(dutiesByCode));
        }
        return true;
    }

    /** Returns the indexes in ascending order. */
    List<Integer> getIndexes(CodeParameters code) {
        return getDuty(code).indexes();
    }

    int countPerVoter(CodeParameters code) {
        Configuration newest = duties.newest();
        return newest == null ? 1 : code.countFragmentsPerVoter(newest);
    }

    boolean isComplete(RangeFile file) {
        return file.hasFragments(getIndexes(file.getCustody().code()));
    }

    /** Returns whether a signature in the newest epoch may count {@code file}. */
    boolean isOwnFile(RangeFile file) {
        return file.hasFragments(getDuty(file.getCustody().code()).newestIndexes());
    }

    /** Returns whether {@code file} lacks a fragment although the sweep has passed it, as another member's file does. */
    boolean isUnexpectedlyIncomplete(RangeFile file) {
        return !isComplete(file) && file.getCustody().range().number() < sweptCount;
    }

    boolean hasNewIndexes(CodeParameters code) {
        return getDuty(code).additionEpoch() > sweptEpoch;
    }

    long getSweptCount() {
        return sweptCount;
    }

    void setSweptCount(long count) {
        sweptCount = count;
    }

    void finishSweep() throws IOException {
        if (duties.dutiesByCode().isEmpty() || (sweptCount == SWEEP_FINISHED && sweptEpoch >= 0)) {
            return;
        }
        AtomicFiles.createDirectories(layout.directory());
        AtomicFiles.write(layout.getAssignmentFile(), duties.epoch() + " " + duties.epoch() + "\n");
        sweptEpoch = duties.epoch();
        sweptCount = SWEEP_FINISHED;
    }

    private Duty getDuty(CodeParameters code) {
        return duties.dutiesByCode().getOrDefault(code, Duty.NONE);
    }

    private Duty computeDuty(ConfigurationChain chain, Configuration last, CodeParameters code) {
        FragmentAssignment assignment = FragmentAssignment.createEmpty(code);
        List<Integer> newestIndexes = List.of();
        int additionEpoch = -1;
        for (int epoch = 0; epoch <= last.epoch(); epoch++) {
            List<Integer> previousIndexes = assignment.getFragments(member);
            assignment = assignment.computeSuccessor(epoch == last.epoch() ? last : chain.getConfiguration(epoch));
            additionEpoch = previousIndexes.containsAll(assignment.getFragments(member)) ? additionEpoch : epoch;
            newestIndexes = epoch == chain.getEpoch() ? assignment.getFragments(member) : newestIndexes;
        }
        List<Integer> indexes = Stream.concat(newestIndexes.stream(), assignment.getFragments(member).stream())
                .distinct()
                .sorted()
                .toList();
        return new Duty(indexes, newestIndexes, additionEpoch);
    }
}
