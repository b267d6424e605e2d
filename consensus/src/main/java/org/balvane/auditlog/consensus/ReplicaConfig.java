package org.balvane.auditlog.consensus;

import java.util.List;
import java.util.function.Supplier;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.UpgradeConsent;

/**
 * The identity of a replica.
 *
 * @param signers the member's signing keys; the one that the epoch's configuration names is used. The list may grow
 * @param bootId random and new at every start
 * @param upgradeConsent supplies the operator's current decision
 */
public record ReplicaConfig(
        ConfigurationChain genesis,
        int shard,
        int member,
        List<Signer> signers,
        long bootId,
        Tuning tuning,
        Supplier<UpgradeConsent> upgradeConsent) {}
