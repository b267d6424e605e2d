package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.faults.Lies;
import org.balvane.auditlog.testkit.liar.Lie;

/**
 * One line of a plan: {@code SECONDS ACTION MEMBERS [ARGUMENT]}. Each member's runner performs the steps that name it, by
 * its own clock. A step that does not apply, such as starting a running node, does nothing.
 *
 * @param members numbers joined by commas, {@code all}, or {@code leader} for whoever then leads shard 0
 */
public record Step(double seconds, Action action, String members, String argument) {
    public static final String ALL = "all";
    public static final String LEADER = "leader";

    public enum Action {
        KILL,
        STOP,
        /** Kills, and discards unsynced writes. It needs disk images, so only a run on one machine can use it. */
        POWER_OFF,
        START,
        PAUSE,
        RESUME,
        /** Drops all packets between the named members and the others, or only those in the argument. */
        PARTITION,
        HEAL,
        /** Limits what the members send to the argument's Mbit/s, or lifts the limit. Only a run on one machine can use it. */
        LIMIT_LINK,
        BACK_UP,
        /** Kills, and puts back the newest backup. */
        RESTORE,
        /** Kills, and empties the data directories. */
        WIPE,
        /** Replaces the members' lies by those in the argument, which are joined by commas. */
        LIE,
        /** Until their next LIE step, the members equivocate whenever they lead, and must then be convicted. */
        EQUIVOCATE,
        /** The member hands over if it leads shard 0. */
        HAND_OVER,
        /** Likewise while nobody is banned, through the running workload: the command can take 10 s on a busy host. */
        HAND_OVER_UNTIL_BAN,
        /** Kills the workload's process and starts another. */
        RESTART_CLIENT,
        /** Archives, and prunes everything that is archived, while later steps continue. */
        PRUNE,
        /** Submits a configuration that replaces the signing keys of the members in the argument. */
        ROTATE_KEYS,
        /**
         * Submits a change of the members, such as {@code +7,+8,-0}. Newcomers have the next numbers, and start now. Leavers end their
         * load now, and stop once they are retired. Outside its membership, a member starts no process.
         */
        CHANGE_MEMBERS,
        /** Submits a policy that codes the history which is older than the argument's seconds. */
        CODE_HISTORY,
        /** Restarts the nodes of the old release with this one. */
        UPGRADE,
        /** Restarts the nodes with the old release. */
        ROLL_BACK,
        /** Consents to the newest ledger version. */
        CONSENT,
        /** Delays the member's later steps until its workload gets a receipt and a read. */
        AWAIT_ANSWERS,
        /** Delays the member's later steps until every founder's nodes are ready, as an operator waits between upgrades. */
        AWAIT_READY,
        /** Like {@link #AWAIT_READY}, and until each of those nodes also gives every member a score that passes the gate. */
        AWAIT_SCORES,
        /** Ends the load, once every configuration is active. The last step of a plan, after every fault is undone. */
        END
    }

    public static List<Step> readPlan(Path file) throws IOException {
        List<Step> steps = Files.readAllLines(file).stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .map(Step::parseLine)
                .sorted(Comparator.comparingDouble(Step::seconds))
                .toList();
        if (steps.isEmpty() || steps.getLast().action != Action.END) {
            throw new IllegalArgumentException("the last step of " + file + " must be 'SECONDS end all'");
        }
        return steps;
    }

    static MemberSet parseMembers(String text) {
        return MemberSet.parse(text, Limits.MAX_MEMBER_COUNT);
    }

    /** Returns whether the step submits a configuration. Those of a plan have consecutive epochs. */
    boolean startsEpoch() {
        return action == Action.ROTATE_KEYS || action == Action.CHANGE_MEMBERS || action == Action.CODE_HISTORY;
    }

    MemberSet parseNewcomers() {
        return parseChangedMembers("+");
    }

    MemberSet parseLeavers() {
        return parseChangedMembers("-");
    }

    Set<Lie> parseLies() {
        return Lies.parse(argument.isEmpty() ? List.of() : List.of(argument.split(",", -1)));
    }

    public String formatLine() {
        String actionName = action.name().toLowerCase(Locale.ROOT).replace('_', '-');
        return String.format(Locale.ROOT, "%.1f %s %s %s", seconds, actionName, members, argument)
                .strip();
    }

    boolean namesMember(int member) {
        return members.equals(ALL)
                || (!members.equals(LEADER) && parseMembers(members).contains(member));
    }

    private MemberSet parseChangedMembers(String sign) {
        if (action != Action.CHANGE_MEMBERS) {
            return MemberSet.EMPTY;
        }
        if (!argument.matches("[+-]\\d+(,[+-]\\d+)*")) {
            throw new IllegalArgumentException(
                    "the change is '" + argument + "'; expected signed numbers, such as +7,-0");
        }
        return MemberSet.of(Stream.of(argument.split(",", -1))
                .filter(item -> item.startsWith(sign))
                .mapToInt(item -> Integer.parseInt(item.substring(1)))
                .toArray());
    }

    private static Step parseLine(String line) {
        String[] words = line.strip().split("\\s+", -1);
        if (words.length < 3 || words.length > 4 || !words[2].matches("all|leader|\\d+(,\\d+)*")) {
            throw new IllegalArgumentException(
                    "the step is '" + line + "'; expected SECONDS ACTION MEMBERS [ARGUMENT]");
        }
        Action action = Action.valueOf(words[1].toUpperCase(Locale.ROOT).replace('-', '_'));
        return new Step(Double.parseDouble(words[0]), action, words[2], words.length > 3 ? words[3] : "");
    }
}
