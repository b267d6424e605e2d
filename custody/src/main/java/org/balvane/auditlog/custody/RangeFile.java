package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.KeyIndex;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.merkle.RangeProof;
import org.balvane.auditlog.storage.HistoryMaintenance;

/**
 * What one member keeps of a coded range: its fragments, the key index, the {@link RangeHeaders}, a {@link RangeSummary} and a footer.
 * Every read verifies a hash, and throws {@link FormatException} if the file is damaged. Immutable.
 */
record RangeFile(RangeLocation location, RangeSummary summary) {
    private static final int FORMAT_VERSION = 1;

    /** The format version, and the summary's length and hash. */
    private static final int FOOTER_BYTES = 1 + Integer.BYTES + Hash.LENGTH;

    private static final int MAX_SUMMARY_BYTES = 16 << 20;

    static RangeFile open(Path path) throws IOException {
        return open(new RangeLocation.Local(path));
    }

    static RangeFile open(RangeLocation location) throws IOException {
        int footerOffset = FormatException.checkRange(
                        "the range file's length", location.readSize(), FOOTER_BYTES, Integer.MAX_VALUE)
                - FOOTER_BYTES;
        Decoder footer = new Decoder(location.read(footerOffset, FOOTER_BYTES));
        FormatException.checkRange("the range file's version", footer.readU8(), FORMAT_VERSION, FORMAT_VERSION);
        int length = FormatException.checkRange(
                "the summary's length", footer.readU32(), 0, Math.min(footerOffset, MAX_SUMMARY_BYTES));
        Bytes summary = checkHash("summary", location.read(footerOffset - length, length), footer.readHash());
        return new RangeFile(location, Decoder.decode(summary, RangeSummary::readFrom));
    }

    /** Returns what follows the headers. */
    static Bytes encodeTail(RangeSummary summary) {
        Bytes encoded = summary.encode();
        return new Encoder()
                .writeRaw(encoded)
                .writeU8(FORMAT_VERSION)
                .writeU32(encoded.length())
                .write(Hash.compute(encoded))
                .toBytes();
    }

    boolean isPending() {
        return location instanceof RangeLocation.Local(Path path) && CodedLayout.isPending(path);
    }

    Custody getCustody() {
        return summary.custody();
    }

    boolean hasFragments(List<Integer> fragmentIndexes) {
        return summary.getFragmentIndexes().containsAll(fragmentIndexes);
    }

    List<Cells> readCells(StripeRun run) throws IOException {
        return readCells(run, buildCellTrees());
    }

    Bytes readEncodedHeaders() throws IOException {
        int length =
                FormatException.checkRange("the headers' length", summary.headersLength(), 0, RangeHeaders.MAX_LENGTH);
        return checkHash(
                "headers",
                location.read(summary.getCellsLength() + getPostingsLength(), length),
                summary.headersHash());
    }

    Bytes readPostings() throws IOException {
        Bytes postings = location.read(summary.getCellsLength(), getPostingsLength());
        KeyIndex keys = KeyIndex.build(postings);
        if (!keys.equals(summary.keys())
                || !keys.computeRoot().equals(getCustody().range().keyRoot())) {
            throw new FormatException("the key index does not match its certified root");
        }
        return postings;
    }

    RangeHeaders readHeaders() throws IOException {
        return Decoder.decode(readEncodedHeaders(), RangeHeaders::readFrom);
    }

    long[] findKeyCandidates(Bytes key) throws IOException {
        RangeDescriptor range = getCustody().range();
        if (range.getEntryCount() == 0) {
            return new long[0];
        }
        try {
            return summary.keys()
                    .prove(
                            key,
                            range.getEntryCount(),
                            (offset, length) -> location.read(summary.getCellsLength() + offset, length))
                    .verify(range, key);
        } catch (VerificationException e) {
            throw new FormatException("the key index is altered: " + e.getMessage(), e);
        }
    }

    /** Reads the whole file from its device, and checks it against its statement. Returns the checked file. */
    static RangeFile readBack(RangeLocation location, HistoryMaintenance.Throttle throttle)
            throws IOException, InterruptedException {
        location.dropCachedContent();
        RangeFile file = open(location);
        Custody custody = file.getCustody();
        List<MemoryTree> trees = file.buildCellTrees();
        for (StripeRun run : StripeRun.listLongest(custody)) {
            throttle.acquire(file.readCells(run, trees).size() * run.getFragmentLength());
        }
        throttle.acquire(
                file.readPostings().length() + file.readEncodedHeaders().length());
        return file;
    }

    private List<Cells> readCells(StripeRun run, List<MemoryTree> trees) throws IOException {
        Bytes stripes =
                location.read((long) trees.size() * run.getFragmentOffset(), trees.size() * run.getFragmentLength());
        MemoryTree roots = new MemoryTree(summary.fragmentRoots());
        List<Cells> result = new ArrayList<>();
        for (RangeSummary.Fragment fragment : summary.fragments()) {
            MemoryTree tree = trees.get(result.size());
            Cells cells = new Cells(
                    fragment.index(),
                    selectCells(stripes, result.size(), trees.size()),
                    RangeProof.build(
                            tree,
                            run.firstStripe(),
                            run.firstStripe() + run.stripeCount(),
                            fragment.cellHashes().size()),
                    tree.computeRoot(),
                    MerkleProofs.buildInclusionProof(
                            roots, fragment.index(), summary.fragmentRoots().size()));
            try {
                cells.verify(run);
            } catch (VerificationException e) {
                throw new FormatException("the fragment is altered after offset " + run.getFragmentOffset(), e);
            }
            result.add(cells);
        }
        return result;
    }

    /** Returns the cells of one of the {@code fragmentCount} fragments that {@code stripes} interleaves. */
    private static Bytes selectCells(Bytes stripes, int ordinal, int fragmentCount) {
        if (fragmentCount == 1) {
            return stripes;
        }
        int length = stripes.length() / fragmentCount;
        Encoder cells = new Encoder(length);
        while (cells.getLength() < length) {
            int cellLength = Math.min(CodeParameters.CELL_BYTES, length - cells.getLength());
            cells.writeRaw(stripes.slice(fragmentCount * cells.getLength() + ordinal * cellLength, cellLength));
        }
        return cells.toBytes();
    }

    private List<MemoryTree> buildCellTrees() {
        int stripeCount = getCustody().getStripeCount();
        List<MemoryTree> trees = new ArrayList<>();
        for (RangeSummary.Fragment fragment : summary.fragments()) {
            FormatException.checkRange("cell count", fragment.cellHashes().size(), stripeCount, stripeCount);
            trees.add(new MemoryTree(fragment.cellHashes()));
        }
        return trees;
    }

    private int getPostingsLength() {
        return getCustody().range().getEntryCount() * Long.BYTES;
    }

    private static Bytes checkHash(String name, Bytes content, Hash expected) {
        if (!Hash.compute(content).equals(expected)) {
            throw new FormatException("the hash of the " + name + " is wrong");
        }
        return content;
    }
}
