package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Origin;

/**
 * The index of a sealed segment: the segment's START record, an INDEX record with the last checkpoint and the table
 * sizes, and then the tables, in checksummed pages that are read on demand.
 */
public final class IndexFile {
    private static final int PAGE_VALUE_COUNT = Disk.PAGE_BYTES / Long.BYTES - 1;
    private static final int CACHED_PAGE_COUNT = 16;

    private final Path path;
    private final LruCache.Loader<ReadableFile> opener;
    private final long pagesOffset;
    private final LruCache<Integer, ByteBuffer> pages = new LruCache<>(CACHED_PAGE_COUNT);

    /** The index file is missing or damaged. */
    public static final class DamagedIndexException extends RuntimeException {
        private static final long serialVersionUID = 1;

        DamagedIndexException(Path path, Exception cause) {
            super("cannot read " + path + ": " + cause.getMessage(), cause);
        }
    }

    private IndexFile(Path path, LruCache.Loader<ReadableFile> opener, long pagesOffset) {
        this.opener = opener;
        this.path = path;
        this.pagesOffset = pagesOffset;
    }

    static void write(RecordOutput output, SegmentStart start, SegmentIndex index) throws IOException {
        output.append(start.toRecord());
        output.append(DiskRecord.of(DiskRecord.Type.INDEX, encoder -> {
            encoder.write(index.end()).writeI64(index.blocksEndOffset());
            for (IndexTable table : IndexTable.values()) {
                encoder.writeU32(index.getTable(table).size());
            }
        }));
        ByteBuffer page = ByteBuffer.allocate(Disk.PAGE_BYTES);
        int pageNumber = 0;
        for (IndexTable name : IndexTable.values()) {
            LongList table = index.getTable(name);
            LongStream values = IntStream.range(0, table.size()).mapToLong(table::get);
            long[] sorted = name.holdsPostings() ? values.sorted().toArray() : null;
            for (int first = 0; first < table.size(); first += PAGE_VALUE_COUNT) {
                page.clear();
                for (int i = first; i < first + PAGE_VALUE_COUNT; i++) {
                    page.putLong(i >= table.size() ? 0 : sorted != null ? sorted[i] : table.get(i));
                }
                page.putInt(pageNumber++).putInt(computeChecksum(page));
                output.append(Bytes.wrap(page.array()));
            }
        }
    }

    /** This method and the tables of its result throw {@link DamagedIndexException}. */
    public static SegmentIndex open(Path path, Origin origin, SegmentRange range) {
        return open(path, () -> ReadableFile.open(path), origin, range);
    }

    /** Reads through {@code opener}; {@code path} only names the file in messages. */
    public static SegmentIndex open(
            Path path, LruCache.Loader<ReadableFile> opener, Origin origin, SegmentRange range) {
        try (ReadableFile input = opener.load()) {
            SegmentStart start = SegmentStart.read(input);
            start.checkOrigin(path, origin);
            DiskRecord.Frame frame =
                    DiskRecord.Frame.read(input, DiskRecord.Frame.read(input, 0).getEndOffset());
            IndexFile file = new IndexFile(path, opener, frame.getEndOffset());
            SegmentIndex index = frame.decodeBody(
                    input,
                    DiskRecord.Type.INDEX,
                    decoder -> new SegmentIndex(
                            start.getCheckpoint(),
                            start.getFrontier(),
                            CertifiedHeader.readFrom(decoder),
                            decoder.readU64(),
                            file.readTables(decoder),
                            true));
            if (!index.getRange().equals(range)) {
                throw new FormatException("the index covers " + index.getRange() + "; expected " + range);
            }
            return index;
        } catch (IOException | FormatException e) {
            throw new DamagedIndexException(path, e);
        }
    }

    /** Reads every page. */
    static boolean isIntact(Path path, Origin origin, SegmentRange range) {
        try {
            for (LongList table : open(path, origin, range).tables().values()) {
                for (int i = 0; i < table.size(); i += PAGE_VALUE_COUNT) {
                    table.get(i);
                }
            }
            return true;
        } catch (DamagedIndexException e) {
            return false;
        }
    }

    private Map<IndexTable, LongList> readTables(Decoder decoder) {
        Map<IndexTable, LongList> tables = new HashMap<>();
        int pageCount = 0;
        for (IndexTable name : IndexTable.values()) {
            int size = decoder.readU32();
            int firstPage = pageCount;
            pageCount += Math.ceilDiv(size, PAGE_VALUE_COUNT);
            tables.put(name, new LongList() {
                @Override
                public int size() {
                    return size;
                }

                @Override
                public long get(int index) {
                    return getPage(firstPage + index / PAGE_VALUE_COUNT).getLong(index % PAGE_VALUE_COUNT * Long.BYTES);
                }
            });
        }
        return tables;
    }

    private ByteBuffer getPage(int pageNumber) {
        try {
            return pages.get(pageNumber, () -> readPage(pageNumber));
        } catch (IOException | FormatException e) {
            throw new DamagedIndexException(path, e);
        }
    }

    private ByteBuffer readPage(int pageNumber) throws IOException {
        try (ReadableFile input = opener.load()) {
            ByteBuffer page = input.read(pagesOffset + (long) pageNumber * Disk.PAGE_BYTES, Disk.PAGE_BYTES)
                    .asByteBuffer();
            if (page.getInt(Disk.PAGE_BYTES - 8) != pageNumber
                    || page.getInt(Disk.PAGE_BYTES - 4) != computeChecksum(page)) {
                throw new FormatException("page " + pageNumber + " has a wrong checksum");
            }
            return page;
        }
    }

    private static int computeChecksum(ByteBuffer page) {
        return DiskRecord.computeChecksum(List.of(Bytes.wrap(page.array(), page.arrayOffset(), Disk.PAGE_BYTES - 4)));
    }
}
