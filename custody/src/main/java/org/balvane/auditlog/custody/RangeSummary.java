package org.balvane.auditlog.custody;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.KeyIndex;
import org.balvane.auditlog.format.merkle.MerkleFrontier;

/**
 * The tables at the end of a range file. All follow from the content, so they need no certificate.
 *
 * @param fragments in the order in which each stripe has their cells
 * @param fragmentRoots of all fragments of the code; the certified fragment root is over them
 * @param nodes the roots of the log's subtrees from {@link #MIN_NODE_LEVEL} up that end in the range, in post-order
 * @param producers in ascending order
 */
record RangeSummary(
        Custody custody,
        List<Fragment> fragments,
        List<Hash> fragmentRoots,
        int headersLength,
        Hash headersHash,
        int firstBlockOffset,
        MerkleFrontier startFrontier,
        List<Hash> nodes,
        KeyIndex keys,
        List<ProducerRow> producers)
        implements Encodable {
    /** Lower subtrees are computed from the coded leaf hashes, which saves each node 36 bytes per entry. */
    static final int MIN_NODE_LEVEL = 8;

    /** The length of a row of the bundle table, at the end of the content. */
    static final int BUNDLE_ROW_BYTES = 16;

    record Fragment(int index, List<Hash> cellHashes) implements Encodable {
        static Fragment readFrom(Decoder decoder) {
            return new Fragment(decoder.readU8(), readHashes(decoder));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU8(index).writeList(cellHashes);
        }
    }

    RangeSummary {
        int fragmentCount = custody.code().getFragmentCount();
        FormatException.checkRange("fragment count", fragments.size(), 1, fragmentCount);
        FormatException.checkRange("fragment root count", fragmentRoots.size(), fragmentCount, fragmentCount);
        for (Fragment fragment : fragments) {
            FormatException.checkRange("fragment index", fragment.index(), 0, fragmentCount - 1);
        }
    }

    /** A producer's sequence numbers in the range, and its rows in the bundle table. */
    record ProducerRow(ProducerId producer, long firstSequence, long endSequence, int firstBundleRow, int bundleCount)
            implements Encodable {
        static ProducerRow readFrom(Decoder decoder) {
            return new ProducerRow(
                    ProducerId.readFrom(decoder),
                    decoder.readU64(),
                    decoder.readU64(),
                    decoder.readU32(),
                    decoder.readU32());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(producer)
                    .writeI64(firstSequence)
                    .writeI64(endSequence)
                    .writeU32(firstBundleRow)
                    .writeU32(bundleCount);
        }
    }

    static RangeSummary readFrom(Decoder decoder) {
        return new RangeSummary(
                Custody.readFrom(decoder),
                decoder.readList("fragment", CodeParameters.MAX_FRAGMENT_COUNT, Fragment::readFrom),
                readHashes(decoder),
                decoder.readU32(),
                decoder.readHash(),
                decoder.readU32(),
                MerkleFrontier.readFrom(decoder),
                readHashes(decoder),
                KeyIndex.readFrom(decoder),
                decoder.readList("producer", KeyIndex.MAX_ENTRY_COUNT, ProducerRow::readFrom));
    }

    /** Returns the hash of the tables that all members have alike. */
    Hash computeSharedHash() {
        return Hash.compute(new Encoder()
                .write(custody)
                .writeList(fragmentRoots)
                .writeU32(firstBlockOffset)
                .write(startFrontier)
                .writeList(nodes)
                .write(keys)
                .writeList(producers)
                .toBytes());
    }

    /** Returns the summary of another member's file of the same range. */
    RangeSummary withOwnParts(List<Fragment> ownFragments, Bytes encodedHeaders) {
        return new RangeSummary(
                custody,
                ownFragments,
                fragmentRoots,
                encodedHeaders.length(),
                Hash.compute(encodedHeaders),
                firstBlockOffset,
                startFrontier,
                nodes,
                keys,
                producers);
    }

    List<Integer> getFragmentIndexes() {
        return fragments.stream().map(Fragment::index).toList();
    }

    /** Returns the length of all cells, with which the file starts. */
    int getCellsLength() {
        return Math.multiplyExact(fragments.size(), custody.getFragmentLength());
    }

    int getBundleTableOffset() {
        int rowCount = producers.isEmpty()
                ? 0
                : producers.getLast().firstBundleRow() + producers.getLast().bundleCount();
        return custody.contentLength() - rowCount * BUNDLE_ROW_BYTES;
    }

    int getLeafHashesOffset() {
        return getBundleTableOffset() - custody.range().getEntryCount() * Hash.LENGTH;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(custody)
                .writeList(fragments)
                .writeList(fragmentRoots)
                .writeU32(headersLength)
                .write(headersHash)
                .writeU32(firstBlockOffset)
                .write(startFrontier)
                .writeList(nodes)
                .write(keys)
                .writeList(producers);
    }

    private static List<Hash> readHashes(Decoder decoder) {
        return decoder.readList("hash", 1 << 20, Decoder::readHash);
    }
}
