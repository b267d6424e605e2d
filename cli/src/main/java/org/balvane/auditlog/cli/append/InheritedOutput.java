package org.balvane.auditlog.cli.append;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * An output that the parent process has opened. Opening its path again would give it a second file offset, so other writes to
 * the descriptor would overwrite this process's.
 */
final class InheritedOutput {
    static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");

    private static final Path STANDARD_ERROR = Path.of("/dev/stderr");
    private static final Pattern DESCRIPTOR_PATH = Pattern.compile("/(?:dev|proc/self)/fd/([0-9]{1,9})");

    private InheritedOutput() {}

    /** Returns a channel that writes to the descriptor behind {@code file}, or null if there is none. It replaces standard output. */
    static @Nullable FileChannel openChannel(Path file) throws IOException {
        Matcher matcher =
                DESCRIPTOR_PATH.matcher(file.toAbsolutePath().normalize().toString());
        if (matcher.matches()) {
            redirectStandardOutput(Integer.parseInt(matcher.group(1)));
        } else if (!isSameFile(file, STANDARD_OUTPUT)) {
            if (!isSameFile(file, STANDARD_ERROR)) {
                return null;
            }
            redirectStandardOutput(2);
        }
        return new FileOutputStream(FileDescriptor.out).getChannel();
    }

    private static boolean isSameFile(Path file, Path stream) throws IOException {
        return file.equals(stream) || (Files.exists(file) && Files.exists(stream) && Files.isSameFile(file, stream));
    }

    /** The JDK can write only to the inherited descriptors 1 and 2. */
    @SuppressWarnings("restricted")
    private static void redirectStandardOutput(int descriptor) {
        Linker linker = Linker.nativeLinker();
        int result;
        try {
            result = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("dup2"),
                            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT))
                    .invokeExact(descriptor, 1);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call dup2", e);
        }
        if (result < 0) {
            throw new FormatException("file descriptor " + descriptor + " is not open");
        }
    }
}
