package org.balvane.auditlog.gateway.source;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static org.balvane.auditlog.gateway.source.Libc.bindFunction;
import static org.balvane.auditlog.gateway.source.Libc.invokeCall;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/**
 * One inotify(7) instance, which is never closed. Unlike {@link java.nio.file.WatchService}, it watches a file's inode, also after
 * the file is deleted, tells a write from a change of attributes, and pairs renames. Only {@link #deliverForever} is thread-safe.
 */
final class Inotify {
    static final int IN_MODIFY = 0x2;
    static final int IN_ATTRIB = 0x4;
    static final int IN_MOVED_FROM = 0x40;
    static final int IN_MOVED_TO = 0x80;
    static final int IN_CREATE = 0x100;
    static final int IN_DELETE = 0x200;
    static final int IN_MOVE_SELF = 0x800;
    static final int IN_Q_OVERFLOW = 0x4000;
    static final int IN_IGNORED = 0x8000;
    static final int IN_ONLYDIR = 0x1000000;
    static final int IN_EXCL_UNLINK = 0x4000000;
    static final int IN_MASK_ADD = 0x20000000;
    static final int IN_ISDIR = 0x40000000;

    /** Bounds the processor time under a writer that writes continuously. The kernel queues its events meanwhile. */
    private static final Duration MIN_DELIVERY_INTERVAL = Duration.ofMillis(1);

    /** Deliveries without events show that the process was running. */
    private static final int MAX_DELIVERY_INTERVAL_MILLIS = 100;

    private static final int IN_NONBLOCK = 0x800;
    private static final int IN_CLOEXEC = 0x80000;
    private static final short POLLIN = 1;
    private static final int ENOMEM = 12;
    private static final int ENOSPC = 28;
    /** The size of {@code struct inotify_event} without its name. */
    private static final int EVENT_BYTES = 16;

    private static final int MAX_EVENT_BYTES = EVENT_BYTES + 256;

    private static final Linker.Option ERRNO = Linker.Option.captureCallState("errno");
    private static final long ERRNO_OFFSET =
            Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));

    /** {@code cookie} pairs the two events of a rename. {@code name} is that of an entry of a watched directory, or empty. */
    record Event(int watchDescriptor, int mask, int cookie, String name) {
        boolean hasAny(int flags) {
            return (mask & flags) != 0;
        }
    }

    private final MethodHandle addWatch =
            bindFunction("inotify_add_watch", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT), ERRNO);
    private final MethodHandle removeWatch =
            bindFunction("inotify_rm_watch", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private final MethodHandle read =
            bindFunction("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
    private final MethodHandle poll =
            bindFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private final MemorySegment buffer = Arena.ofAuto().allocate(4096L * EVENT_BYTES, Integer.BYTES);
    private final MemorySegment callState = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
    private final int descriptor;

    Inotify() throws IOException {
        MethodHandle create = bindFunction("inotify_init1", FunctionDescriptor.of(JAVA_INT, JAVA_INT), ERRNO);
        descriptor = (int) invokeCall(() -> (int) create.invokeExact(callState, IN_NONBLOCK | IN_CLOEXEC));
        if (descriptor < 0) {
            throw new IOException("inotify_init1 failed with errno " + getErrno()
                    + "; check fs.inotify.max_user_instances and the limit of open files");
        }
    }

    /** Returns the watch descriptor of the inode at {@code path}, or nothing if {@code path} is missing or unreadable. */
    OptionalInt addWatch(Path path, int mask) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment name = Libc.encodePath(arena, path);
            int result = (int) invokeCall(() -> (int) addWatch.invokeExact(callState, descriptor, name, mask));
            if (result < 0 && (getErrno() == ENOSPC || getErrno() == ENOMEM)) {
                throw new IOException(
                        "inotify_add_watch failed with errno " + getErrno() + "; raise fs.inotify.max_user_watches");
            }
            return result < 0 ? OptionalInt.empty() : OptionalInt.of(result);
        }
    }

    /** Has no effect if the kernel has removed the watch already. */
    void removeWatch(int watchDescriptor) {
        var _ = invokeCall(() -> (int) removeWatch.invokeExact(descriptor, watchDescriptor));
    }

    /** Runs {@code deliverEvents} whenever an event is queued, and after {@link #MAX_DELIVERY_INTERVAL_MILLIS} without one. */
    void deliverForever(Runnable deliverEvents) throws InterruptedException {
        while (true) {
            awaitEvents();
            deliverEvents.run();
            Thread.sleep(MIN_DELIVERY_INTERVAL);
        }
    }

    /** Blocks until an event is queued, a signal arrives, or the interval ends. */
    private void awaitEvents() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(JAVA_INT, 2);
            request.set(JAVA_INT, 0, descriptor);
            request.set(JAVA_SHORT, Integer.BYTES, POLLIN);
            var _ = invokeCall(() -> (int) poll.invokeExact(request, 1L, MAX_DELIVERY_INTERVAL_MILLIS));
        }
    }

    /** Returns the queued events without blocking. */
    List<Event> readEvents() {
        List<Event> events = new ArrayList<>();
        long length;
        do {
            length = invokeCall(() -> (long) read.invokeExact(descriptor, buffer, buffer.byteSize()));
            for (long offset = 0; offset < length; offset += EVENT_BYTES + buffer.get(JAVA_INT, offset + 12)) {
                events.add(new Event(
                        buffer.get(JAVA_INT, offset),
                        buffer.get(JAVA_INT, offset + 4),
                        buffer.get(JAVA_INT, offset + 8),
                        buffer.get(JAVA_INT, offset + 12) == 0 ? "" : buffer.getString(offset + EVENT_BYTES)));
            }
        } while (length > buffer.byteSize() - MAX_EVENT_BYTES);
        return events;
    }

    private int getErrno() {
        return callState.get(JAVA_INT, ERRNO_OFFSET);
    }
}
