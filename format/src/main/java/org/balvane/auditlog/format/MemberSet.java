package org.balvane.auditlog.format;

import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An immutable set of member numbers from 0 to 127. Iteration is in ascending order. */
public record MemberSet(long low, long high) implements Encodable, Iterable<Integer> {
    public static final MemberSet EMPTY = new MemberSet(0, 0);

    private static final Pattern RANGE = Pattern.compile("([0-9]{1,3})(?:-([0-9]{1,3}))?");

    public static MemberSet of(int... members) {
        MemberSet set = EMPTY;
        for (int member : members) {
            set = set.with(member);
        }
        return set;
    }

    /** Returns the members from 0 to {@code memberCount - 1} that satisfy {@code predicate}. */
    public static MemberSet select(int memberCount, IntPredicate predicate) {
        MemberSet set = EMPTY;
        for (int member = 0; member < memberCount; member++) {
            set = predicate.test(member) ? set.with(member) : set;
        }
        return set;
    }

    public static MemberSet ofAll(int memberCount) {
        return new MemberSet(createMask(memberCount), createMask(memberCount - Long.SIZE));
    }

    private static long createMask(int bitCount) {
        return bitCount >= Long.SIZE ? -1L : (1L << Math.max(0, bitCount)) - 1;
    }

    /** Parses a list such as {@code 0-8,12}. */
    public static MemberSet parse(String list, int memberCount) {
        MemberSet members = EMPTY;
        for (String range : list.split(",", -1)) {
            Matcher matcher = RANGE.matcher(range.strip());
            if (!matcher.matches()) {
                throw new FormatException("member list is '" + list + "'; expected a list such as 0-8,12");
            }
            int first = FormatException.checkRange("member", Integer.parseInt(matcher.group(1)), 0, memberCount - 1);
            int last = matcher.group(2) == null
                    ? first
                    : FormatException.checkRange("member", Integer.parseInt(matcher.group(2)), first, memberCount - 1);
            members = members.union(select(last + 1, member -> member >= first));
        }
        return members;
    }

    public static MemberSet readFrom(Decoder decoder) {
        return new MemberSet(decoder.readI64(), decoder.readI64());
    }

    public boolean contains(int member) {
        return member >>> 7 == 0 && ((member < 64 ? low : high) >>> member & 1) != 0;
    }

    public MemberSet with(int member) {
        Objects.checkIndex(member, 128);
        return member < 64 ? new MemberSet(low | 1L << member, high) : new MemberSet(low, high | 1L << member);
    }

    public MemberSet without(int member) {
        return subtract(EMPTY.with(member));
    }

    public MemberSet union(MemberSet other) {
        return new MemberSet(low | other.low, high | other.high);
    }

    public MemberSet intersect(MemberSet other) {
        return new MemberSet(low & other.low, high & other.high);
    }

    public MemberSet subtract(MemberSet other) {
        return new MemberSet(low & ~other.low, high & ~other.high);
    }

    public MemberSet filter(IntPredicate predicate) {
        return new MemberSet(filterWord(low, 0, predicate), filterWord(high, Long.SIZE, predicate));
    }

    private static long filterWord(long word, int firstMember, IntPredicate predicate) {
        long selected = 0;
        for (long bits = word; bits != 0; bits &= bits - 1) {
            if (predicate.test(firstMember + Long.numberOfTrailingZeros(bits))) {
                selected |= Long.lowestOneBit(bits);
            }
        }
        return selected;
    }

    /** Returns how many of the members are below {@code member}. */
    public int getRank(int member) {
        return intersect(ofAll(member)).size();
    }

    public int size() {
        return Long.bitCount(low) + Long.bitCount(high);
    }

    public boolean isEmpty() {
        return (low | high) == 0;
    }

    public int[] toArray() {
        int[] members = new int[size()];
        int count = 0;
        for (long bits = low; bits != 0; bits &= bits - 1) {
            members[count++] = Long.numberOfTrailingZeros(bits);
        }
        for (long bits = high; bits != 0; bits &= bits - 1) {
            members[count++] = 64 + Long.numberOfTrailingZeros(bits);
        }
        return members;
    }

    @Override
    public Iterator<Integer> iterator() {
        return new Iterator<>() {
            private long lowBits = low;
            private long highBits = high;

            @Override
            public boolean hasNext() {
                return (lowBits | highBits) != 0;
            }

            @Override
            public Integer next() {
                int member;
                if (lowBits != 0) {
                    member = Long.numberOfTrailingZeros(lowBits);
                    lowBits &= lowBits - 1;
                } else if (highBits != 0) {
                    member = Long.SIZE + Long.numberOfTrailingZeros(highBits);
                    highBits &= highBits - 1;
                } else {
                    throw new NoSuchElementException();
                }
                return member;
            }
        };
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(low).writeI64(high);
    }

    @Override
    public String toString() {
        return Arrays.toString(toArray());
    }
}
