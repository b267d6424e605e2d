package org.balvane.auditlog.testkit.trace;

import java.util.List;

/**
 * One line of a node's trace.
 *
 * @param micros the time since 1970, by the node's own clock
 * @param kind the name of a {@link Stage}, whose only value is the height, or one of the constants
 */
record TraceEvent(long micros, String kind, List<Long> values) {
    static final String FILE_NAME = "trace.csv";

    /** The home node first sent a bundle. Values: the height of its block, its producer, its end sequence and its entry count. */
    static final String FORWARD_SENT = "FORWARD_SENT";

    /** The leader first received a bundle. The values are those of {@link #FORWARD_SENT}. */
    static final String FORWARD_RECEIVED = "FORWARD_RECEIVED";

    /** Values: the counters of {@link ResourceCounters#read}. */
    static final String RESOURCES = "RESOURCES";

    static TraceEvent parse(String line) {
        List<String> fields = List.of(line.split(",", -1));
        return new TraceEvent(
                Long.parseLong(fields.get(0)),
                fields.get(1),
                fields.stream().skip(2).map(Long::valueOf).toList());
    }

    String formatLine() {
        StringBuilder line = new StringBuilder().append(micros).append(',').append(kind);
        values.forEach(value -> line.append(',').append(value));
        return line.append('\n').toString();
    }
}
