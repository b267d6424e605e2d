package org.balvane.auditlog.custody;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.storage.LongList;

/** Where the blocks of a coded range lie in its content, which follows from their headers. Immutable. */
final class RangeBlocks {
    private final RangeHeaders signed;
    private final List<BlockHeader> headers;

    /** The end of each block's payload. */
    private final int[] endOffsets;

    RangeBlocks(Custody custody, RangeHeaders signed, RangeStart start) {
        this(custody, signed, Integer.BYTES + start.encode().length());
    }

    RangeBlocks(Custody custody, RangeHeaders signed, int firstBlockOffset) {
        this.signed = signed;
        headers = signed.listHeaders();
        endOffsets = new int[headers.size()];
        long offset = firstBlockOffset;
        for (int row = 0; row < headers.size(); row++) {
            offset += getCodedLength(headers.get(row));
            endOffsets[row] = FormatException.checkRange("block end offset", offset, 0, custody.contentLength());
        }
    }

    /** Returns the bytes that a block adds to the content, apart from the tables at its end. */
    static int getCodedLength(BlockHeader header) {
        return header.encode().length() + header.payload().length();
    }

    RangeHeaders getRangeHeaders() {
        return signed;
    }

    /** {@code height} may be the parent's. */
    BlockHeader getHeader(long height) {
        return height == signed.parent().height() ? signed.parent() : headers.get(getRow(height));
    }

    SignedHeader getSignedHeader(long height) {
        return new SignedHeader(getHeader(height), signed.signatures().get(getRow(height)));
    }

    /** Returns the height of the first block whose header satisfies a monotonic {@code predicate}. */
    long findFirstHeight(Predicate<BlockHeader> predicate) {
        return signed.parent().height()
                + 1
                + LongList.findFirstRow(headers.size(), row -> predicate.test(headers.get(row)));
    }

    Block readBlock(Custody custody, long height, ContentReader content) throws IOException {
        int row = getRow(height);
        int length = headers.get(row).payload().length();
        return Block.parse(getSignedHeader(height), content.read(custody, endOffsets[row] - length, length));
    }

    private int getRow(long height) {
        return (int) (height - signed.parent().height() - 1);
    }
}
