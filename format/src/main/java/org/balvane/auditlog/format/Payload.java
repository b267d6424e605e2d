package org.balvane.auditlog.format;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The content of a block. Records apply first, in order; then each bundle's entries become leaves, in order. */
public record Payload(List<ControlRecord> records, List<Bundle> bundles) implements Encodable {
    public static final Payload EMPTY = new Payload(List.of(), List.of());

    /** Heap bytes per encoded byte of a control record. The worst case is a configuration of short addresses. */
    private static final int MAX_RECORD_EXPANSION = 8;

    public Payload {
        records = List.copyOf(records);
        bundles = List.copyOf(bundles);
    }

    public static Payload readFrom(Decoder decoder) {
        return readFrom(decoder, Bundle::readFrom);
    }

    /** Like {@link #readFrom}, and faster for a node, which needs the leaf hashes and index terms of all bundles. */
    public static Payload readAndHash(Decoder decoder) {
        HashBatch batch = new HashBatch(0, decoder.getRemainingLength());
        List<Runnable> completions = new ArrayList<>();
        Payload payload = readFrom(decoder, input -> Bundle.readAndHash(input, batch, completions));
        batch.flush();
        completions.forEach(Runnable::run);
        return payload;
    }

    private static Payload readFrom(Decoder decoder, Function<Decoder, Bundle> bundleReader) {
        // Checked after each bundle: 8 MiB of tiny entries would otherwise parse into 15 times as much heap.
        int[] entryCount = {0};
        return new Payload(
                decoder.readList("control record", Limits.MAX_BLOCK_RECORD_COUNT, ControlRecord.CODEC::readFrom),
                decoder.readList("bundle", Limits.MAX_BLOCK_BUNDLE_COUNT, input -> {
                    Bundle bundle = bundleReader.apply(input);
                    entryCount[0] += bundle.getEntries().size();
                    FormatException.checkRange("block entry count", entryCount[0], 0, Limits.MAX_BLOCK_ENTRY_COUNT);
                    return bundle;
                }));
    }

    public int getEntryCount() {
        int entryCount = 0;
        for (Bundle bundle : bundles) {
            entryCount += bundle.getEntries().size();
        }
        return entryCount;
    }

    /** Returns the heap that this payload occupies together with its encoding of {@code encodedLength} bytes. */
    public long estimateRetainedBytes(int encodedLength) {
        long retainedBytes = 0;
        long recordLength = encodedLength;
        for (Bundle bundle : bundles) {
            retainedBytes += bundle.estimateRetainedBytes();
            recordLength -= bundle.getEncodedLength();
        }
        return retainedBytes + (1 + MAX_RECORD_EXPANSION) * recordLength;
    }

    /**
     * Returns the header's payload hash. A bundle contributes its last leaf hash, which commits to every other field
     * of the bundle, and its signature; so the entries are hashed once, for their leaves.
     */
    public Hash computeHash() {
        Bundle.hashLeaves(bundles);
        Encoder encoder = writeRecords(Domain.PAYLOAD.createEncoder()).writeU32(bundles.size());
        for (Bundle bundle : bundles) {
            encoder.writeU32(bundle.getEntries().size())
                    .write(bundle.getEnd().lastLeafHash())
                    .write(bundle.getSignature());
        }
        return Hash.compute(encoder.toBytes());
    }

    @Override
    public Bytes encode() {
        return new Encoder(
                        8 + bundles.stream().mapToInt(Bundle::getEncodedLength).sum() + records.size() * 256)
                .write(this)
                .toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
        writeRecords(encoder).writeList(bundles);
    }

    private Encoder writeRecords(Encoder encoder) {
        return encoder.writeList(records.stream().map(ControlRecord.CODEC::tag).toList());
    }
}
