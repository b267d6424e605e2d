package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.balvane.auditlog.consensus.ReplicaConfig;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.history.HistoryFile;
import org.balvane.auditlog.node.NodeDecorator;
import org.balvane.auditlog.node.NodeMain;
import org.balvane.auditlog.node.relay.SiblingMessage;
import org.balvane.auditlog.testkit.liar.LyingNodeMain;
import org.jspecify.annotations.Nullable;

/** Runs testkit's lying node behind an {@link EquivocationRecorder}. */
public final class LiarMain implements NodeDecorator {
    static final String HISTORY_DIRECTORY_PROPERTY = "auditlog.history";

    private final LyingNodeMain liar;
    private final HistoryFile history;
    private @Nullable EquivocationRecorder recorder;

    private LiarMain(LyingNodeMain liar, HistoryFile history) {
        this.liar = liar;
        this.history = history;
    }

    /** The only argument is the path of node.toml. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path settingsFile = Path.of(arguments[0]);
        NodeMain.run(
                settingsFile,
                new LiarMain(
                        new LyingNodeMain(settingsFile),
                        HistoryFile.createUnbuffered(Path.of(System.getProperty(HISTORY_DIRECTORY_PROPERTY)))));
    }

    @Override
    public ReplicaHost decorateHost(ReplicaConfig config, ReplicaHost host) {
        recorder = new EquivocationRecorder(
                config.member(), host, signed -> isAuthentic(config, signed), liar::hasLied, history::writeEvent);
        return liar.decorateHost(config, recorder);
    }

    @Override
    public boolean shouldDeliver(int sender, Message message) {
        Objects.requireNonNull(recorder).observeIncoming(sender);
        return liar.shouldDeliver(sender, message);
    }

    @Override
    public void observeSiblingMessage(SiblingMessage message) {
        liar.observeSiblingMessage(message);
    }

    /** Ed25519 signatures are deterministic. */
    private static boolean isAuthentic(ReplicaConfig config, SignedHeader signed) {
        return signed.header().origin().equals(config.genesis().getOrigin(config.shard()))
                && config.signers().stream()
                        .anyMatch(signer ->
                                SignedHeader.sign(signed.header(), signer).equals(signed));
    }
}
