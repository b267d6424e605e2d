package org.balvane.auditlog.client.lookup;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.MemberSet;

/**
 * What one lookup found, and what it could not search.
 *
 * @param earlyMatchCount the matches whose log time is before the start of the query; see {@link RangeStart}
 * @param tagCount the number of tag secrets that the reader holds
 * @param unopenedCount the entries of a {@link Method#SCAN} that are {@link KeyMatcher.Result#UNKNOWN}
 * @param unopenedMembers the members that appended those entries
 * @param unkeyedMembers the members whose gateways may have saved records without their routing keys
 */
public record LookupVerdict(
        Checkpoint checkpoint,
        Method method,
        long matchCount,
        long earlyMatchCount,
        int tagCount,

        long unopenedCount,
        MemberSet unopenedMembers,
        MemberSet unkeyedMembers) {
    public enum Method {
        /** An unverified index named the candidates. */
        INDEX,
        /** Every entry of the time range was verified and examined. */
        SCAN,
        /** The stored key of every entry was verified and compared. Only an archive does this; nodes' indexes confirm each other. */
        KEY_SCAN
    }

    /** Returns whether no member has another entry with the key in the time range, up to {@link #checkpoint}. */
    public boolean isComplete() {
        return method == Method.SCAN && unopenedCount == 0 && unkeyedMembers.isEmpty();
    }

    /** Returns the verdict as one line, with each member as {@code formatMember} names it. */
    public String formatLine(IntFunction<String> formatMember) {
        return formatLine(formatMember, "", "");
    }

    /** Inserts {@code sourceDescription} after the shard and size, and appends {@code omissions}, the parts of the time range that the source lacks. */
    public String formatLine(IntFunction<String> formatMember, String sourceDescription, String omissions) {
        return matchCount + " entries in shard " + checkpoint.origin().shard() + " up to size " + checkpoint.treeSize()
                + sourceDescription
                + (earlyMatchCount == 0
                        ? ""
                        : " (" + earlyMatchCount
                                + " with a log time before the range, which may have been saved in it)")
                + ": "
                + (method == Method.SCAN
                        ? formatScanScope(formatMember, omissions.isEmpty())
                        : formatKeyScope(omissions.isEmpty()))
                + (unkeyedMembers.isEmpty()
                        ? ""
                        : "; records of " + formatMembers(unkeyedMembers, formatMember)
                                + " may be missing, if they were saved without their routing keys")
                + omissions;
    }

    private String formatScanScope(IntFunction<String> formatMember, boolean coversRange) {
        if (isComplete()) {
            return coversRange ? "provably complete" : "searched every entry in a part of the time range";
        }
        if (unopenedCount == 0) {
            return "searched the keys of every entry" + (coversRange ? "" : " in a part of the time range");
        }
        // Nothing shows which secret tagged an unopened entry: tags can be copied, and a member number can have
        // several.
        return "searched every plaintext entry and every sealed entry that was opened; did not open " + unopenedCount
                + " sealed entries; entries of " + formatMembers(unopenedMembers, formatMember) + " may be missing"
                + (tagCount == 0 ? "" : ", unless they were tagged with a tag secret that this reader holds");
    }

    private String formatKeyScope(boolean coversRange) {
        return (method == Method.INDEX
                        ? "each is verified, but an unverified index can omit entries"
                        : "compared the stored key of every entry"
                                + (coversRange ? "" : " in a part of the time range"))
                + ", and sealed entries were "
                + (tagCount == 0
                        ? "not searched without a tag secret"
                        : "searched only under " + tagCount
                                + (tagCount == 1 ? " member's tag secret" : " members' tag secrets"))
                + "; --complete examines every entry";
    }

    private static String formatMembers(MemberSet members, IntFunction<String> formatMember) {
        return Arrays.stream(members.toArray())
                .mapToObj(formatMember)
                .collect(Collectors.joining(", ", members.size() == 1 ? "member " : "members ", ""));
    }
}
