package org.balvane.auditlog.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.index.IndexTerms;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of one producer. The signature covers only the last leaf hash, which commits to every earlier
 * leaf, so anyone can concatenate bundles or remove a prefix without the producer's key. Immutable and thread-safe.
 */
public final class Bundle implements Encodable {
    private static final int FIXED_LENGTH = 8 + 8 + Hash.LENGTH + 4 + Signature.LENGTH;
    private static final int MIN_ENTRY_LENGTH = 7;

    /** The bundle's own objects, and the two frontiers of its tree extension. */
    private static final int BUNDLE_HEAP_BYTES = 1024;

    /** The upper bound: an {@link Entry}, its two slices, its leaf hash, its index terms and its share of the tree extension. */
    public static final int ENTRY_HEAP_BYTES = 128;

    private final ProducerId producer;
    private final ProducerState start;
    private final List<Entry> entries;
    private final Signature signature;
    private final int encodedLength;

    /** Computed on first use, so that a reader of stored blocks pays only for the hashes that it needs. */
    private volatile @Nullable Bytes leafHashes;

    private volatile @Nullable IndexTerms indexTerms;

    /** The last result of {@link #extendTree} that began with this bundle: the ledger and then the store ask for the same one. */
    private volatile @Nullable CachedExtension treeExtension;

    private record CachedExtension(List<Bundle> bundles, MerkleFrontier.Extension extension) {
        @SuppressWarnings("ReferenceEquality") // Comparing the contents would take longer than extending the tree.
        boolean matches(List<Bundle> otherBundles, MerkleFrontier frontier) {
            return extension.start().equals(frontier)
                    && bundles.size() == otherBundles.size()
                    && IntStream.range(0, bundles.size())
                            .allMatch(index -> bundles.get(index) == otherBundles.get(index));
        }
    }

    private Bundle(
            ProducerId producer,
            ProducerState start,
            List<Entry> entries,
            Signature signature,
            @Nullable Bytes leafHashes) {
        FormatException.checkRange("bundle entry count", entries.size(), 1, Limits.MAX_BLOCK_ENTRY_COUNT);
        this.producer = producer;
        this.start = start;
        this.entries = entries;
        this.signature = signature;
        this.leafHashes = leafHashes;
        this.encodedLength = FIXED_LENGTH + sumEncodedLengths(entries);
    }

    /** Signs {@code entries} as the continuation of the sequence that ends at {@code start}. */
    public static Bundle sign(
            Origin origin, ProducerId producer, ProducerState start, List<Entry> entries, Signer signer) {
        FormatException.checkRange("bundle entry count", entries.size(), 1, Limits.MAX_BLOCK_ENTRY_COUNT);
        HashBatch batch = new HashBatch(entries.size(), sumEncodedLengths(entries));
        LeafChain chain = new LeafChain(producer, start, entries.size(), batch);
        entries.forEach(chain::addEntry);
        batch.flush();
        Bytes hashes = chain.computeHashes();
        Hash lastLeafHash = Hash.readFrom(hashes.array(), hashes.length() - Hash.LENGTH);
        return new Bundle(
                producer, start, List.copyOf(entries), signer.sign(getSignedMessage(origin, lastLeafHash)), hashes);
    }

    /** Joins bundles of one producer, each of which starts at the end of the one before. */
    public static Bundle concatenate(List<Bundle> bundles) {
        Bundle first = bundles.getFirst();
        List<Entry> entries = new ArrayList<>();
        Encoder hashes = new Encoder();
        ProducerState end = first.start;
        for (Bundle bundle : bundles) {
            if (!bundle.producer.equals(first.producer) || !bundle.start.equals(end)) {
                throw new IllegalArgumentException(bundle + " does not continue sequence " + end.nextSequence());
            }
            entries.addAll(bundle.entries);
            hashes.writeRaw(bundle.getLeafHashes());
            end = bundle.getEnd();
        }
        return new Bundle(
                first.producer,
                first.start,
                Collections.unmodifiableList(entries),
                bundles.getLast().signature,
                hashes.toBytes());
    }

    /** Reads a bundle whose entries are slices of the decoder's input. */
    public static Bundle readFrom(Decoder decoder) {
        return new Bundle(
                ProducerId.readFrom(decoder),
                ProducerState.readFrom(decoder),
                EncodedEntries.readFrom(decoder, readEntryCount(decoder), _ -> {}),
                Signature.readFrom(decoder),
                null);
    }

