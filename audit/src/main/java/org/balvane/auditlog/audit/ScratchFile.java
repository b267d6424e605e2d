package org.balvane.auditlog.audit;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;

/** A temporary file of fixed-length rows, for tables that grow with the log. Rows never written read as zeros. */
final class ScratchFile implements Closeable {
    private final FileChannel channel;
    private final int rowLength;

    ScratchFile(int rowLength) throws IOException {
        this.rowLength = rowLength;
        channel = FileChannel.open(
                Files.createTempFile("auditlog-", ".table"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    Decoder readRows(long firstRow, int rowCount) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(rowCount * rowLength);
        int readCount = 0;
        while (buffer.hasRemaining() && readCount >= 0) {
            readCount = channel.read(buffer, firstRow * rowLength + buffer.position());
        }
        return new Decoder(Bytes.wrap(buffer.array()));
    }

    void writeRows(long firstRow, Bytes rows) throws IOException {
        ByteBuffer buffer = rows.asByteBuffer();
        while (buffer.hasRemaining()) {
            channel.write(buffer, firstRow * rowLength + buffer.position());
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
