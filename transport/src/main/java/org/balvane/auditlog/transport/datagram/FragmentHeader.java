package org.balvane.auditlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import org.balvane.auditlog.format.FormatException;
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
    static final int MAX_BATCH_LENGTH = 256 * 1024;

    /** Bounds the receiver's decoding work. With the 217 data fragments of the smallest MTU it fits the code's 256. */
    static final int MAX_PARITY_COUNT = 32;

    private static final int MAX_DATA_COUNT = ReedSolomon.MAX_CHUNK_COUNT - MAX_PARITY_COUNT;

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
        FormatException.checkRange("fragment index", header.index, 0, header.dataCount + MAX_PARITY_COUNT - 1);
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