    /**
     * Like {@link #readFrom}, but computes the leaf hashes and the index terms in the same pass, so that a large input leaves memory
     * only once. The caller flushes {@code batch}, and then runs what this adds to {@code completions}.
     */
    static Bundle readAndHash(Decoder decoder, HashBatch batch, List<Runnable> completions) {
        ProducerId producer = ProducerId.readFrom(decoder);
        ProducerState start = ProducerState.readFrom(decoder);
        int entryCount = readEntryCount(decoder);
        LeafChain chain = new LeafChain(producer, start, entryCount, batch);
        IndexTerms.Builder terms = new IndexTerms.Builder(entryCount, batch);
        List<Entry> entries = EncodedEntries.readFrom(decoder, entryCount, entry -> {
            chain.addEntry(entry);
            terms.addEntry(entry);
        });
        Bundle bundle = new Bundle(producer, start, entries, Signature.readFrom(decoder), null);
        completions.add(() -> {
            bundle.leafHashes = chain.computeHashes();
            bundle.indexTerms = terms.build();
        });
        return bundle;
    }

    /** Computes the leaf hashes that {@code bundles} lack, which is faster than one bundle at a time. */
    static void hashLeaves(List<Bundle> bundles) {
        List<Bundle> unhashed = new ArrayList<>();
        int entryCount = 0;
        long byteCount = 0;
        for (Bundle bundle : bundles) {
            if (bundle.leafHashes == null) {
                unhashed.add(bundle);
                entryCount += bundle.entries.size();
                byteCount += bundle.encodedLength;
            }
        }
        HashBatch batch = new HashBatch(entryCount, byteCount);
        List<LeafChain> chains = new ArrayList<>();
        for (Bundle bundle : unhashed) {
            LeafChain chain = new LeafChain(bundle.producer, bundle.start, bundle.entries.size(), batch);
            bundle.entries.forEach(chain::addEntry);
            chains.add(chain);
        }
        batch.flush();
        for (int index = 0; index < chains.size(); index++) {
            unhashed.get(index).leafHashes = chains.get(index).computeHashes();
        }
    }

    public ProducerId getProducer() {
        return producer;
    }

    /** Returns the producer's state before the first entry. */
    public ProducerState getStart() {
        return start;
    }

    /** Returns the producer's state after the last entry. */
    public ProducerState getEnd() {
        return new ProducerState(getEndSequence(), getLeafHash(entries.size() - 1));
    }

    public long getFirstSequence() {
        return start.nextSequence();
    }

    /** Returns the sequence number after the last entry. */
    public long getEndSequence() {
        return start.nextSequence() + entries.size();
    }

    public List<Entry> getEntries() {
        return entries;
    }

    /** Returns the key of each entry. Its loop is short, so the cache misses of a block that has left the cache overlap. */
    public List<Bytes> listKeys() {
        Bytes[] keys = new Bytes[entries.size()];
        for (int index = 0; index < keys.length; index++) {
            keys[index] = entries instanceof EncodedEntries encoded
                    ? encoded.getKey(index)
                    : entries.get(index).key();
        }
        return Arrays.asList(keys);
    }

    public Signature getSignature() {
        return signature;
    }

    public int getEncodedLength() {
        return encodedLength;
    }

    /** Returns the heap that this bundle occupies once it is hashed: up to 19 times its encoded length. */
    public long estimateRetainedBytes() {
        return BUNDLE_HEAP_BYTES + encodedLength + (long) ENTRY_HEAP_BYTES * entries.size();
    }

    /** Returns the leaf hashes of all entries, concatenated. */
    public Bytes getLeafHashes() {
        if (leafHashes == null) {
            hashLeaves(List.of(this));
        }
        return Objects.requireNonNull(leafHashes);
    }

    public IndexTerms getIndexTerms() {
        IndexTerms terms = indexTerms;
        if (terms == null) {
            terms = IndexTerms.compute(entries);
            indexTerms = terms;
        }
        return terms;
    }

