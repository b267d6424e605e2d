package org.balvane.auditlog.custody;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signer;
import org.jspecify.annotations.Nullable;

/** What a {@link CustodyService} needs of its node. Any thread may call it. */
public interface CustodyHost {
    /** Returns the other members whose nodes are connected. It may block briefly. */
    MemberSet getConnectedPeers() throws InterruptedException;

    /** The message may be lost. */
    void send(MemberSet recipients, Bytes message);

    /** Returns the newest configurations that the node knows, which its shard may not have activated yet. */
    ConfigurationChain getConfigurations();

    /** Offers a record to the log. */
    void submitRecord(ControlRecord record);

    /** Returns the node's private key for {@code key}, or null. */
    @Nullable
    Signer findSigner(PublicKey key);

    /** Returns the node's private key as the voter {@code member} of {@code configuration}, or null. */
    default @Nullable Signer findSigner(Configuration configuration, int member) {
        return configuration.isVoter(member)
                ? findSigner(configuration.members().get(member).signingKey())
                : null;
    }
}
