package org.balvane.auditlog.testkit.liar;

import java.util.List;
import java.util.Set;
import org.balvane.auditlog.format.MemberSet;

/**
 * What the colluding members do.
 *
 * @param liars the colluding members
 * @param victim the member that {@link Lie#CENSOR} keeps out of the log
 */
public record Conspiracy(Set<Lie> lies, List<Integer> liars, int victim) {
    public static final Conspiracy NONE = new Conspiracy(Set.of(), List.of(), 0);

    MemberSet getLiarSet() {
        return MemberSet.of(liars.stream().mapToInt(Integer::intValue).toArray());
    }
}