    /** Appends the leaves of {@code bundles} to {@code frontier}. */
    public static MerkleFrontier.Extension extendTree(MerkleFrontier frontier, List<Bundle> bundles) {
        if (bundles.isEmpty()) {
            return frontier.extend(Bytes.EMPTY);
        }
        CachedExtension cached = bundles.getFirst().treeExtension;
        if (cached == null || !cached.matches(bundles, frontier)) {
            int entryCount = 0;
            for (Bundle bundle : bundles) {
                entryCount += bundle.entries.size();
            }
            Encoder leafHashes = new Encoder(entryCount * Hash.LENGTH);
            bundles.forEach(bundle -> leafHashes.writeRaw(bundle.getLeafHashes()));
            cached = new CachedExtension(List.copyOf(bundles), frontier.extend(leafHashes.toBytes()));
            bundles.getFirst().treeExtension = cached;
        }
        return cached.extension();
    }

    public Hash getLeafHash(int entryIndex) {
        return Hash.fromBytes(getLeafHashes().slice(entryIndex * Hash.LENGTH, Hash.LENGTH));
    }

    public Leaf getLeaf(int entryIndex) {
        return createLeaf(
                producer, getFirstSequence() + entryIndex, getPreviousLeafHash(entryIndex), entries.get(entryIndex));
    }

    /** Returns the entries that continue {@code state}, or null if there are none: a duplicate, a gap or a conflict. */
    public @Nullable Bundle findContinuation(ProducerState state) {
        if (state.nextSequence() < getFirstSequence() || state.nextSequence() >= getEndSequence()) {
            return null;
        }
        int skipCount = (int) (state.nextSequence() - getFirstSequence());
        if (!getPreviousLeafHash(skipCount).equals(state.lastLeafHash())) {
            return null;
        }
        return skipCount == 0
                ? this
                : new Bundle(
                        producer,
                        state,
                        entries.subList(skipCount, entries.size()),
                        signature,
                        getLeafHashes().slice(skipCount * Hash.LENGTH, (entries.size() - skipCount) * Hash.LENGTH));
    }

    public boolean isSignedBy(PublicKey key, Committee committee) {
        return committee
                .verifier()
                .findInvalid(List.of(createSignatureCheck(key, committee.origin())))
                .isEmpty();
    }

    public SignatureCheck createSignatureCheck(PublicKey key, Origin origin) {
        return new SignatureCheck(key, getSignedMessage(origin, getEnd().lastLeafHash()), signature);
    }

    /** Returns whether the key of every entry routes to the shard of {@code committee}. */
    public boolean routesTo(Committee committee) {
        int shardCount = committee.configuration().shardCount();
        if (shardCount == 1) {
            return true;
        }
        IndexTerms terms = getIndexTerms();
        for (int index = 0; index < entries.size(); index++) {
            if (Entry.computeShard(terms.getKeyHash(index), shardCount)
                    != committee.origin().shard()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(producer).write(start);
        if (entries instanceof EncodedEntries encoded) {
            encoder.writeU32(encoded.size()).writeRaw(encoded.getEncoding());
        } else {
            encoder.writeList(entries);
        }
        encoder.write(signature);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Bundle that
                && producer.equals(that.producer)
                && start.equals(that.start)
                && signature.equals(that.signature)
                && entries.equals(that.entries);
    }

    @Override
    public int hashCode() {
        return signature.hashCode();
    }

    @Override
    public String toString() {
        return "bundle [" + getFirstSequence() + ", " + getEndSequence() + ") of producer " + producer;
    }

    /** Rejects a count that the remaining input cannot hold, so the caller may allocate in proportion to the result. */
    private static int readEntryCount(Decoder decoder) {
        int entryCount = FormatException.checkRange("entry count", decoder.readU32(), 0, Limits.MAX_BLOCK_ENTRY_COUNT);
        decoder.checkRemaining(entryCount * MIN_ENTRY_LENGTH);
        return entryCount;
    }

    private static int sumEncodedLengths(List<Entry> entries) {
        if (entries instanceof EncodedEntries encoded) {
            return encoded.getEncoding().length();
        }
        int length = 0;
        for (Entry entry : entries) {
            length += entry.getEncodedLength();
        }
        return length;
    }

    private Hash getPreviousLeafHash(int entryIndex) {
        return entryIndex == 0 ? start.lastLeafHash() : getLeafHash(entryIndex - 1);
    }

    public static Bytes getSignedMessage(Origin origin, Hash lastLeafHash) {
        return Domain.BUNDLE.createEncoder(origin).write(lastLeafHash).toBytes();
    }

    private static Leaf createLeaf(ProducerId producer, long sequence, Hash previousLeafHash, Entry entry) {
        return new Leaf(producer, sequence, previousLeafHash, Hash.compute(entry.data()), entry.key());
    }
}
