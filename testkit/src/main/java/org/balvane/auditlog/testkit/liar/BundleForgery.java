package org.balvane.auditlog.testkit.liar;

import java.util.List;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/** See {@link Lie#FORGE_BUNDLES}. */
final class BundleForgery extends BlockReplacement {
    private @Nullable Bundle newestBundle;

    BundleForgery(Liar liar) {
        super(liar);
    }

    @Override
    public boolean onMessage(int sender, Message message) {
        if (message instanceof Proposal proposal && liar.getHonestMembers().contains(sender)) {
            List<Bundle> bundles =
                    Block.parse(proposal.header(), proposal.payload()).payload().bundles();
            newestBundle = bundles.isEmpty() ? newestBundle : bundles.getLast();
        }
        return true;
    }

    /** Continues an honest producer's sequence under this member's key. */
    @Override
    public void onTick() {
        Bundle real = newestBundle;
        BlockHeader header = liar.getNewestHeader();
        if (real == null || header == null) {
            return;
        }
        newestBundle = null;
        Bundle forged =
                Bundle.sign(liar.origin, real.getProducer(), real.getEnd(), real.getEntries(), liar.getSigner());
        ClientCertificate certificate = ClientCertificate.issue(
                liar.origin.genesisHash(),
                real.getProducer().getClientId(),
                liar.getSigner().getPublicKey(),
                liar.getSigner());
        if (liar.usesLanes()) {
            liar.send(
                    liar.others,
                    FalseLanes.createBatch(header.epoch(), liar.random.nextBoolean() ? certificate : null, forged));
        } else if (liar.random.nextBoolean()) {
            liar.send(
                    header.leader(),
                    new Forward(header.epoch(), header.term(), liar.random.nextBoolean() ? certificate : null, forged));
        } else {
            liar.send(liar.others, new Escalation(certificate, forged));
        }
    }

    @Override
    boolean tryReplace(Block block, Outlet outlet) {
        if (block.payload().bundles().isEmpty()) {
            return false;
        }
        Payload forged = forgeBundles(block.payload());
        Bytes encoded = forged.encode();
        SignedHeader header = signWithPayload(
                block.header(), new PayloadDescriptor(forged.computeHash(), encoded.length(), 0, Hash.ZERO));
        outlet.send(liar.others, new Proposal(header, encoded));
        outlet.send(liar.others, liar.signPrepare(header.header().computeId()));
        return true;
    }
}
