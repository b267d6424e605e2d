package org.balvane.auditlog.testkit.faults.system;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.MemberSet;

/** Changes the wall clock and the sync latency of running processes, through shim.c and one mapped file per member. */
public final class Shim {
    private static final int CLOCK_OFFSET_POSITION = 0;
    private static final int SYNC_DELAY_POSITION = 8;

    private final Path directory;

    /** Compiles the library into the new {@code directory}. */
    public Shim(Path directory, int memberCount) throws IOException {
        this.directory = Files.createDirectory(directory);
        Path source = directory.resolve("shim.c");
        try (InputStream input = Objects.requireNonNull(Shim.class.getResourceAsStream("shim.c"))) {
            Files.copy(input, source);
        }
        Programs.runProgram("cc", "-O2", "-shared", "-fPIC", "-o", getLibrary(), source, "-ldl");
        for (int member = 0; member < memberCount; member++) {
            Files.write(getSettingsFile(member), new byte[2 * Long.BYTES]);
        }
    }

    /** Returns the words that run a command under the settings of {@code member}. */
    public List<String> getCommandPrefix(int member) {
        return List.of("env", "LD_PRELOAD=" + getLibrary(), "AUDITLOG_SHIM_FILE=" + getSettingsFile(member));
    }

    public void setClockOffset(MemberSet members, Duration offset) throws IOException {
        writeSetting(members, CLOCK_OFFSET_POSITION, offset.toSeconds());
    }

    public void setSyncDelay(MemberSet members, Duration delay) throws IOException {
        writeSetting(members, SYNC_DELAY_POSITION, delay.toNanos() / 1000);
    }

    /** Makes every sync a no-op, until the next {@link #setSyncDelay}. */
    public void skipSyncs(MemberSet members) throws IOException {
        writeSetting(members, SYNC_DELAY_POSITION, -1);
    }

    private void writeSetting(MemberSet members, int position, long value) throws IOException {
        for (int member : members) {
            try (FileChannel file = FileChannel.open(getSettingsFile(member), StandardOpenOption.WRITE)) {
                file.write(
                        ByteBuffer.allocate(Long.BYTES)
                                .order(ByteOrder.nativeOrder())
                                .putLong(0, value),
                        position);
            }
        }
    }

    private Path getLibrary() {
        return directory.resolve("shim.so");
    }

    private Path getSettingsFile(int member) {
        return directory.resolve("member-" + member);
    }
}
