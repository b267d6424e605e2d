package org.balvane.auditlog.testkit.liar;

import java.util.List;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.format.MemberSet;

/** Uniform choices from a seeded generator. */
public final class RandomChoices {
    private RandomChoices() {}

    public static <T> T choose(RandomGenerator random, List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    /** Returns {@code count} members of {@code pool}, or all of them if it has fewer. */
    public static MemberSet chooseMembers(RandomGenerator random, MemberSet pool, int count) {
        MemberSet chosen = MemberSet.EMPTY;
        int[] members = pool.toArray();
        for (int i = 0; i < Math.min(count, members.length); i++) {
            int index = random.nextInt(i, members.length);
            chosen = chosen.with(members[index]);
            members[index] = members[i];
        }
        return chosen;
    }
}
