package org.balvane.auditlog.checker.verdict;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.balvane.auditlog.checker.history.Event;
import org.balvane.auditlog.checker.history.FaultKind;
import org.balvane.auditlog.checker.proof.Hashes;
import org.balvane.auditlog.checker.proof.Header;
import org.balvane.auditlog.checker.proof.Leaf;
import org.balvane.auditlog.checker.proof.ProofException;
import org.balvane.auditlog.checker.proof.ShardLog;
import org.balvane.auditlog.checker.proof.SignedCheckpoint;
import tools.jackson.databind.JsonNode;

/** Checks one member's appends and reads in one shard against that member's verified log. */
final class ShardCheck {
    /** Nodes stop at different heights, so a report lists this many of the newest headers, and sparse older ones. */
    private static final int HEADER_SAMPLE_LENGTH = 1024;

    /** A retried entry that was first sent this long before the load ended must be in the log. */
    private static final long DRAIN_MILLIS = 60_000;

    private final int member;
    private final int shard;
    private final ShardLog log;
    private final Findings findings;
    /** The first send of each entry, in call order. A spool sends its entries again after each restart. */
    private final Map<String, Event.Sent> sendsByHash = new LinkedHashMap<>();

    private final Map<String, Integer> indexesByHash = new HashMap<>();
    private final Map<String, SignedCheckpoint> checkpointsByNote = new ConcurrentHashMap<>();
    private final Set<String> savedHashes = new HashSet<>();
    private final List<Operation> operations = new ArrayList<>();

    ShardCheck(int member, int shard, ShardLog log, Findings findings) {
        this.member = member;
        this.shard = shard;
        this.log = log;
        this.findings = findings;
    }

    MemberReport.Shard checkHistory(List<Event> history) {
        for (Event event : history) {
            if (event instanceof Event.Sent sent && sent.shard() == shard) {
                sendsByHash.putIfAbsent(sent.entryHash(), sent);
            }
        }
        checkOwnLeaves(history.stream()
                .anyMatch(event -> event instanceof Event.Fault fault && fault.kind() == FaultKind.LYING));
        checkCallOrder();
        checkRetriedStreams();
        verifyNotes(history);
        for (Event event : history) {
            switch (event) {
                case Event.Saved saved when sendsByHash.containsKey(saved.entryHash()) -> checkReceipt(saved);
                case Event.Failed failed when sendsByHash.containsKey(failed.entryHash()) -> checkFailure(failed);
                case Event.Read read when read.shard() == shard -> checkRead(read);
                case Event.RefusedRead read
                when read.shard() == shard -> addUnanswered(read.startMillis(), read.endMillis());
                default -> {}
            }
        }
        return checkHeaders();
    }

    /** The workload is client 0. A lying node may certify other clients of its own member, and append as those. */
    private void checkOwnLeaves(boolean hasLied) {
        for (int index = 0; index < log.getLeaves().size(); index++) {
            Leaf leaf = log.getLeaves().get(index);
            // A gateway appends a gap entry of its own after each restart.
            boolean isGapEntry = Arrays.equals(leaf.getKey(), "auditlog:gap".getBytes(UTF_8));
            if (leaf.getMember() == member && (leaf.getClientNumber() == 0 || !hasLied)) {
                findings.countCheck(Promise.EXACTLY_ONCE);
                String entryHash = Hashes.formatHex(leaf.getEntryHash());
                Event.Sent sent = sendsByHash.get(entryHash);
                if (!isGapEntry && (sent == null || !Arrays.equals(sent.key().getBytes(UTF_8), leaf.getKey()))) {
                    addViolation(Promise.EXACTLY_ONCE, "index " + index + " was never sent");
                }
                Integer earlierIndex = indexesByHash.putIfAbsent(entryHash, index);
                if (earlierIndex != null) {
                    addViolation(Promise.EXACTLY_ONCE, "index " + index + " repeats index " + earlierIndex);
                }
            }
        }
    }

    private void checkCallOrder() {
        Map<String, Integer> lastIndexesByStream = new HashMap<>();
        for (Event.Sent sent : sendsByHash.values()) {
            Integer index = indexesByHash.get(sent.entryHash());
            if (index != null) {
                findings.countCheck(Promise.ORDER);
                Integer previousIndex = lastIndexesByStream.put(sent.stream(), index);
                if (previousIndex != null && previousIndex > index) {
                    addViolation(Promise.ORDER, "index " + index + " was sent after index " + previousIndex);
                }
            }
        }
    }

    private void checkRetriedStreams() {
        long lastSendMillis = sendsByHash.values().stream()
                .mapToLong(Event.Sent::timeMillis)
                .max()
                .orElse(0);
        Set<String> continuedStreams = new HashSet<>();
        for (Event.Sent sent : List.copyOf(sendsByHash.values()).reversed()) {
            if (indexesByHash.containsKey(sent.entryHash())) {
                continuedStreams.add(sent.stream());
            } else if (sent.isRetried()
                    && (continuedStreams.contains(sent.stream())
                            || sent.timeMillis() < lastSendMillis - DRAIN_MILLIS)) {
                addViolation(Promise.EXACTLY_ONCE, sent + " is not in the log");
            }
        }
    }

