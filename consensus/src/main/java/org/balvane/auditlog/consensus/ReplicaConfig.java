package org.balvane.auditlog.consensus;

import java.util.List;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Signer;

/**
 * The identity of a {@link Replica}.
 *
 * @param signers the member's signing keys; the one that the epoch's configuration names is used. The list may grow
 * @param bootId random and new at every start
 */
public record ReplicaConfig(
        ConfigurationChain genesis, int shard, int member, List<Signer> signers, long bootId, Tuning tuning) {}
