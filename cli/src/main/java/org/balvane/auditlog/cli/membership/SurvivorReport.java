package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.custody.FragmentInventory;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.jspecify.annotations.Nullable;

/**
 * What one member still has of a shard.
 *
 * @param log null if only fragments have survived, as in a store beside the disk
 */
record SurvivorReport(int shard, @Nullable SurvivingLog log, FragmentInventory fragments) {
    /** Each block is a string of its own, since a string's length is limited. */
    record Document(int version, int shard, String checkpoint, List<String> blocks, String fragments) {}

    /** Reads and verifies a report. */
    static SurvivorReport read(Path file, ConfigurationChain chain) throws IOException {
        Document document = Json.read(file, Document.class);
        Json.checkVersion(document.version());
        try {
            int shard = FormatException.checkRange(
                    "the shard", document.shard(), 0, chain.getNewest().shardCount() - 1);
            FormatException.checkRange("block count", document.blocks().size(), 0, RecoveryPoint.MAX_ROOT_COUNT - 1);
            List<Block> blocks = document.blocks().stream()
                    .map(text -> Decoder.decode(Bytes.fromBase64(text), Block::readFrom))
                    .toList();
            SurvivingLog log = document.checkpoint().isEmpty()
                    ? null
                    : Decoder.decode(
                            Bytes.fromBase64(document.checkpoint()),
                            decoder -> new SurvivingLog(
                                    Snapshot.readFrom(decoder),
                                    blocks,
                                    decoder.readNullable(PrepareCertificate::readFrom)));
            if (log != null) {
                log.verify(chain, shard);
            }
            return new SurvivorReport(
                    shard, log, Decoder.decode(Bytes.fromBase64(document.fragments()), FragmentInventory::readFrom));
        } catch (VerificationException | FormatException e) {
            throw new FormatException(file + " is no valid report: " + e.getMessage(), e);
        }
    }

    /** Returns the highest point that {@code reports}, which are of one shard, prove. A branch that an earlier recovery may have lost does not count. */
    static RecoveryPoint selectPoint(List<SurvivorReport> reports, ConfigurationChain chain) {
        int shard = reports.getFirst().shard;
        List<SurvivingLog> logs = reports.stream()
                .flatMap(report -> Stream.ofNullable(report.log))
                .filter(log -> chain.isRetained(log.snapshot().header()))
                .toList();
        Snapshot certified = logs.stream()
                .map(SurvivingLog::snapshot)
                .max(Comparator.comparing(snapshot -> snapshot.header().computeId(), BlockId.ORDER))
                .orElseThrow(() -> new FormatException("no report of shard " + shard + " has a checkpoint"
                        + (chain.findRecoveryEpoch(shard) == 0 ? "" : " that the earlier recoveries keep")
                        + "; import an archive"));
        SurvivingLog highest = Collections.max(logs, Comparator.comparing(SurvivingLog::getTip, BlockId.ORDER));
        List<Hash> roots = Stream.concat(
                        Stream.of(certified.header()),
                        highest.lockedBlocks().stream()
                                .map(Block::header)
                                .filter(header ->
                                        header.height() > certified.header().height()))
                .map(header -> header.summary().treeRoot())
                .distinct()
                .toList();
        try {
            return new RecoveryPoint(
                    shard,
                    highest.getTip(),
                    certified.header().treeSize(),
                    roots,
                    FragmentInventory.findLostSpans(
                            reports.stream().map(SurvivorReport::fragments).toList(),
                            highest.verify(chain, shard).getRanges()));
        } catch (VerificationException e) {
            throw new IllegalArgumentException("reports must be verified", e);
        }
    }

    void write(Path file) throws IOException {
        Json.write(
                file,
                new Document(
                        Domain.FORMAT_VERSION,
                        shard,
                        log == null
                                ? ""
                                : new Encoder()
                                        .write(log.snapshot())
                                        .writeNullable(log.lock())
                                        .toBytes()
                                        .toBase64(),
                        log == null
                                ? List.of()
                                : log.lockedBlocks().stream()
                                        .map(block -> block.encode().toBase64())
                                        .toList(),
                        fragments.encode().toBase64()));
    }
}
