package org.balvane.auditlog.custody.index;

import java.io.Closeable;
import java.io.IOException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.index.Postings;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.storage.ReadableFile;

/** Reads all postings of a run in order, and verifies them when it reaches their end. Not thread-safe. */
final class RunReader implements Closeable {
    private static final int READ_PAGE_COUNT = 16;

    private final RunFile file;
    private final RunHeader header;
    private final ReadableFile input;
    private MerkleFrontier pageTree = MerkleFrontier.EMPTY;
    private Postings postings = new Postings(Bytes.EMPTY);
    private int position = -1;

    RunReader(RunFile file) throws IOException {
        this.file = file;
        header = file.readHeader();
        input = ReadableFile.open(file.path());
    }

    RunFile getFile() {
        return file;
    }

    RunHeader getHeader() {
        return header;
    }

    /** Moves to the next posting, unless that needs {@link #readNextPages}. */
    boolean advanceInBuffer() {
        return ++position < postings.getCount();
    }

    /** Moves to the next posting, and returns false if there is none. Throws {@link FormatException} if the file is damaged. */
    boolean readNextPages() throws IOException {
        if (pageTree.size() == header.getPageCount()) {
            if (!pageTree.computeRoot().equals(header.pageRoot())) {
                throw new FormatException("the postings do not match their root");
            }
            return false;
        }
        Bytes pages = RunFile.readPages(input, header, pageTree.size(), READ_PAGE_COUNT);
        pageTree = pageTree.append(Postings.hashPages(pages));
        postings = new Postings(pages);
        position = 0;
        return true;
    }

    long getPrefix() {
        return postings.getPrefix(position);
    }

    int getOffset() {
        return postings.getOffset(position);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