    private void checkReceipt(Event.Saved saved) {
        JsonNode receipt = saved.receipt();
        long index = receipt.required("index").asLong();
        findings.countCheck(Promise.P1);
        SignedCheckpoint checkpoint;
        try {
            checkpoint = verifyCheckpoint(receipt.required("checkpoint").asString());
            checkpoint.verifyReceipt(receipt);
        } catch (ProofException e) {
            addViolation(Promise.P1, "the receipt of index " + index + ": " + e.getMessage());
            return;
        }
        findings.countCheck(Promise.P2);
        Integer finalIndex = indexesByHash.get(saved.entryHash());
        if (finalIndex == null
                || finalIndex != index
                || !log.getLeaves()
                        .get(finalIndex)
                        .hasEncoding(receipt.required("leaf").binaryValue())) {
            addViolation(Promise.P2, "the entry saved at index " + index + " is at index " + finalIndex);
        }
        Event.Sent sent = getSend(saved.entryHash());
        if (savedHashes.add(saved.entryHash())) {
            operations.add(new Operation(
                    member,
                    Operation.Kind.APPEND,
                    sent.timeMillis(),
                    saved.timeMillis(),
                    index,
                    checkpoint.getTreeSize()));
        }
    }

    private void checkFailure(Event.Failed failed) {
        addUnanswered(getSend(failed.entryHash()).timeMillis(), failed.timeMillis());
        if (!failed.mayBeSaved() && indexesByHash.containsKey(failed.entryHash())) {
            addViolation(Promise.EXACTLY_ONCE, "index " + indexesByHash.get(failed.entryHash()) + " had " + failed);
        }
    }

    private void checkRead(Event.Read read) {
        String subject = "the read from node " + read.node() + " at " + read.startMillis();
        findings.countCheck(Promise.P3);
        long treeSize;
        try {
            treeSize = verifyCheckpoint(read.checkpoint()).getTreeSize();
        } catch (ProofException e) {
            addViolation(Promise.P3, subject + ": " + e.getMessage());
            return;
        }
        MessageDigest digest = Hashes.createDigest();
        long endIndex = read.firstIndex() + read.entryCount();
        for (long index = read.firstIndex();
                index < Math.min(endIndex, log.getLeaves().size());
                index++) {
            digest.update(log.getLeaves().get((int) index).getEntryHash());
            digest.update(log.getLeaves().get((int) index).getKey());
        }
        if (!Hashes.formatHex(digest.digest()).equals(read.digest())) {
            addViolation(Promise.P3, subject + " differs from the log in " + read.firstIndex() + " to " + endIndex);
        }
        long coveredSize = read.isComplete() ? Math.min(endIndex, treeSize) : treeSize;
        if (read.isConfirmed() || read.presentedSize() > 0) {
            findings.countCheck(Promise.P5);
        }
        if (coveredSize < read.presentedSize()) {
            addViolation(Promise.P5, subject + " ends at " + coveredSize + "; its receipt at " + read.presentedSize());
        }
        Operation.Kind kind = read.isConfirmed() ? Operation.Kind.CONFIRMED_READ : Operation.Kind.UNCONFIRMED_READ;
        operations.add(new Operation(member, kind, read.startMillis(), read.endMillis(), coveredSize, treeSize));
    }

    /** Signatures take most of the time, so they are verified on all cores first. An invalid note fails again where it is used. */
    private void verifyNotes(List<Event> history) {
        history.parallelStream().forEach(event -> {
            try {
                if (event instanceof Event.Saved saved && sendsByHash.containsKey(saved.entryHash())) {
                    verifyCheckpoint(saved.receipt().required("checkpoint").asString());
                } else if (event instanceof Event.Read read && read.shard() == shard) {
                    verifyCheckpoint(read.checkpoint());
                }
            } catch (ProofException _) {
                // checkReceipt or checkRead reports it.
            }
        });
        for (SignedCheckpoint checkpoint : checkpointsByNote.values()) {
            if (!log.containsCheckpoint(checkpoint)) {
                addViolation(Promise.P3, "the checkpoint of height " + checkpoint.getHeight() + " is not in the log");
            }
        }
    }

    private SignedCheckpoint verifyCheckpoint(String note) {
        return checkpointsByNote.computeIfAbsent(note, _ -> new SignedCheckpoint(note, log));
    }

    private MemberReport.Shard checkHeaders() {
        List<Header> headers = log.getHeaders();
        Map<Long, String> headerHashes = new TreeMap<>();
        Set<Integer> bannedMembers = new TreeSet<>();
        for (Header header : headers) {
            findings.countCheck(Promise.P4);
            long height = header.getHeight();
            if (height > headers.size() - HEADER_SAMPLE_LENGTH || height % HEADER_SAMPLE_LENGTH == 1) {
                headerHashes.put(height, header.getHash());
            }
            header.getBannedMembers().forEach(bannedMembers::add);
            if (height > log.getConvictionHeights().getOrDefault(header.getLeader(), Long.MAX_VALUE)) {
                addViolation(Promise.P6, "convicted member " + header.getLeader() + " leads at height " + height);
            }
        }
        return new MemberReport.Shard(
                shard,
                log.getLeaves().size(),
                log.getEpochNumber(),
                headers.stream().filter(Header::startsTerm).count(),
                headerHashes,
                log.getConvictionHeights().keySet(),
                bannedMembers,
                operations);
    }

    private Event.Sent getSend(String entryHash) {
        return Objects.requireNonNull(sendsByHash.get(entryHash));
    }

    private void addUnanswered(long startMillis, long endMillis) {
        operations.add(new Operation(member, Operation.Kind.UNANSWERED, startMillis, endMillis, 0, 0));
    }

    private void addViolation(Promise promise, String detail) {
        findings.addViolation(promise, "shard " + shard + ": " + detail);
    }
}
