package org.balvane.auditlog.cli.source;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import org.balvane.auditlog.archive.ArchivedSegments;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.audit.VerifiedSegment;
import org.balvane.auditlog.client.EntryMetadata;
import org.balvane.auditlog.client.lookup.ShardSearch;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;

/** The entries of one segment that may match a lookup, from its index or from a scan of its blocks. Not thread-safe. */
final class SegmentSearch {
    final SegmentRange range;
    final LongStream.Builder candidates = LongStream.builder();

    /** Set by a successful scan. */
    @Nullable
    VerifiedSegment content;

    private final ShardSearch search;
    private final long endIndex;
    private long nextIndex;
    private boolean hasCandidates;
    private @Nullable Exception failure;

    /** Covers the entries from {@code firstIndex} to {@code endIndex}, exclusive. */
    SegmentSearch(SegmentRange range, ShardSearch search, long firstIndex, long endIndex) {
        this.range = range;
        this.search = search;
        this.nextIndex = firstIndex;
        this.endIndex = endIndex;
    }

    /** Returns this search. A failure is kept for {@link #checkSuccess}, so that it cancels no other segment's search. */
    SegmentSearch collectCandidates(ArchivedShard shard, Semaphore permits) {
        ArchivedSegments segments = shard.getSegments();
        permits.acquireUninterruptibly();
        try {
            if (!search.getQuery().trustsIndex()) {
                content = segments.useSegment(
                        range,
                        file -> Audit.verifySegment(
                                shard.getConfigurations(),
                                shard.getHead().origin().shard(),
                                file,
                                block -> scanBlock(block, shard.getConfigurations())));
            } else {
                LongStream.of(segments.findKeyCandidates(range, search.listStoredKeys()))
                        .filter(index -> index >= nextIndex && index < endIndex)
                        .forEach(this::addCandidate);
            }
            if (hasCandidates) {
                segments.prepareSegment(range);
            }
        } catch (IOException | VerificationException e) {
            failure = e;
        } catch (UncheckedIOException e) {
            failure = e.getCause();
        } finally {
            permits.release();
        }
        return this;
    }

    void checkSuccess() throws IOException, VerificationException {
        if (failure instanceof IOException e) {
            throw e;
        }
        if (failure instanceof VerificationException e) {
            throw e;
        }
    }

    private void scanBlock(Block block, ConfigurationChain chain) {
        BlockHeader header = block.header();
        long index = block.getFirstIndex();
        for (Bundle bundle : block.payload().bundles()) {
            ProducerId producer = bundle.getProducer();
            Author author = Author.fromEpoch(chain, header.epoch(), producer.member());
            String memberName = chain.getConfiguration(header.epoch())
                    .members()
                    .get(producer.member())
                    .name();
            long sequence = bundle.getFirstSequence();
            for (Entry entry : bundle.getEntries()) {
                if (index >= nextIndex && index < endIndex) {
                    nextIndex = index + 1;
                    EntryMetadata metadata = new EntryMetadata(
                            search.getShard(),
                            index,
                            header.summary().timeMillis(),
                            producer,
                            sequence,
                            memberName,
                            null);
                    if (search.inspectEntry(metadata, author, entry.key(), entry.data())) {
                        addCandidate(index);
                    }
                }
                index++;
                sequence++;
            }
        }
    }

    private void addCandidate(long index) {
        candidates.add(index);
        hasCandidates = true;
    }
}
