package org.balvane.auditlog.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.HeaderIndex;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.RetainedHeaderFile;
import org.balvane.auditlog.storage.SegmentFile;

/**
 * Finds proofs of equivocation that no log holds. It compares the headers that nodes stored and did not commit with each
 * other and with the committed ones, across all the directories of an audit.
 */
final class EquivocationSearch {
    private final List<SegmentSpan> segments = new ArrayList<>();
    private final Set<SignedHeader> uncommittedHeaders = new LinkedHashSet<>();

    /** A verified segment; {@code start} is the header before its first block. */
    private record SegmentSpan(SegmentFile file, int shard, BlockId start, BlockId end, boolean endsTerm) {
        /** Returns whether this segment may hold the committed header of {@code id}'s term that is nearest to it. */
        boolean mayHoldNeighbor(BlockId id) {
            boolean followsEnd = id.epoch() == end.epoch()
                    && id.term() == end.term()
                    && (endsTerm || id.height() == end.height() + 1);
            return id.isAfter(start) && (!id.isAfter(end) || followsEnd);
        }
    }

    void addSegment(SegmentFile file, SegmentResult.Valid segment) {
        segments.add(new SegmentSpan(
                file,
                segment.start().origin().shard(),
                segment.start().computeId(),
                segment.end().getId(),
                segment.end().getHeader().handover() != Handover.NONE));
        uncommittedHeaders.addAll(segment.uncommittedHeaders());
    }

    /** Throws {@link FormatException} if the directory's file of retained headers is damaged. */
    void addDataDirectory(Path directory) throws IOException {
        RetainedHeaders retained = RetainedHeaderFile.read(directory);
        uncommittedHeaders.addAll(retained.proposed());
        uncommittedHeaders.addAll(retained.relayed());
        uncommittedHeaders.addAll(retained.unverified());
    }

    /** Returns verified proofs, at most one per member name, against the members that {@code logged} does not convict. */
    Map<String, Evidence> findProofs(ConfigurationChain chain, List<Evidence> logged)
            throws IOException, VerificationException {
        List<Evidence> conflicts = new ArrayList<>();
        HeaderIndex index = new HeaderIndex();
        for (SignedHeader header : uncommittedHeaders) {
            if (header.isAuthentic(chain)) {
                addConflict(index, header, conflicts);
                index.add(header);
            }
        }

        Map<Integer, List<BlockId>> idsByShard = index.getHeaders().stream()
                .map(SignedHeader::header)
                .collect(Collectors.groupingBy(
                        header -> header.origin().shard(),
                        Collectors.mapping(BlockHeader::computeId, Collectors.toList())));
        for (SegmentSpan segment : segments) {
            if (idsByShard.getOrDefault(segment.shard(), List.of()).stream().anyMatch(segment::mayHoldNeighbor)) {
                SegmentSource.readCommittedHeaders(segment.file())
                        .forEach(header -> addConflict(index, header, conflicts));
            }
        }

        Map<String, Evidence> proofsByName = new TreeMap<>();
        for (Evidence conflict : conflicts) {
            if (conflict.second().isAuthentic(chain)) {
                proofsByName.putIfAbsent(conflict.getAccusedName(chain), conflict);
            }
        }
        logged.forEach(evidence -> proofsByName.remove(evidence.getAccusedName(chain)));
        return proofsByName;
    }

    private static void addConflict(HeaderIndex index, SignedHeader header, List<Evidence> conflicts) {
        Evidence conflict = index.findConflict(header);
        if (conflict != null) {
            conflicts.add(conflict);
        }
    }
}
