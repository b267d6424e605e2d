package org.balvane.auditlog.testkit.gateway;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One file source of a gateway, and the directory that a test writes for it. */
record FollowedSource(String name, Path directory, String pattern, String format) {
    static String formatSettings(Collection<FollowedSource> sources) {
        return sources.stream()
                .map(source -> "{name = '%s', directory = '%s', pattern = '%s', format = '%s'}"
                        .formatted(source.name, source.directory, source.pattern, source.format))
                .collect(Collectors.joining(", ", "files = [", "]"));
    }

    static List<String> createRecords(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> prefix + " record " + number + " " + "x".repeat(100))
                .toList();
    }

    static List<String> createTimedRecords(String prefix, int count) {
        return createRecords("2027-01-09T10:00:00Z " + prefix, count);
    }

    @SafeVarargs
    static List<String> concatenateLists(List<String>... lists) {
        List<String> all = new ArrayList<>();
        for (List<String> list : lists) {
            all.addAll(list);
        }
        return all;
    }

    Path getFile(String fileName) {
        return directory.resolve(fileName);
    }

    Path appendText(String fileName, String text) throws IOException {
        return Files.writeString(getFile(fileName), text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    Path appendLines(String fileName, List<String> lines) throws IOException {
        return appendText(fileName, String.join("\n", lines) + "\n");
    }

    static void truncateFile(Path file, long size) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(size);
        }
    }
}
