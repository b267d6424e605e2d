package org.balvane.auditlog.gateway.source;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Calls into Linux's C library. */
final class Libc {
    private static final int AT_FDCWD = -100;
    private static final int STATX_BYTES = 256;
    private static final int STATX_ATTRIBUTES_OFFSET = 8;
    private static final long STATX_ATTR_APPEND = 0x20;

    interface Call {
        long invoke() throws Throwable;
    }

    private Libc() {}

    /** Returns whether {@code path} exists and has the attribute that {@code chattr +a} sets. */
    static boolean isAppendOnly(Path path) throws IOException {
        MethodHandle statx =
                bindFunction("statx", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment name = encodePath(arena, path);
            MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
            return invokeCall(() -> (int) statx.invokeExact(AT_FDCWD, name, 0, 0, status)) == 0
                    && (status.get(JAVA_LONG, STATX_ATTRIBUTES_OFFSET) & STATX_ATTR_APPEND) != 0;
        }
    }

    static MemorySegment encodePath(Arena arena, Path path) {
        // Unlike its string, the URI of a path keeps bytes that are not valid in the locale's encoding.
        String escaped = path.toUri().getRawPath().replace("+", "%2B");
        return arena.allocateFrom(URLDecoder.decode(escaped, StandardCharsets.ISO_8859_1), StandardCharsets.ISO_8859_1);
    }

    @SuppressWarnings("restricted")
    static MethodHandle bindFunction(String name, FunctionDescriptor signature, Linker.Option... options)
            throws IOException {
        Linker linker = Linker.nativeLinker();
        MemorySegment address = linker.defaultLookup()
                .find(name)
                .orElseThrow(() -> new IOException("the C library has no function " + name + "; expected Linux"));
        return linker.downcallHandle(address, signature, options);
    }

    static long invokeCall(Call call) {
        try {
            return call.invoke();
        } catch (Throwable e) {
            throw new IllegalStateException("a call into the C library failed", e);
        }
    }
}
