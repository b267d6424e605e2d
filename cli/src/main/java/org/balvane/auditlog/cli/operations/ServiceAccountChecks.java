package org.balvane.auditlog.cli.operations;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.UserPrincipal;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.balvane.auditlog.transport.Sockets;

/** Checks what a service without privileges can do, since root, who often runs the checks, can do anything. */
final class ServiceAccountChecks {
    static final Path ALLOWED_CONGESTION_CONTROL_FILE = Path.of("/proc/sys/net/ipv4/tcp_allowed_congestion_control");

    private static final Set<PosixFilePermission> READ_PERMISSIONS =
            Set.of(PosixFilePermission.GROUP_READ, PosixFilePermission.OTHERS_READ);
    private static final Set<PosixFilePermission> WRITE_PERMISSIONS =
            Set.of(PosixFilePermission.GROUP_WRITE, PosixFilePermission.OTHERS_WRITE);

    private ServiceAccountChecks() {}

    /** {@code allowedFile} lists the algorithms that a process without CAP_NET_ADMIN may select. */
    static String checkBbr(Path allowedFile) throws IOException {
        String problem = Sockets.findBbrProblem();
        if (problem != null) {
            throw new CheckReport.Warning(problem);
        }
        String allowed = String.join(" ", Files.readAllLines(allowedFile));
        if (!List.of(allowed.split(" ", -1)).contains("bbr")) {
            throw new CheckReport.Warning(
                    "only a privileged process can use BBR; add bbr to net.ipv4.tcp_allowed_congestion_control, which is '"
                            + allowed + "'");
        }
        return "BBR congestion control is available to every account";
    }

    /** Takes the owner of {@code dataDirectory}, or of its nearest ancestor that exists, for the service's account. */
    static String checkOwnership(Path dataDirectory, List<Path> inputPaths) throws IOException {
        UserPrincipal account = Files.getOwner(CheckReport.findExistingDirectory(dataDirectory));
        if (account.getName().equals("root")) {
            throw new CheckReport.Warning(
                    "root owns " + dataDirectory + ", so a service under another account may be unable to write it");
        }
        for (Path input : inputPaths) {
            try (Stream<Path> paths = Files.walk(input, 1, FileVisitOption.FOLLOW_LINKS)) {
                for (Path path : paths.toList()) {
                    checkAccess(account, path, "read", READ_PERMISSIONS);
                }
            }
        }
        checkDataFiles(account, dataDirectory);
        return account.getName() + " owns the data directory, and no key or other file is private to another account";
    }

    /** Fails unless the service, which owns {@code dataDirectory}, can create files in {@code directory} or its nearest ancestor that exists. */
    static String checkWritable(Path dataDirectory, Path directory) throws IOException {
        Path existing = CheckReport.findExistingDirectory(directory).normalize();
        Files.delete(Files.createTempFile(existing, "check", ".tmp"));
        UserPrincipal account = Files.getOwner(CheckReport.findExistingDirectory(dataDirectory));
        if (!account.getName().equals("root")) {
            checkAccess(account, existing, "write", WRITE_PERMISSIONS);
        }
        return "the node can write " + directory.normalize();
    }

    private static void checkDataFiles(UserPrincipal account, Path path) throws IOException {
        try {
            checkAccess(account, path, "read", READ_PERMISSIONS);
            if (Files.isDirectory(path)) {
                checkAccess(account, path, "write", WRITE_PERMISSIONS);
                try (DirectoryStream<Path> children =
                        Files.newDirectoryStream(path, child -> !child.endsWith("lost+found"))) {
                    for (Path child : children) {
                        checkDataFiles(account, child);
                    }
                }
            }
        } catch (NoSuchFileException _) {
            // The service has not created it yet, or has just deleted it.
        }
    }

    private static void checkAccess(
            UserPrincipal account, Path path, String action, Set<PosixFilePermission> sharedPermissions)
            throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(path, PosixFileAttributes.class);
        if (!attributes.owner().equals(account) && Collections.disjoint(attributes.permissions(), sharedPermissions)) {
            throw new IOException("only " + attributes.owner().getName() + " can " + action + " " + path + ", but "
                    + account.getName() + " owns the data directory");
        }
    }
}
