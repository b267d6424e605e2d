package org.balvane.auditlog.custody.index;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.index.Postings;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.format.merkle.MerkleHashes;

/** Writes a {@link RunFile} from its postings in ascending order, in constant memory. Not thread-safe. */
final class RunWriter implements Closeable {
    /** One long sync would delay those of the log. */
    private static final int SYNC_INTERVAL_PAGE_COUNT = 512;

    private static final int BUFFER_BYTES = 16 << 10;

    private final RunId id;
    private final long postingCount;
    private final FileChannel tailChannel;
    private final OutputStream pageOutput;
    private final OutputStream tailOutput;
    private final ByteBuffer page = ByteBuffer.allocate(Postings.PAGE_BYTES);
    private final Deque<Hash> frontier = new ArrayDeque<>();
    private long pageCount;

    RunWriter(Path path, RunId id, long postingCount) throws IOException {
        this.id = id;
        this.postingCount = postingCount;
        pageOutput = new BufferedOutputStream(Files.newOutputStream(path), BUFFER_BYTES);
        try {
            tailChannel = FileChannel.open(path, StandardOpenOption.WRITE);
        } catch (IOException e) {
            pageOutput.close();
            throw e;
        }
        tailOutput = new BufferedOutputStream(
                Channels.newOutputStream(tailChannel.position(postingCount * Postings.POSTING_BYTES)));
    }

    void addPosting(long prefix, int offset) throws IOException {
        Postings.writePosting(page, prefix, offset);
        if (!page.hasRemaining()) {
            writePage();
        }
    }

    /** Completes the file, and returns the hash of its header. It syncs only a merged run, since the others are quickly built again. */
    Hash finish(List<RunHeader.Row> rows) throws IOException {
        if (page.position() > 0) {
            writePage();
        }
        RunHeader header = new RunHeader(
                id, postingCount, new MerkleFrontier(pageCount, List.copyOf(frontier)).computeRoot(), rows);
        Bytes encoded = header.encode();
        Hash headerHash = Hash.compute(encoded);
        tailOutput.write(encoded.array(), encoded.offset(), encoded.length());
        tailOutput.write(RunFile.encodeFooter(encoded.length(), headerHash).toByteArray());
        pageOutput.flush();
        tailOutput.flush();
        if (id.level() > 0) {
            tailChannel.force(false);
        }
        return headerHash;
    }

    @Override
    public void close() throws IOException {
        try (tailChannel) {
            pageOutput.close();
        }
    }

    private void writePage() throws IOException {
        pageOutput.write(page.array(), 0, page.position());
        Hash node = MerkleHashes.hashLeaf(Bytes.wrap(page.array(), 0, page.position()));
        page.clear();
        tailOutput.write(node.toBytes().toByteArray());
        for (long count = pageCount++; count % 2 == 1; count /= 2) {
            node = MerkleHashes.hashChildren(frontier.removeLast(), node);
            tailOutput.write(node.toBytes().toByteArray());
        }
        frontier.addLast(node);
        if (pageCount % SYNC_INTERVAL_PAGE_COUNT == 0) {
            tailChannel.force(false);
        }
    }
}
