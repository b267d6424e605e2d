package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.testkit.faults.network.LinkProfile;
import org.jspecify.annotations.Nullable;

/** A parsed schedule file: the cluster and load, then steps. docs/testing.md describes the syntax. */
final class Schedule {
    /** What the steps need from the machine. */
    enum Facility {
        NETWORK,
        DISK_IMAGES,
        SHIM,
        LYING_NODES
    }

    interface Action {
        void run(Testbed testbed) throws Exception;
    }

    record Step(String text, Action action) {}

    int memberCount = 45;
    int shardCount = 1;
    double rate = 1000;
    int diskMebibytes = 1024;
    int checkedLogCount = Limits.MAX_MEMBER_COUNT;
    boolean hasMark;

    @Nullable
    Integer basePort;

    Duration recoveryTimeout = Duration.ofMinutes(1);
    LinkProfile profile = LinkProfile.LAN;
    final List<String> nodeSettings = new ArrayList<>();
    final Set<Facility> facilities = EnumSet.noneOf(Facility.class);
    final List<Step> steps = new ArrayList<>();

    private final Set<String> names = new HashSet<>();

    /** Parses the whole file, so that no mistake in it waits for its step. The overrides replace the file's values. */
    static Schedule read(Path file, @Nullable Integer memberCount, @Nullable Double rate) throws IOException {
        Schedule schedule = new Schedule();
        List<String> lines = Files.readAllLines(file);
        for (int index = 0; index < lines.size(); index++) {
            if (memberCount != null) {
                schedule.setMemberCount(memberCount);
            }
            try {
                schedule.addLine(lines.get(index).replaceFirst("#.*", "").strip());
            } catch (FormatException e) {
                throw new FormatException(file + ", line " + (index + 1) + ": " + e.getMessage(), e);
            }
        }
        schedule.rate = rate == null ? schedule.rate : rate;
        if (schedule.steps.isEmpty() || !(schedule.rate >= 1)) {
            throw new FormatException(file + ": expected at least one step and a rate of at least 1");
        }
        return schedule;
    }

    void useWideArea() {
        profile = LinkProfile.WAN;
        facilities.add(Facility.NETWORK);
    }

    boolean requiresRoot() {
        return facilities.contains(Facility.NETWORK) || facilities.contains(Facility.DISK_IMAGES);
    }

    Selector readSelector(Words words) {
        return new Selector(words.readWord("members"), memberCount, names);
    }

    private void setMemberCount(int count) {
        memberCount = FormatException.checkRange("members", count, Limits.MIN_MEMBER_COUNT, Limits.MAX_MEMBER_COUNT);
    }

    private void addLine(String line) {
        if (line.isEmpty()) {
            return;
        }
        Words words = new Words(line);
        String keyword = words.readWord("a keyword");
        if (!steps.isEmpty() || !parseSetting(keyword, words)) {
            steps.add(new Step(line, keyword.equals("let") ? parseBinding(words) : Steps.parse(keyword, words, this)));
        }
        words.requireEnd();
    }

    private boolean parseSetting(String keyword, Words words) {
        switch (keyword) {
            case "members" -> setMemberCount((int) words.readNumber());
            case "shards" -> shardCount = (int) words.readNumber();
            case "rate" -> rate = words.readNumber();
            case "disk-mib" -> diskMebibytes = (int) words.readNumber();
            case "checked-logs" ->
                checkedLogCount = FormatException.checkRange(
                        "checked-logs", (int) words.readNumber(), 1, Limits.MAX_MEMBER_COUNT);
            case "recovery" -> recoveryTimeout = words.readDuration();
            case "node" -> nodeSettings.add(words.readRest("a line of node.toml"));
            case "wan" -> useWideArea();
            default -> {
                return false;
            }
        }
        return true;
    }

    private Action parseBinding(Words words) {
        String name = words.readWord("a name");
        if (!words.skipWord("=")) {
            throw new FormatException("expected 'let NAME = MEMBERS'");
        }
        Selector selector = readSelector(words);
        names.add(name);
        return testbed -> testbed.nameMembers(name, selector.evaluate(testbed));
    }
}
