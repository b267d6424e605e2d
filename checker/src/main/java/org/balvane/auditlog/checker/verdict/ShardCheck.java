package org.balvane.auditlog.checker.verdict;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.balvane.auditlog.checker.proof.Hashes;
import org.balvane.auditlog.checker.proof.Header;
import org.balvane.auditlog.checker.proof.Leaf;
import org.balvane.auditlog.checker.proof.ProofException;
import org.balvane.auditlog.checker.proof.ShardLog;
import org.balvane.auditlog.checker.proof.SignedCheckpoint;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;
import tools.jackson.databind.JsonNode;

/** Checks one history's appends and reads in one shard against a verified log. Only external clients' calls can be checked without one. */
final class ShardCheck {
    /** Nodes stop at different heights, so a report lists this many of the newest headers, and sparse older ones. */
    private static final int HEADER_SAMPLE_LENGTH = 1024;

    /** A retried entry that was first sent this long before the load ended must be in the log. */
    private static final long DRAIN_US = 60_000_000;

    private final int member;
    private final int shard;
    private final ShardLog log;
    private final boolean hasLog;
    private final boolean isExternal;
    private final Findings findings;
    /** The first send of each entry, in call order. A spool sends its entries again after each restart. */
    private final Map<String, Event.Sent> sendsByHash = new LinkedHashMap<>();

    private final Map<String, Integer> indexesByHash = new HashMap<>();
    private final Map<String, String> encodingsById = new HashMap<>();

    /** By note or id. */
    private final Map<String, SignedCheckpoint> checkpoints = new ConcurrentHashMap<>();

    private final Set<Long> savedIndexes = new HashSet<>();
    private final List<Operation> operations = new ArrayList<>();

    ShardCheck(int member, int shard, ShardLog log, Findings findings) {
        this.member = member;
        this.shard = shard;
        this.log = log;
        isExternal = member == MemberReport.EXTERNAL;
        hasLog = !isExternal || !log.getHeaders().isEmpty();
        this.findings = findings;
    }

    MemberReport.Shard checkHistory(List<Event> history) {
        for (Event event : history) {
            if (event instanceof Event.Sent sent && sent.shard() == shard) {
                sendsByHash.putIfAbsent(sent.entryHash(), sent);
            } else if (event instanceof Event.Certificate certificate) {
                encodingsById.put(certificate.id(), certificate.encoded());
            }
        }
        List<Event.Call> calls = history.stream()
                .filter(Event.Call.class::isInstance)
                .map(Event.Call.class::cast)
                .filter(call -> call.shard() == shard)
                .toList();
        if (isExternal) {
            checkMultiplicity(calls);
        } else {
            checkOwnLeaves(history.stream()
                    .anyMatch(event -> event instanceof Event.Fault fault && fault.kind() == FaultKind.LYING));
            checkCallOrder();
            checkRetriedStreams();
        }
        verifyCheckpoints(calls);
        for (Event.Call call : calls) {
            switch (call) {
                case Event.Saved saved -> checkReceipt(saved);
                case Event.Unconfirmed failed -> checkFailure(failed);
                case Event.Read read -> checkRead(read);
                case Event.FailedRead read -> addFailure(read, Operation.Kind.FAILED_READ, read.completedUs());
                case Event.Sent _ -> {}
            }
        }
        return checkHeaders();
    }

    /** External clients share their members with clients that record nothing, and may send equal entries. */
    private void checkMultiplicity(List<Event.Call> calls) {
        Map<String, Integer> allowedCounts = new HashMap<>();
        // Entries before the first receipt may come from an earlier replay of the same trace.
        long firstIndex = -1;
        for (Event.Call call : calls) {
            if (call instanceof Event.Saved saved) {
                allowedCounts.merge(saved.entryHash(), 1, Integer::sum);
                firstIndex = firstIndex < 0 ? saved.index() : Math.min(firstIndex, saved.index());
            } else if (call instanceof Event.Unconfirmed failed) {
                allowedCounts.merge(failed.entryHash(), failed.mayBeSaved() ? 1 : 0, Integer::sum);
            }
        }
        for (long index = Math.max(0, firstIndex); index < log.getLeaves().size(); index++) {
            findings.countCheck(Promise.EXACTLY_ONCE);
            String entryHash = Hashes.formatHex(log.getLeaves().get((int) index).getEntryHash());
            if (allowedCounts.containsKey(entryHash) && allowedCounts.merge(entryHash, -1, Integer::sum) < 0) {
                addViolation(
                        Promise.EXACTLY_ONCE,
                        "the entry at index " + index + " is in the log more often than it was accepted");
            }
        }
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
        long lastSendUs = sendsByHash.values().stream()
                .mapToLong(Event.Sent::sentUs)
                .max()
                .orElse(0);
        Set<String> continuedStreams = new HashSet<>();
        for (Event.Sent sent : List.copyOf(sendsByHash.values()).reversed()) {
            if (indexesByHash.containsKey(sent.entryHash())) {
                continuedStreams.add(sent.stream());
            } else if (sent.isRetried()
                    && (continuedStreams.contains(sent.stream()) || sent.sentUs() < lastSendUs - DRAIN_US)) {
                addViolation(Promise.EXACTLY_ONCE, sent + " is not in the log");
            }
        }
    }

