package org.balvane.auditlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.FormatException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HostAssignmentTest {
    private static HostAssignment parse(String lines) {
        return new HostAssignment(List.of(lines.split(";", -1)), 4, 2);
    }

    /** {@code expectedHosts} lists one host for each of 4 members x 2 shards, by member and then shard. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a | aaaaaaaa",
                "a;b;c;d | aabbccdd",
                "a;b;c | aaabbbcc",
                "a;b;c;d;e;f;g;h;i;j | abcdefgh",
                "a 0,3 # first site;;b 1-2 | aabbbbaa",
                "a 0;b 0;c 1-3 | abcccccc",
            })
    void assignsEveryNode(String lines, String expectedHosts) {
        HostAssignment assignment = parse(lines);
        assertThat(IntStream.range(0, 8)
                        .mapToObj(index -> assignment.getHost(new NodeId(index / 2, index % 2)))
                        .collect(Collectors.joining()))
                .isEqualTo(expectedHosts);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "; | assigns no host to members [0, 1, 2, 3]",
                "a 0-2 | assigns no host to members [3]",
                "a 0-2;b 2-3 | line 2: members [2] are in a different list",
                "a 0-4 | line 1: member is 4",
                "a all | line 1: member list is 'all'",
            })
    void rejectsBadFile(String lines, String expectedMessage) {
        assertThatThrownBy(() -> parse(lines))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining(expectedMessage);
    }
}
