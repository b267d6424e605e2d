package org.balvane.auditlog.client.lookup;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.client.EntryMetadata;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.Extraction;
import org.balvane.auditlog.client.lookup.EntryClassifier.Classification;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;

/**
 * Groups the entries that may be the parts of one audit record over the entry limit. A gateway stores those in order under each key,
 * and all but the last have the largest length. Not thread-safe.
 */
final class PartJoiner {
    /** One more than the parts of the largest request to a gateway. */
    private static final int MAX_PENDING_PART_COUNT = 65;

    record Part(EntryMetadata entry, Classification classification) {
        Bytes getData() {
            return classification.view().data();
        }
    }

    private record Sequence(ProducerId producer, Bytes key) {}

    private final Map<Sequence, List<Part>> pendingGroups = new LinkedHashMap<>();

    /** Takes the entries of one shard in index order, and returns the groups that are finished. An ordinary entry is its own group. */
    List<List<Part>> addPart(Part part) {
        EntryView view = part.classification().view();
        Sequence sequence = new Sequence(part.entry().producer(), view.key());
        boolean isFull = view.isReadable() && view.data().length() == Limits.MAX_ENTRY_BYTES;
        if (!pendingGroups.containsKey(sequence) && !(isFull && startsAuditRecord(view.data()))) {
            return List.of(List.of(part));
        }
        pendingGroups.computeIfAbsent(sequence, _ -> new ArrayList<>()).add(part);
        if (!isFull) {
            return List.of(pendingGroups.remove(sequence));
        }
        return pendingGroups.values().stream().mapToInt(List::size).sum() < MAX_PENDING_PART_COUNT
                ? List.of()
                : removeGroups();
    }

    /** Returns the groups that still wait for their last part. */
    List<List<Part>> removeGroups() {
        List<List<Part>> groups = List.copyOf(pendingGroups.values());
        pendingGroups.clear();
        return groups;
    }

    static Bytes joinParts(List<Part> parts) {
        Encoder record = new Encoder(parts.size() * Limits.MAX_ENTRY_BYTES);
        parts.forEach(part -> record.writeRaw(part.getData()));
        return record.toBytes();
    }

    private static boolean startsAuditRecord(Bytes data) {
        Extraction extraction = EventExtractor.extractEvents(data);
        return !extraction.isComplete()
                || (extraction.events().isEmpty() && KeyText.decodeText(data).contains("\"resourceType\""));
    }
}