    private void checkReceipt(Event.Saved saved) {
        JsonNode receipt = saved.receipt();
        long index = receipt == null ? saved.index() : receipt.required("index").asLong();
        findings.countCheck(Promise.P1);
        SignedCheckpoint checkpoint;
        try {
            checkpoint = verifyCheckpoint(saved);
            ProofException.requireTrue(index >= 0 && index < checkpoint.getTreeSize(), "the index is outside the tree");
            if (receipt != null) {
                checkpoint.verifyReceipt(receipt);
            }
        } catch (ProofException e) {
            addViolation(Promise.P1, "the receipt of index " + index + ": " + e.getMessage());
            return;
        }
        findings.countCheck(Promise.P2);
        if (hasLog && !isLogged(saved, index)) {
            addViolation(Promise.P2, "the entry saved at index " + index + " is not there in the final log");
        }
        // Only a member's workload resends entries, which get their first index again.
        if (savedIndexes.add(index)) {
            Event.Sent firstSend = sendsByHash.get(saved.entryHash());
            operations.add(new Operation(
                    saved.member(),
                    Operation.Kind.APPEND,
                    firstSend == null ? saved.sentUs() : firstSend.sentUs(),
                    saved.completedUs(),
                    index,
                    checkpoint.getTreeSize(),
                    isExternal ? checkpoint.getSigners() : List.of()));
        } else if (isExternal) {
            addViolation(Promise.P2, "two entries were saved at index " + index);
        }
    }

    private boolean isLogged(Event.Saved saved, long index) {
        if (index >= log.getLeaves().size()) {
            return false;
        }
        Leaf leaf = log.getLeaves().get((int) index);
        return leaf.getMember() == saved.member()
                && Hashes.formatHex(leaf.getEntryHash()).equals(saved.entryHash())
                && (saved.receipt() == null
                        || leaf.hasEncoding(saved.receipt().required("leaf").binaryValue()));
    }

    private void checkFailure(Event.Unconfirmed failed) {
        addFailure(failed, Operation.Kind.FAILED_APPEND, failed.sentUs());
        if (!failed.mayBeSaved() && indexesByHash.containsKey(failed.entryHash())) {
            addViolation(Promise.EXACTLY_ONCE, "index " + indexesByHash.get(failed.entryHash()) + " had " + failed);
        }
    }

    private void checkRead(Event.Read read) {
        String subject = "the read from node " + read.node() + " at " + read.sentUs();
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
        if (hasLog && !Hashes.formatHex(digest.digest()).equals(read.digest())) {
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
        operations.add(new Operation(
                read.member(), kind, read.sentUs(), read.completedUs(), coveredSize, treeSize, List.of()));
    }

    /** Signatures take most of the time, so they are verified on all cores first. An invalid checkpoint fails again where it is used. */
    private void verifyCheckpoints(List<Event.Call> calls) {
        calls.parallelStream().forEach(call -> {
            try {
                if (call instanceof Event.Saved saved) {
                    verifyCheckpoint(saved);
                } else if (call instanceof Event.Read read) {
                    verifyCheckpoint(read.checkpoint());
                }
            } catch (ProofException _) {
                // checkReceipt or checkRead reports it.
            }
        });
        for (SignedCheckpoint checkpoint : checkpoints.values()) {
            if (hasLog && !log.containsCheckpoint(checkpoint)) {
                addViolation(Promise.P3, "the checkpoint of height " + checkpoint.getHeight() + " is not in the log");
            }
        }
    }

    private SignedCheckpoint verifyCheckpoint(Event.Saved saved) {
        if (saved.receipt() != null) {
            return verifyCheckpoint(saved.receipt().required("checkpoint").asString());
        }
        String encoding = encodingsById.get(saved.checkpoint());
        if (encoding == null) {
            throw new ProofException("the history lacks checkpoint " + saved.checkpoint());
        }
        return checkpoints.computeIfAbsent(
                saved.checkpoint(),
                _ -> new SignedCheckpoint(Base64.getDecoder().decode(encoding), log));
    }

    private SignedCheckpoint verifyCheckpoint(String note) {
        return checkpoints.computeIfAbsent(note, _ -> new SignedCheckpoint(note, log));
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
            if (bannedMembers.contains(header.getLeader())
                    || height > log.getConvictionHeights().getOrDefault(header.getLeader(), Long.MAX_VALUE)) {
                addViolation(Promise.P6, "convicted member " + header.getLeader() + " leads at height " + height);
            }
            header.getBannedMembers().forEach(bannedMembers::add);
            if (header.getBannedMembers().count() < bannedMembers.size()) {
                addViolation(Promise.P6, "a ban of " + bannedMembers + " is lifted at height " + height);
            }
        }
        return new MemberReport.Shard(
                shard,
                log.getLeaves().size(),
                IntStream.rangeClosed(0, log.getEpochNumber())
                        .mapToObj(epoch ->
                                new MemberReport.EpochSummary(log.listVoters(epoch), log.findFirstIndex(epoch)))
                        .toList(),
                headers.stream().filter(Header::startsTerm).count(),
                headerHashes,
                log.getConvictionHeights().keySet(),
                bannedMembers,
                operations);
    }

    private void addFailure(Event.Call call, Operation.Kind kind, long endUs) {
        operations.add(new Operation(call.member(), kind, call.sentUs(), endUs, 0, 0, List.of()));
    }

    private void addViolation(Promise promise, String detail) {
        findings.addViolation(promise, "shard " + shard + ": " + detail);
    }
}
