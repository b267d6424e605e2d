package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * Two pre-written slots that are overwritten in turn. Each 512-byte sector has its own checksum and the sequence number
 * of its write. A torn write therefore leaves valid sectors with different numbers, and damage leaves an invalid one.
 */
final class VoteFile implements Closeable {
    private static final int SECTOR_BYTES = 512;
    private static final int SECTOR_HEADER_BYTES = 4 + 1 + 8 + 2;
    private static final int SECTOR_DATA_BYTES = SECTOR_BYTES - SECTOR_HEADER_BYTES;
    private static final int SECTORS_PER_PAGE = Disk.PAGE_BYTES / SECTOR_BYTES;
    private static final int SLOT_BYTES = 136 * 1024;

    /** The length of both slots. {@link CopyMarker} appends a record. */
    static final int LENGTH = 2 * SLOT_BYTES;

    private final Disk disk;
    private final FileIdentity identity;
    private final FileChannel channel;
    private ByteBuffer buffer = Disk.allocateAligned(Disk.PAGE_BYTES);
    private int nextSlotIndex;
    private long nextSequence = 2;

    /**
     * @param newest the newest complete slot, if any
     * @param damaged whether a newer one may have been synced and lost
     */
    record Content(@Nullable VoteSlot newest, boolean damaged) {
        /** Returns how much of the newest open segment, which starts after {@code startHeight}, was synced. */
        long getSyncedLength(long startHeight, Path segment) throws IOException {
            // Without a slot, only the padding of the last page is known not to be synced data.
            return newest == null
                    ? Files.size(segment) - Disk.PAGE_BYTES + 1
                    : newest.syncedPosition().getOffsetIn(startHeight);
        }
    }

    private record Sector(long sequence, int sectorCount, Bytes data) {}

    /** Continues the file that {@link #create} just wrote. */
    VoteFile(Disk disk, DataLayout layout) throws IOException {
        this.disk = disk;
        identity = FileIdentity.read(layout.getVoteFile());
        channel = disk.openDirect(layout.getVoteFile());
    }

    /** Atomically creates or replaces the file, with {@code slot} in both slots. */
    static void create(Disk disk, DataLayout layout, VoteSlot slot) throws IOException {
        DirectWriteCheck.checkDirectory(layout.getTemporaryDirectory());
        Path temporary = layout.getTemporaryDirectory().resolve("votes");
        try (FileChannel channel = disk.openDirect(temporary)) {
            ByteBuffer slots = Disk.allocateAligned(LENGTH);
            for (int slotIndex = 0; slotIndex < 2; slotIndex++) {
                encodeSectors(slot.encode(), slotIndex, slots.slice(slotIndex * SLOT_BYTES, SLOT_BYTES));
            }
            disk.write(channel, slots, 0);
            disk.sync(channel);
        }
        disk.publish(temporary, layout.getVoteFile());
    }

    static Content read(Path path) throws IOException {
        return read(new Disk(), path);
    }

    static Content read(Disk disk, Path path) throws IOException {
        byte[] file = new byte[LENGTH];
        try (ReadableFile input = disk.openZeroFilling(path)) {
            input.read(0, (int) Math.min(file.length, input.getSize()), file);
        } catch (NoSuchFileException e) {
            return new Content(null, false);
        }
        List<Sector[]> slots = List.of(parseSectors(file, 0), parseSectors(file, 1));
        VoteSlot newest = null;
        int newestIndex = 0;
        long newestSequence = -1;
        for (int slotIndex = 0; slotIndex < 2; slotIndex++) {
            @Nullable Sector[] sectors = slots.get(slotIndex);
            Sector first = sectors[0];
            VoteSlot slot = first == null || first.sequence() <= newestSequence ? null : joinSectors(first, sectors);
            if (first != null && slot != null) {
                newest = slot;
                newestIndex = slotIndex;
                newestSequence = first.sequence();
            }
        }
        boolean damaged = newest == null || !isUnsynced(slots.get(1 - newestIndex), newestSequence);
        return new Content(newest, damaged);
    }

