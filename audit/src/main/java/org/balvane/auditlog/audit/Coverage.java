package org.balvane.auditlog.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.balvane.auditlog.format.BlockHeader;

/** The runs of blocks that verified segments cover in one shard. Segments may overlap and come in any order. */
final class Coverage {
    /** The blocks after {@code start}, up to and including {@code end}. */
    record Span(Position start, Position end) {}

    record Position(long height, long size, long timeMillis) {
        static Position of(BlockHeader header) {
            return new Position(
                    header.height(), header.treeSize(), header.summary().timeMillis());
        }
    }

    private final NavigableMap<Long, Span> spansByStart = new TreeMap<>();

    void add(BlockHeader startHeader, BlockHeader endHeader) {
        Position start = Position.of(startHeader);
        Position end = Position.of(endHeader);
        for (Map.Entry<Long, Span> entry = spansByStart.floorEntry(end.height());
                entry != null && entry.getValue().end().height() >= start.height();
                entry = spansByStart.floorEntry(end.height())) {
            Span touching = entry.getValue();
            spansByStart.remove(entry.getKey());
            start = touching.start().height() < start.height() ? touching.start() : start;
            end = touching.end().height() > end.height() ? touching.end() : end;
        }
        spansByStart.put(start.height(), new Span(start, end));
    }

    /** Returns the missing runs between genesis and the newest covered block. */
    List<Span> findGaps() {
        List<Span> gaps = new ArrayList<>();
        Position covered = new Position(0, 0, 0);
        for (Span span : spansByStart.values()) {
            if (span.start().height() > covered.height()) {
                gaps.add(new Span(covered, span.start()));
            }
            covered = span.end();
        }
        return gaps;
    }

    /** Returns the first covered index after all gaps that end at or below {@code excusedHeight}. */
    long getFirstIndex(long excusedHeight) {
        return spansByStart.isEmpty()
                ? 0
                : Objects.requireNonNullElse(spansByStart.floorEntry(excusedHeight), spansByStart.firstEntry())
                        .getValue()
                        .start()
                        .size();
    }
}
