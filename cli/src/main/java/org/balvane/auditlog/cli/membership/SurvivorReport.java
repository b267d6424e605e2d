package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.safety.VoteState;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.storage.RecoveredState;
import org.jspecify.annotations.Nullable;

/**
 * What one surviving copy of a shard proves.
 *
 * @param lockedHeaders the chain from the child of {@code checkpoint} to the block of {@code lock}
 * @param lock null if the copy has none above its checkpoint
 */
record SurvivorReport(
        CertifiedHeader checkpoint,
        List<BlockHeader> lockedHeaders,
        @Nullable PrepareCertificate lock) {
    record Document(int version, String report) {}

    /** Returns null if {@code state} has no checkpoint. */
    static @Nullable SurvivorReport fromDisk(RecoveredState state) {
        VoteState votes = VoteState.decode(state.voteState());
        CertifiedHeader checkpoint = Stream.concat(Stream.ofNullable(state.checkpoint()), votes.epochEnds().stream())
                .max(Comparator.comparingLong(certified -> certified.header().height()))
                .orElse(null);
        PrepareCertificate lock = votes.lock();
        if (checkpoint == null) {
            return null;
        }
        Map<Hash, BlockHeader> headersByHash = new HashMap<>();
        state.blocks().forEach(block -> headersByHash.put(block.header().computeHash(), block.header()));
        Deque<BlockHeader> headers = new ArrayDeque<>();
        BlockHeader header =
                lock == null ? null : headersByHash.get(lock.block().hash());
        for (;
                header != null && header.height() > checkpoint.header().height();
                header = headersByHash.get(header.parentHash())) {
            headers.addFirst(header);
        }
        return headers.isEmpty()
                        || !headers.getFirst()
                                .parentHash()
                                .equals(checkpoint.header().computeHash())
                ? new SurvivorReport(checkpoint, List.of(), null)
                : new SurvivorReport(checkpoint, List.copyOf(headers), lock);
    }

    /** Reads and verifies a report. */
    static SurvivorReport read(Path file, ConfigurationChain chain) throws IOException {
        Document document = Json.read(file, Document.class);
        Json.checkVersion(document.version());
        try {
            SurvivorReport report = Decoder.decode(
                    Bytes.fromBase64(document.report()),
                    decoder -> new SurvivorReport(
                            CertifiedHeader.readFrom(decoder),
                            decoder.readList("header", RecoveryPoint.MAX_ROOT_COUNT - 1, BlockHeader::readFrom),
                            decoder.readNullable(PrepareCertificate::readFrom)));
            report.verify(chain);
            return report;
        } catch (VerificationException | FormatException e) {
            throw new FormatException(file + " is no valid report: " + e.getMessage(), e);
        }
    }

    /** Returns the highest point that {@code reports}, which are of one shard, prove. */
    static RecoveryPoint selectPoint(List<SurvivorReport> reports) {
        BlockHeader certified = reports.stream()
                .map(report -> report.checkpoint.header())
                .max(Comparator.comparingLong(BlockHeader::height))
                .orElseThrow();
        SurvivorReport highest = reports.stream()
                .max(Comparator.comparing(SurvivorReport::getTip, BlockId.ORDER))
                .orElseThrow();
        List<Hash> roots = Stream.concat(
                        Stream.of(certified),
                        highest.lockedHeaders.stream().filter(header -> header.height() > certified.height()))
                .map(header -> header.summary().treeRoot())
                .distinct()
                .toList();
        return new RecoveryPoint(certified.origin().shard(), highest.getTip(), certified.treeSize(), roots);
    }

    int getShard() {
        return checkpoint.header().origin().shard();
    }

    BlockId getTip() {
        return getTipHeader().computeId();
    }

    BlockHeader getTipHeader() {
        return lockedHeaders.isEmpty() ? checkpoint.header() : lockedHeaders.getLast();
    }

    void write(Path file) throws IOException {
        Json.write(
                file,
                new Document(
                        Domain.FORMAT_VERSION,
                        new Encoder()
                                .write(checkpoint)
                                .writeList(lockedHeaders)
                                .writeNullable(lock)
                                .toBytes()
                                .toBase64()));
    }

    private void verify(ConfigurationChain chain) throws VerificationException {
        BlockHeader parent = checkpoint.header();
        checkpoint.verify(chain.findCommittee(parent.origin(), parent.epoch()));
        for (BlockHeader header : lockedHeaders) {
            if (!header.parentHash().equals(parent.computeHash())) {
                throw new VerificationException(
                        "the header at height " + header.height() + " does not follow its parent");
            }
            parent = header;
        }
        if (lock != null && lock.block().equals(getTip())) {
            lock.verify(chain.findCommittee(
                    checkpoint.header().origin(), lock.block().epoch()));
        } else if (!lockedHeaders.isEmpty()) {
            throw new VerificationException("no lock certifies the header at height " + parent.height());
        }
    }
}
