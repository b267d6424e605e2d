package org.balvane.auditlog.testkit.liar;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.balvane.auditlog.consensus.ReplicaConfig;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.node.NodeDecorator;
import org.balvane.auditlog.node.NodeMain;
import org.balvane.auditlog.node.relay.SiblingMessage;
import org.jspecify.annotations.Nullable;

/**
 * Runs a real node that follows the {@link Conspiracy} in its member's control file. It is honest while that file is
 * absent, and sees a change within {@link LyingHost#TICK_MILLIS}. The only argument is the path of node.toml.
 */
public final class LyingNodeMain implements NodeDecorator {
    private final Path controlFile;
    private final Signer adminKey;
    private @Nullable LyingHost lyingHost;
    private boolean hasLied;

    public LyingNodeMain(Path settingsFile) throws IOException {
        MemberDirectory member = new MemberDirectory(settingsFile.resolveSibling("../.."));
        controlFile = getControlFile(member);
        adminKey = member.readAdminKey();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        FormatException.checkRange("argument count", arguments.length, 1, 1);
        Path settingsFile = Path.of(arguments[0]);
        NodeMain.run(settingsFile, new LyingNodeMain(settingsFile));
    }

    /** Makes the member's nodes in every shard follow {@code conspiracy}, after restarts too. */
    public static void writeControlFile(MemberDirectory member, Conspiracy conspiracy) throws IOException {
        Json.write(getControlFile(member), conspiracy);
    }

    private static Path getControlFile(MemberDirectory member) {
        return member.path().resolve("lies.json");
    }

    @Override
    public ReplicaHost decorateHost(ReplicaConfig config, ReplicaHost host) {
        lyingHost = LyingHost.createForRealProcess(config, host, adminKey);
        pollControlFile(lyingHost, Conspiracy.NONE);
        return lyingHost;
    }

    @Override
    public boolean shouldDeliver(int sender, Message message) {
        return Objects.requireNonNull(lyingHost).shouldDeliver(sender, message);
    }

    @Override
    public void observeSiblingMessage(SiblingMessage message) {
        if (lyingHost != null) {
            lyingHost.observeSiblingMessage(message);
        }
    }

    /** Returns whether a lie has ever been on in this process. Must run on the replica's thread. */
    public boolean hasLied() {
        return hasLied;
    }

    private void pollControlFile(LyingHost host, Conspiracy previous) {
        Conspiracy current = readControlFile();
        if (!current.equals(previous)) {
            System.err.println("lying node: " + current);
            host.setConspiracy(current);
            hasLied |= !current.lies().isEmpty();
        }
        host.schedule(LyingHost.TICK_MILLIS, () -> pollControlFile(host, current));
    }

    private Conspiracy readControlFile() {
        try {
            return Files.exists(controlFile) ? Json.read(controlFile, Conspiracy.class) : Conspiracy.NONE;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
