package org.balvane.auditlog.testkit;

/** The geography of the {@code wan} profile: member {@code m} is at site {@code m % 5}. */
public final class WideAreaSites {
    private static final int[][] ROUND_TRIP_MILLIS = {
        {20, 30, 40, 55, 70}, {30, 20, 30, 45, 60}, {40, 30, 20, 30, 50}, {55, 45, 30, 20, 35}, {70, 60, 50, 35, 20}
    };

    private WideAreaSites() {}

    public static int getRoundTripMillis(int firstMember, int secondMember) {
        return ROUND_TRIP_MILLIS[firstMember % ROUND_TRIP_MILLIS.length][secondMember % ROUND_TRIP_MILLIS.length];
    }
}
