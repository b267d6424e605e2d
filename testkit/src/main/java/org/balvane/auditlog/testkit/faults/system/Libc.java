package org.balvane.auditlog.testkit.faults.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The system calls of 64-bit Linux that Java has no API for. */
public final class Libc {
    public static final int O_RDONLY = 0;
    public static final int O_RDWR = 2;
    public static final int O_NONBLOCK = 0x800;
    private static final int O_CLOEXEC = 0x80000;
    private static final int CLONE_NEWNET = 0x40000000;

    private static final Linker.Option ERRNO = Linker.Option.captureCallState("errno");
    private static final MethodHandle OPEN =
            bind("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), ERRNO, Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = bind("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle IOCTL = bind(
            "ioctl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG),
            ERRNO,
            Linker.Option.firstVariadicArg(2));
    private static final FunctionDescriptor TRANSFER = FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MethodHandle READ = bind("read", TRANSFER, Linker.Option.critical(true));
    private static final MethodHandle WRITE = bind("write", TRANSFER, Linker.Option.critical(true));
    private static final MethodHandle PPOLL =
            bind("ppoll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS));
    private static final MethodHandle NICE = bind("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle SETNS = bind("setns", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT), ERRNO);

    private interface Call {
        long invoke() throws Throwable;
    }

    private Libc() {}

    public static int open(Path file, int flags) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            MemorySegment name = arena.allocateFrom(file.toString());
            return checkResult(
                    "open " + file, state, call(() -> (int) OPEN.invokeExact(state, name, flags | O_CLOEXEC)));
        }
    }

    public static void close(int descriptor) {
        call(() -> (int) CLOSE.invokeExact(descriptor));
    }

    /** Calls {@code ioctl}; {@code argument} is a number or the address of native memory. */
    public static void ioctl(int descriptor, long request, long argument) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            checkResult("ioctl 0x" + Long.toHexString(request), state, call(() ->
                    (int) IOCTL.invokeExact(state, descriptor, request, argument)));
        }
    }

    /** Returns the byte count, or -1. {@code descriptor} must not block, because the call delays garbage collection. */
    public static int read(int descriptor, byte[] buffer) {
        return (int)
                call(() -> (long) READ.invokeExact(descriptor, MemorySegment.ofArray(buffer), (long) buffer.length));
    }

    /** Returns the byte count, or -1. {@code descriptor} must not block, because the call delays garbage collection. */
    public static int write(int descriptor, byte[] data) {
        return (int) call(() -> (long) WRITE.invokeExact(descriptor, MemorySegment.ofArray(data), (long) data.length));
    }

    /** Calls {@code ppoll} with an array of {@code struct pollfd} and a {@code struct timespec}. */
    public static int poll(MemorySegment descriptors, long count, MemorySegment timeout) {
        return (int) call(() -> (int) PPOLL.invokeExact(descriptors, count, timeout, MemorySegment.NULL));
    }

    /** Adds {@code increment} to the calling thread's nice value. Without CAP_SYS_NICE, a negative one has no effect. */
    public static void nice(int increment) {
        call(() -> (int) NICE.invokeExact(increment));
    }

    /** Moves the calling thread into the network namespace that is mounted on {@code file}. */
    public static void enterNetworkNamespace(Path file) throws IOException {
        int descriptor = open(file, O_RDONLY);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            checkResult("setns " + file, state, call(() -> (int) SETNS.invokeExact(state, descriptor, CLONE_NEWNET)));
        } finally {
            close(descriptor);
        }
    }

    private static int checkResult(String operation, MemorySegment state, long result) throws IOException {
        if (result < 0) {
            throw new IOException(operation + " failed with errno " + state.get(JAVA_INT, 0));
        }
        return (int) result;
    }

    private static long call(Call call) {
        try {
            return call.invoke();
        } catch (Throwable e) {
            throw new IllegalStateException("a native call failed", e);
        }
    }

    private static MethodHandle bind(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
