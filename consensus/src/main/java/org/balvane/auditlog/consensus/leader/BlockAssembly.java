package org.balvane.auditlog.consensus.leader;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.balvane.auditlog.consensus.dissemination.CodedPayload;
import org.balvane.auditlog.consensus.mempool.BundlePool;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.SignatureCheck;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.ledger.BlockBuilder;
import org.balvane.auditlog.ledger.Draft;
import org.balvane.auditlog.ledger.InvalidBlockException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Validation;

/** The computation that turns a selection into a signed, coded block. It touches no mutable state of the replica. */
record BlockAssembly(
        LedgerState parent,
        Leadership leadership,
        Committee committee,
        Signer signer,
        List<ControlRecord> records,
        List<BundlePool.Run> runs,
        Handover handover,
        Function<Bytes, CodedPayload> encoder) {
    /**
     *
     * @param forgedRuns runs with an invalid signature or a key of another shard, which no honest node forwards
     * @param refusedRuns runs that the ledger does not allow
     */
    record Result(
            Block block,
            LedgerState state,
            CodedPayload encoding,
            List<BundlePool.Run> forgedRuns,
            List<BundlePool.Run> refusedRuns) {}

    Result assemble() {
        List<BundlePool.Run> forgedRuns = new ArrayList<>();
        List<BundlePool.Run> refusedRuns = new ArrayList<>();
        Draft draft = createDraft(forgedRuns, refusedRuns);
        Bytes payload = draft.payload().encode();
        CodedPayload encoding = encoder.apply(payload);
        SignedHeader header = SignedHeader.sign(
                new BlockHeader(
                        committee.origin(),
                        leadership,
                        parent.getHeader().height() + 1,
                        parent.getId().hash(),
                        new PayloadDescriptor(
                                draft.payload().computeHash(),
                                payload.length(),
                                encoding.getDataChunkCount(),
                                encoding.computeChunkRoot()),
                        draft.summary(),
                        draft.handover()),
                signer);
        Block block = new Block(header, draft.payload(), payload);
        try {
            return new Result(block, parent.apply(block, Validation.TRUSTED), encoding, forgedRuns, refusedRuns);
        } catch (InvalidBlockException e) {
            throw new IllegalStateException(
                    "the leader built an invalid block at height "
                            + header.header().height(),
                    e);
        }
    }

    private record Candidate(BundlePool.Run run, Bundle bundle) {}

    private Draft createDraft(List<BundlePool.Run> forgedRuns, List<BundlePool.Run> refusedRuns) {
        BlockBuilder builder = new BlockBuilder(parent, leadership);
        for (ControlRecord record : records) {
            if (builder.tryAdd(record) && record instanceof SignedConfiguration) {
                return builder.build(handover);
            }
        }
        Map<ClientId, PublicKey> newKeys = new HashMap<>();
        List<Candidate> candidates = new ArrayList<>();
        List<SignatureCheck> checks = new ArrayList<>();
        for (BundlePool.Run run : runs) {
            Bundle bundle = Bundle.concatenate(run.bundles());
            ClientId client = bundle.getProducer().getClientId();
            ClientCertificate certificate = run.certificate();
            PublicKey key = newKeys.getOrDefault(client, parent.findClientKey(client));
            if (!BundlePool.isAppendable(parent, bundle.getProducer(), certificate)
                    || (certificate != null && key != null && !key.equals(certificate.publicKey()))) {
                refusedRuns.add(run);
                continue;
            }
            if (key == null && certificate != null && parent.isAuthentic(certificate)) {
                if (!builder.tryAdd(certificate)) {
                    refusedRuns.add(run);
                    continue;
                }
                key = certificate.publicKey();
                newKeys.put(client, key);
            }
            if (key != null) {
                candidates.add(new Candidate(run, bundle));
                checks.add(bundle.createSignatureCheck(key, committee.origin()));
            } else {
                forgedRuns.add(run);
            }
        }
        BitSet forged = committee.verifier().findInvalid(checks);
        for (int index = 0; index < candidates.size(); index++) {
            Candidate candidate = candidates.get(index);
            if (forged.get(index)) {
                forgedRuns.add(candidate.run());
            } else if (!builder.tryAdd(candidate.bundle())) {
                (candidate.bundle().routesTo(committee) ? refusedRuns : forgedRuns).add(candidate.run());
            }
        }
        return builder.build(handover);
    }
}
