package org.balvane.auditlog.node.history;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.balvane.auditlog.custody.CustodyHost;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signer;
import org.jspecify.annotations.Nullable;

/** Connects a custody service to its node. */
public record MeshCustodyHost(
        HistoryNetwork network,
        Supplier<ConfigurationChain> configurations,
        Consumer<ControlRecord> recordSink,
        List<Signer> signers)
        implements CustodyHost {
    @Override
    public MemberSet getConnectedPeers() throws InterruptedException {
        return network.awaitConnectedPeers();
    }

    @Override
    public void send(MemberSet recipients, Bytes message) {
        recipients.forEach(member -> network.send(member, message));
    }

    @Override
    public ConfigurationChain getConfigurations() {
        return configurations.get();
    }

    @Override
    public void submitRecord(ControlRecord record) {
        recordSink.accept(record);
    }

    @Override
    public @Nullable Signer findSigner(PublicKey key) {
        return signers.stream()
                .filter(signer -> signer.getPublicKey().equals(key))
                .findFirst()
                .orElse(null);
    }
}
