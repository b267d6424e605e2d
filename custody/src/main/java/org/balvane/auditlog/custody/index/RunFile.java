package org.balvane.auditlog.custody.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.index.PostingProof;
import org.balvane.auditlog.format.index.PostingQuery;
import org.balvane.auditlog.format.index.Postings;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.format.merkle.RangeProof;
import org.balvane.auditlog.storage.ReadableFile;

/**
 * One run on the disk: its postings, the tree over their pages in post-order, its header and a footer. Only the header's hash stays
 * in memory. Every read is verified, and throws {@link FormatException} if the file is damaged.
 */
record RunFile(Path path, RunId id, Hash headerHash) {
    private static final int FORMAT_VERSION = 1;

    /** The format version, and the header's length and hash. */
    private static final int FOOTER_BYTES = 1 + Integer.BYTES + Hash.LENGTH;

    private static final int MAX_HEADER_BYTES = 1 << 20;

    static RunFile open(Path path) throws IOException {
        try (ReadableFile input = ReadableFile.open(path)) {
            RunHeader header = readHeader(input);
            return new RunFile(path, header.id(), header.computeHash());
        }
    }

    static Bytes encodeFooter(int headerLength, Hash headerHash) {
        return new Encoder()
                .writeU8(FORMAT_VERSION)
                .writeU32(headerLength)
                .write(headerHash)
                .toBytes();
    }

    /** Reads up to {@code pageCount} pages, unverified. */
    static Bytes readPages(ReadableFile input, RunHeader header, long firstPage, int pageCount) throws IOException {
        long offset = firstPage * Postings.PAGE_BYTES;
        return input.read(
                offset, (int) Math.min((long) pageCount * Postings.PAGE_BYTES, getTreeOffset(header) - offset));
    }

    RunHeader readHeader() throws IOException {
        try (ReadableFile input = ReadableFile.open(path)) {
            return readHeader(input);
        }
    }

    PostingProof prove(PostingQuery query) throws IOException {
        try (ReadableFile input = ReadableFile.open(path)) {
            RunHeader header = readHeader(input);
            long firstPage = Math.max(0, countPagesBefore(input, header, query) - 1);
            long endPage = firstPage + 1;
            while (endPage < Math.min(header.getPageCount(), firstPage + PostingProof.MAX_PAGE_COUNT)
                    && readPosting(input, endPage * Postings.PAGE_POSTING_COUNT - 1)
                                    .getPrefix(0)
                            <= query.prefix()) {
                endPage++;
            }
            PostingProof proof = provePages(input, header, firstPage, endPage);
            // Damage in another page can mislead the search.
            var _ = proof.verify(header, query);
            return proof;
        } catch (VerificationException e) {
            throw new FormatException("the postings are out of order: " + e.getMessage(), e);
        }
    }

    /** Returns as many pages from {@code firstPage} on as a proof holds, unless the run ends before. */
    Optional<PostingProof> provePages(long firstPage) throws IOException {
        try (ReadableFile input = ReadableFile.open(path)) {
            RunHeader header = readHeader(input);
            return firstPage >= header.getPageCount()
                    ? Optional.empty()
                    : Optional.of(provePages(
                            input,
                            header,
                            firstPage,
                            Math.min(header.getPageCount(), firstPage + PostingProof.MAX_PAGE_COUNT)));
        }
    }

    /** Checks up to {@code pageCount} pages after those in {@code checked} against the stored tree, and the last against the header. */
    MerkleFrontier checkPages(MerkleFrontier checked, int pageCount) throws IOException {
        try (ReadableFile input = ReadableFile.open(path)) {
            RunHeader header = readHeader(input);
            if (checked.size() == header.getPageCount()) {
                if (!checked.computeRoot().equals(header.pageRoot())) {
                    throw new FormatException("the postings do not match their root");
                }
                return checked;
            }
            Bytes pageHashes = Postings.hashPages(readPages(input, header, checked.size(), pageCount));
            Encoder nodes = new Encoder();
            MerkleFrontier tree = checked;
            for (int offset = 0; offset < pageHashes.length(); offset += Hash.LENGTH) {
                Bytes pageHash = pageHashes.slice(offset, Hash.LENGTH);
                MerkleFrontier.Extension extension = tree.extend(pageHash, 1);
                nodes.writeRaw(pageHash);
                extension.completedRoots().forEach(nodes::write);
                tree = extension.end();
            }
            long position = 2 * checked.size() - Long.bitCount(checked.size());
            if (!input.read(getTreeOffset(header) + position * Hash.LENGTH, nodes.getLength())
                    .equals(nodes.toBytes())) {
                throw new FormatException("the pages from " + checked.size() + " on do not match their tree");
            }
            return tree;
        }
    }

    private static PostingProof provePages(ReadableFile input, RunHeader header, long firstPage, long endPage)
            throws IOException {
        try {
            PostingProof proof = new PostingProof(
                    firstPage,
                    readPages(input, header, firstPage, (int) (endPage - firstPage)),
                    RangeProof.build(
                            (level, index) -> readNode(input, header, level, index),
                            firstPage,
                            endPage,
                            header.getPageCount()));
            proof.verifyPages(header);
            return proof;
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } catch (VerificationException e) {
            throw new FormatException("the postings are altered: " + e.getMessage(), e);
        }
    }

    private static RunHeader readHeader(ReadableFile input) throws IOException {
        long footerOffset = input.getSize() - FOOTER_BYTES;
        if (footerOffset < 0) {
            throw new FormatException("the file has " + input.getSize() + " bytes; expected at least " + FOOTER_BYTES);
        }
        Decoder footer = new Decoder(input.read(footerOffset, FOOTER_BYTES));
        FormatException.checkRange("the run file's version", footer.readU8(), FORMAT_VERSION, FORMAT_VERSION);
        int length = FormatException.checkRange(
                "the header's length", footer.readU32(), 0, (int) Math.min(footerOffset, MAX_HEADER_BYTES));
        Bytes encoded = input.read(footerOffset - length, length);
        if (!Hash.compute(encoded).equals(footer.readHash())) {
            throw new FormatException("the hash of the header is wrong");
        }
        return Decoder.decode(encoded, RunHeader::readFrom);
    }

    /** Counts the pages that start before the answer to {@code query}. */
    private static long countPagesBefore(ReadableFile input, RunHeader header, PostingQuery query) throws IOException {
        long low = 0;
        long high = header.getPageCount();
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (readPosting(input, middle * Postings.PAGE_POSTING_COUNT).isBefore(0, query)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static Postings readPosting(ReadableFile input, long position) throws IOException {
        return new Postings(input.read(position * Postings.POSTING_BYTES, Postings.POSTING_BYTES));
    }

    private static Hash readNode(ReadableFile input, RunHeader header, int level, long index) {
        long endPage = (index + 1) << level;
        long position = 2 * endPage - Long.bitCount(endPage) - 1 - Long.numberOfTrailingZeros(index + 1);
        try {
            return Hash.fromBytes(input.read(getTreeOffset(header) + position * Hash.LENGTH, Hash.LENGTH));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long getTreeOffset(RunHeader header) {
        return header.postingCount() * Postings.POSTING_BYTES;
    }
}