    /** Writes and syncs {@code slot}. */
    void write(VoteSlot slot) throws IOException {
        Bytes data = slot.encode();
        int length = countSectors(data) * SECTOR_BYTES;
        if (buffer.capacity() < length) {
            buffer = Disk.allocateAligned(2 * length);
        }
        encodeSectors(data, nextSequence++, buffer.slice(0, length));
        disk.write(channel, buffer.slice(0, length), (long) nextSlotIndex * SLOT_BYTES);
        disk.sync(channel);
        identity.checkUnchanged();
        nextSlotIndex = 1 - nextSlotIndex;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static int countSectors(Bytes data) {
        return Math.ceilDiv(data.length(), SECTOR_DATA_BYTES * SECTORS_PER_PAGE) * SECTORS_PER_PAGE;
    }

    /**
     * Fills all of {@code output} with sectors. Those after the data are valid too, so that the part of a slot that a
     * torn write did not reach is never mistaken for damage.
     */
    private static void encodeSectors(Bytes data, long sequence, ByteBuffer output) {
        byte[] sector = new byte[SECTOR_BYTES];
        for (int i = 0; i < output.capacity() / SECTOR_BYTES; i++) {
            Arrays.fill(sector, (byte) 0);
            int start = Math.min(i * SECTOR_DATA_BYTES, data.length());
            ByteBuffer.wrap(sector)
                    .putInt(0)
                    .put((byte) DiskRecord.FORMAT_VERSION)
                    .putLong(sequence)
                    .putShort((short) countSectors(data))
                    .put(data.array(), data.offset() + start, Math.min(SECTOR_DATA_BYTES, data.length() - start))
                    .putInt(0, computeChecksum(Bytes.wrap(sector)));
            output.put(i * SECTOR_BYTES, sector);
        }
    }

    private static int computeChecksum(Bytes sector) {
        return DiskRecord.computeChecksum(List.of(sector.slice(4, SECTOR_BYTES - 4)));
    }

    private static @Nullable Sector[] parseSectors(byte[] file, int slotIndex) throws IOException {
        @Nullable Sector[] sectors = new Sector[SLOT_BYTES / SECTOR_BYTES];
        for (int i = 0; i < sectors.length; i++) {
            Bytes sector = Bytes.wrap(file, slotIndex * SLOT_BYTES + i * SECTOR_BYTES, SECTOR_BYTES);
            ByteBuffer fields = sector.asByteBuffer();
            if (fields.getInt() == computeChecksum(sector)) {
                DiskRecord.checkVersion(fields.get());
                sectors[i] = new Sector(
                        fields.getLong(),
                        Math.clamp(fields.getShort(), 1, sectors.length),
                        sector.slice(SECTOR_HEADER_BYTES, SECTOR_DATA_BYTES));
            }
        }
        return sectors;
    }

    private static @Nullable VoteSlot joinSectors(Sector first, @Nullable Sector[] sectors) {
        Encoder data = new Encoder();
        for (int i = 0; i < first.sectorCount(); i++) {
            Sector sector = sectors[i];
            if (sector == null || sector.sequence() != first.sequence()) {
                return null;
            }
            data.writeRaw(sector.data());
        }
        try {
            return VoteSlot.readFrom(new Decoder(data.toBytes()));
        } catch (FormatException e) {
            return null;
        }
    }

    /** Returns whether the valid {@code sectors} prove that no write after {@code sequence} completed in their slot. */
    private static boolean isUnsynced(@Nullable Sector[] sectors, long sequence) {
        Sector first = Arrays.stream(sectors, 0, SECTORS_PER_PAGE)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        return first != null
                && (first.sequence() < sequence
                        || Arrays.stream(sectors, 0, first.sectorCount())
                                .anyMatch(sector -> sector != null && sector.sequence() != first.sequence()));
    }
}
