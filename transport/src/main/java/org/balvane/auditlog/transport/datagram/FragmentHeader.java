package org.balvane.auditlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.coding.ReedSolomon;

/**
 * The cleartext start of a datagram. The rest is Reed-Solomon chunk {@code index} of an encrypted batch, which any
 * {@code dataCount} fragments rebuild.
 *
 * @param sender a member number
 * @param batchLength the length of the encrypted batch
 */
public record FragmentHeader(int sender, long token, int batchNumber, int batchLength, int dataCount, int index) {
    static final int VERSION = 1;
    public static final int LENGTH = 19;

    /** Holds a forwarded bundle with the largest entry, for which TCP needs seconds on a long, lossy path. */
    static final int MAX_BATCH_LENGTH = Limits.MAX_SEALED_ENTRY_BYTES + 2048;

    private static final int MAX_DATA_COUNT = Math.ceilDiv(MAX_BATCH_LENGTH, MtuSearch.BASE_LENGTH - LENGTH);

    /** Bounds the receiver's decoding work. */
    private static final int MAX_PARITY_COUNT = 32;

    /** Returns the most parity fragments of a batch with {@code dataCount} data fragments. */
    static int getMaxParityCount(int dataCount) {
        return Math.min(MAX_PARITY_COUNT, ReedSolomon.MAX_CHUNK_COUNT - dataCount);
    }

    /** Reads the header of {@code datagram} and checks it against the datagram's length. */
    static FragmentHeader readFrom(ByteBuf datagram) {
        FormatException.checkRange(
                "datagram length", datagram.readableBytes(), LENGTH + 1, UdpSocket.MAX_PACKET_LENGTH);
        FormatException.checkRange("datagram version", datagram.readUnsignedByte(), VERSION, VERSION);
        FragmentHeader header = new FragmentHeader(
                datagram.readUnsignedByte(),
                datagram.readLong(),
                FormatException.checkRange("batch number", datagram.readInt(), 1, Integer.MAX_VALUE),
                FormatException.checkRange(
                        "batch length", datagram.readUnsignedMedium(), BatchCipher.TAG_LENGTH + 1, MAX_BATCH_LENGTH),
                FormatException.checkRange("data fragment count", datagram.readUnsignedByte(), 1, MAX_DATA_COUNT),
                datagram.readUnsignedByte());
        FormatException.checkRange(
                "fragment index", header.index, 0, header.dataCount + getMaxParityCount(header.dataCount) - 1);
        FormatException.checkRange(
                "fragment length", datagram.readableBytes(), header.getFragmentLength(), header.getFragmentLength());
        return header;
    }

    int getFragmentLength() {
        return ReedSolomon.getChunkLength(batchLength, dataCount);
    }

    /** Writes the header of the same batch's fragment {@code fragmentIndex}. */
    void writeTo(ByteBuf datagram, int fragmentIndex) {
        datagram.writeByte(VERSION)
                .writeByte(sender)
                .writeLong(token)
                .writeInt(batchNumber)
                .writeMedium(batchLength)
                .writeByte(dataCount)
                .writeByte(fragmentIndex);
    }
}
