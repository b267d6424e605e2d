package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.balvane.auditlog.cli.cluster.MemberDirectory;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.json.AtomicFiles;

/** Signs at most one successor of each configuration, so that two successors cannot both reach a quorum. */
final class SuccessorSigner {
    private SuccessorSigner() {}

    /** Records the choice durably in the member's directory before the signature exists. */
    static Signature sign(MemberDirectory directory, PublicKey adminKey, Configuration successor) throws IOException {
        Path records = Files.createDirectories(directory.path().resolve("signed-successors"));
        Path record = records.resolve(successor.previousHash().toString());
        String hash = successor.computeHash().toString();
        try (FileChannel lock =
                        FileChannel.open(records.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = lock.lock()) {
            if (Files.exists(record) && !Files.readString(record).equals(hash)) {
                throw new FormatException("this member already signed configuration " + Files.readString(record)
                        + " for epoch " + successor.epoch() + "; a second successor could fork the cluster");
            }
            AtomicFiles.write(record, hash);
        }
        AtomicFiles.syncDirectory(directory.path());
        return Objects.requireNonNull(directory.readAdminKeys().get(adminKey)).sign(successor.getSignedMessage());
    }
}
