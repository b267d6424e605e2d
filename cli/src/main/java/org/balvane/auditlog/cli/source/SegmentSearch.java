package org.balvane.auditlog.cli.source;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.LongStream;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.audit.VerifiedSegment;
import org.balvane.auditlog.client.lookup.KeyMatcher;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.ArchivedSegments;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;

/** The entries of one segment that may match a lookup, from its index or from a scan of its blocks. Not thread-safe. */
final class SegmentSearch {
    final SegmentRange range;
    final LongStream.Builder candidates = LongStream.builder();
    long unopenedCount;
    MemberSet unopenedMembers = MemberSet.EMPTY;

    /** Set by a successful scan. */
    @Nullable
    VerifiedSegment content;

    private final KeyMatcher matcher;
    private final long endIndex;
    private long nextIndex;
    private boolean hasCandidates;
    private @Nullable Exception failure;

    /** Covers the entries from {@code firstIndex} to {@code endIndex}, exclusive. */
    SegmentSearch(SegmentRange range, KeyMatcher matcher, long firstIndex, long endIndex) {
        this.range = range;
        this.matcher = matcher;
        this.nextIndex = firstIndex;
        this.endIndex = endIndex;
    }

    /** Returns this search. A failure is kept for {@link #checkSuccess}, so that it cancels no other segment's search. */
    SegmentSearch collectCandidates(ArchivedShard shard, LookupVerdict.Method method) {
        ArchivedSegments segments = shard.getSegments();
        try {
            if (method != LookupVerdict.Method.INDEX) {
                content = segments.useSegment(
                        range,
                        file -> Audit.verifySegment(
                                shard.getConfigurations(),
                                shard.getHead().origin().shard(),
                                file,
                                block -> scanBlock(block, method, shard.getConfigurations())));
            } else {
                LongStream.of(segments.findKeyCandidates(range, matcher.getStoredKeys()))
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

    private void scanBlock(Block block, LookupVerdict.Method method, ConfigurationChain chain) {
        long index = block.getFirstIndex();
        for (Bundle bundle : block.payload().bundles()) {
            for (Entry entry : bundle.getEntries()) {
                if (index >= nextIndex && index < endIndex) {
                    nextIndex = index + 1;
                    if (method == LookupVerdict.Method.SCAN) {
                        classifyEntry(
                                index,
                                Author.fromEpoch(
                                        chain,
                                        block.header().epoch(),
                                        bundle.getProducer().member()),
                                bundle.getProducer().stream(),
                                entry);
                    } else if (matcher.hasStoredKey(entry.key())) {
                        addCandidate(index);
                    }
                }
                index++;
            }
        }
    }

    private void classifyEntry(long index, Author author, int stream, Entry entry) {
        switch (matcher.classifyEntry(entry.key(), entry.data(), author, stream)) {
            case MATCH, UNKEYED_NOTICE -> addCandidate(index);
            case UNKNOWN -> {
                unopenedCount++;
                unopenedMembers = unopenedMembers.with(author.member());
            }
            case MISMATCH -> {}
        }
    }

    private void addCandidate(long index) {
        candidates.add(index);
        hasCandidates = true;
    }
}
