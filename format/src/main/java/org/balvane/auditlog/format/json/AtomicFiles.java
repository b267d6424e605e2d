package org.balvane.auditlog.format.json;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.balvane.auditlog.format.Bytes;

/** Replaces small files atomically and durably. A replaced file keeps its owner, group and permissions. */
public final class AtomicFiles {
    private AtomicFiles() {}

    /** A new file that root writes belongs to the owner of its directory. */
    public static void write(Path file, String text) throws IOException {
        replace(file, text, file);
    }

    /** Writes a file that, if it is new, only its owner can read. */
    public static void writePrivate(Path file, String text) throws IOException {
        writePrivate(file, text, file);
    }

    /** Like {@link #writePrivate(Path, String)}, with the owner, group and permissions of {@code template} if that exists. */
    public static void writePrivate(Path file, String text, Path template) throws IOException {
        replace(
                file,
                text,
                template,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    /** Like {@link Files#createDirectories}, but the new directories survive a power loss. */
    public static void createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent, attributes);
            Files.createDirectories(directory, attributes);
            syncDirectory(parent);
        }
    }

    /** Creates directories that stay usable for the owner of their parent, even if root creates them. */
    public static Path createSharedDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            copyOwner(createSharedDirectories(parent), Files.createDirectories(directory));
        }
        return directory;
    }

    /** Makes the creation, renaming or deletion of the files in {@code directory} durable. */
    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    private static void copyAccess(Path template, Path file) throws IOException {
        PosixFileAttributes expected = Files.readAttributes(template, PosixFileAttributes.class);
        PosixFileAttributeView view =
                Files.getFileAttributeView(file, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
        if (copyOwner(template, file) || view.readAttributes().group().equals(expected.group())) {
            view.setPermissions(expected.permissions());
        }
    }

    /** Gives a {@code path} that this process created the owner and group of {@code template}. Returns false unless it runs as root. */
    public static boolean copyOwner(Path template, Path path) throws IOException {
        if (!Files.getAttribute(path, "unix:uid", LinkOption.NOFOLLOW_LINKS).equals(0)) {
            return false;
        }
        for (String attribute : List.of("unix:gid", "unix:uid")) {
            Files.setAttribute(path, attribute, Files.getAttribute(template, attribute), LinkOption.NOFOLLOW_LINKS);
        }
        return true;
    }

    private static void replace(Path file, String text, Path template, FileAttribute<?>... attributes)
            throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".tmp");
        try (FileChannel channel = FileChannel.open(
                temporaryFile, Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE), attributes)) {
            if (Files.isRegularFile(template)) {
                copyAccess(template, temporaryFile);
            } else if (attributes.length == 0) {
                copyOwner(temporaryFile.toAbsolutePath().resolveSibling("."), temporaryFile);
            }
            ByteBuffer content = Bytes.fromUtf8(text).asByteBuffer();
            while (content.hasRemaining()) {
                channel.write(content);
            }
            channel.force(true);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        syncDirectory(file.toAbsolutePath().resolveSibling("."));
    }
}
