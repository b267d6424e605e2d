package org.balvane.auditlog.transport.api;

import java.util.List;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.TaggedCodec;
import org.balvane.auditlog.format.UpgradeConsent;

/** A message from a client to a node. The node may answer any request with {@link Response.Refusal}. A changed request or response takes a new tag. */
public sealed interface Request extends Encodable {
    TaggedCodec<Request> CODEC = new TaggedCodec<Request>("request")
            .register(0, WatchConfigurations.class, decoder -> new WatchConfigurations(decoder.readU32()))
            .register(
                    1,
                    Append.class,
                    decoder -> new Append(ClientCertificate.readFrom(decoder), Bundle.readFrom(decoder)))
            .register(2, GetProducerState.class, decoder -> new GetProducerState(ProducerId.readFrom(decoder)))
            .register(3, Read.class, Read::readFrom)
            .register(50, ReadMember.class, decoder -> new ReadMember(Read.readFrom(decoder), decoder.readU16()))
            .register(4, GetCheckpoint.class, decoder -> new GetCheckpoint(Freshness.readFrom(decoder)))
            .register(
                    5,
                    ProveInclusion.class,
                    decoder -> new ProveInclusion(Freshness.readFrom(decoder), decoder.readU64()))
            .register(6, GetStatus.class, decoder -> new GetStatus())
            .register(7, HandOver.class, decoder -> new HandOver())
            .register(
                    8,
                    SubmitConfiguration.class,
                    decoder -> new SubmitConfiguration(decoder.readRaw(decoder.getRemainingLength())))
            .register(9, GetEvidence.class, decoder -> new GetEvidence())
            .register(10, FindKey.class, FindKey::readFrom)
            .register(11, FindTime.class, decoder -> new FindTime(decoder.readU64(), decoder.readU64()))
            .register(12, SubmitEvidence.class, decoder -> new SubmitEvidence(Evidence.readFrom(decoder)))
            .register(13, SubmitRevocation.class, decoder -> new SubmitRevocation(ClientRevocation.readFrom(decoder)))
            .register(
                    14,
                    FindLeaf.class,
                    decoder -> new FindLeaf(decoder.readU64(), ProducerId.readFrom(decoder), decoder.readU64()))
            .register(
                    15,
                    GetSessionStart.class,
                    decoder -> new GetSessionStart(ProducerId.readFrom(decoder), decoder.readI64()))
            .register(16, GetClientState.class, decoder -> new GetClientState(ProducerId.readFrom(decoder)))
            .register(17, GetHistoryStatus.class, decoder -> new GetHistoryStatus())
            .register(18, GetHeaders.class, decoder -> new GetHeaders(decoder.readU64()))
            .register(
                    19,
                    ListProducers.class,
                    decoder -> new ListProducers(decoder.readU16(), decoder.readU16(), decoder.readU32()))
            .register(20, FindProducerKey.class, FindProducerKey::readFrom)
            .register(21, GetRelease.class, decoder -> new GetRelease())
            .register(22, SetUpgradeConsent.class, decoder -> new SetUpgradeConsent(UpgradeConsent.readFrom(decoder)))
            .register(
                    23,
                    SubmitCertificateRevocation.class,
                    decoder -> new SubmitCertificateRevocation(CertificateRevocation.readFrom(decoder)))
            .register(
                    45,
                    QueryIndex.class,
                    decoder -> new QueryIndex(IndexRequest.CODEC.decode(decoder.readRaw(decoder.getRemainingLength()))))
            .register(40, PutCeremonyFile.class, decoder -> new PutCeremonyFile(CeremonyFile.readFrom(decoder)))
            .register(
                    41,
                    GetCeremonyFile.class,
                    decoder -> new GetCeremonyFile(decoder.readEnum(CeremonyFile.Step.class)))
            .register(55, GetLoad.class, decoder -> new GetLoad())
            .register(25, GetCustodyStatus.class, decoder -> new GetCustodyStatus())
            .register(63, GetVoteDelays.class, decoder -> new GetVoteDelays());

    /**
     * The first request of a connection. The node sends each epoch after {@code knownEpoch} as a {@link
     * Response.NewConfiguration} before any message that depends on it, and answers {@link Response.Accepted}.
     */
    record WatchConfigurations(int knownEpoch) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU32(knownEpoch);
        }
    }

    /**
     * Submits or resubmits a bundle. Success has no direct response: the node notifies the client with {@link
     * Response.Receipts} and {@link Response.Conflict}. One connection serves one producer.
     */
    record Append(ClientCertificate certificate, Bundle bundle) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(certificate).write(bundle);
        }
    }

    /** Asks for a {@link Response.ProducerEnd}. The node confirms freshness first. */
    record GetProducerState(ProducerId producer) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(producer);
        }
    }

    /** Asks for a {@link Response.TimeBoundary} with consecutive headers from {@code firstHeight} on, which may span epochs. */
    record GetHeaders(long firstHeight) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(firstHeight);
        }
    }

    /** Asks for the {@link Response.ClientState} of {@code producer}'s client. The node confirms freshness first. */
    record GetClientState(ProducerId producer) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(producer);
        }
    }

    /**
     * Asks for the {@link Response.ProducerList} of {@code member}'s producers whose stream is at least {@code firstStream}, after the
     * first {@code skipCount}. The node confirms freshness first.
     */
    record ListProducers(int member, int firstStream, int skipCount) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU16(member).writeU16(firstStream).writeU32(skipCount);
        }
    }

    /** Like {@link GetProducerState}, but the answer holds {@code nonce} if the shard's ledger version allows one. */
    record GetSessionStart(ProducerId producer, long nonce) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(producer).writeI64(nonce);
        }
    }

    /**
     * Asks for a {@link Response.Page}.
     *
     * @param maxBytes bounds the encoded entries; the page holds at least one if the log has any from {@code firstIndex}
     * @param awaitEntries whether the node waits up to two seconds for an entry before it answers with an empty page
     */
    record Read(Freshness freshness, long firstIndex, int maxBytes, boolean awaitEntries) implements Request {
        static Read readFrom(Decoder decoder) {
            return new Read(Freshness.readFrom(decoder), decoder.readU64(), decoder.readU32(), decoder.readBoolean());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(freshness).writeI64(firstIndex).writeU32(maxBytes).writeBoolean(awaitEntries);
        }
    }

    /** Asks for the page of {@code read}, with the SHA-256 in place of the data of each entry that is not of {@code member}. */
    record ReadMember(Read read, int member) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(read).writeU16(member);
        }
    }

    /** Asks for a {@link Response.Head}, which holds a consistency proof. */
    record GetCheckpoint(Freshness freshness) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(freshness);
        }
    }

    /** Asks for a {@link Response.Inclusion}. It needs only the tree, so the entry itself may be pruned. */
    record ProveInclusion(Freshness freshness, long index) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(freshness).writeI64(index);
        }
    }

    /** Asks for {@link Response.KeyMatches} from {@code firstIndex} to {@code treeSize}, with log times in a half-open range. */
    record FindKey(long treeSize, long firstIndex, List<Bytes> keys, long sinceMillis, long untilMillis)
            implements Request {
        public static final int MAX_KEY_COUNT = 4;

        static FindKey readFrom(Decoder decoder) {
            return new FindKey(
                    decoder.readU64(),
                    decoder.readU64(),
                    decoder.readList("key", MAX_KEY_COUNT, input -> input.readBytes("key", Limits.MAX_KEY_BYTES)),
                    decoder.readU64(),
                    decoder.readU64());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(treeSize)
                    .writeI64(firstIndex)
                    .writeList(keys)
                    .writeI64(sinceMillis)
                    .writeI64(untilMillis);
        }
    }

    /** Asks a node that covers {@code treeSize} for the {@link Response.TimeBoundary} of {@code timeMillis}. */
    record FindTime(long treeSize, long timeMillis) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(treeSize).writeI64(timeMillis);
        }
    }

    /** Asks a node that covers {@code treeSize} for the {@link Response.LeafIndex} of a leaf, whose entry may be pruned. */
    record FindLeaf(long treeSize, ProducerId producer, long sequence) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(treeSize).write(producer).writeI64(sequence);
        }
    }

    /**
     * Asks for {@link Response.KeyMatches} with the first leaf under {@code key}, pruned or not, of a producer of {@code member} whose
     * stream is at least {@code firstStream}, and that is not one of {@code excludedProducers}.
     */
    record FindProducerKey(
            long treeSize, long firstIndex, Bytes key, int member, int firstStream, List<ProducerId> excludedProducers)
            implements Request {
        static FindProducerKey readFrom(Decoder decoder) {
            return new FindProducerKey(
                    decoder.readU64(),
                    decoder.readU64(),
                    decoder.readBytes("key", Limits.MAX_KEY_BYTES),
                    decoder.readU16(),
                    decoder.readU16(),
                    decoder.readList("producer", Response.ProducerList.MAX_COUNT, ProducerId::readFrom));
        }

        public boolean isSelected(ProducerId producer) {
            return producer.member() == member
                    && producer.stream() >= firstStream
                    && !excludedProducers.contains(producer);
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(treeSize)
                    .writeI64(firstIndex)
                    .write(key)
                    .writeU16(member)
                    .writeU16(firstStream)
                    .writeList(excludedProducers);
        }
    }

    /** Asks for a {@link NodeStatus}. */
    record GetStatus() implements Request {
        @Override
        public void writeTo(Encoder encoder) {}
    }

    /** Asks for an {@link IndexResponse}. */
    record QueryIndex(IndexRequest query) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeRaw(IndexRequest.CODEC.encode(query));
        }
    }

    /** Asks for a {@link Response.NodeLoad}. */
    record GetLoad() implements Request {
        @Override
        public void writeTo(Encoder encoder) {}
    }

    /** Asks for a {@link CustodyStatus}. */
    record GetCustodyStatus() implements Request {
        @Override
        public void writeTo(Encoder encoder) {}
    }

    /** Asks for {@link VoteDelays}. */
    record GetVoteDelays() implements Request {
        @Override
        public void writeTo(Encoder encoder) {}
    }

    /** Replaces the file of the node's own member, whose operator must send it. */
    record PutCeremonyFile(CeremonyFile file) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(file);
        }
    }

    /** Asks for the {@link CeremonyFile} of the node's own member. */
    record GetCeremonyFile(CeremonyFile.Step step) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeEnum(step);
        }
    }

    /** Asks for a {@link ReleaseStatus}. */
    record GetRelease() implements Request {
        @Override
        public void writeTo(Encoder encoder) {}
    }

    /** Replaces the node's consent durably. Only an operator of the node's own member may send it. */
    record SetUpgradeConsent(UpgradeConsent consent) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(consent);
        }
    }

    /** Asks the leader to end its term. Only an operator of the node's own member may send it. */
    record HandOver() implements Request {
        @Override
        public void writeTo(Encoder encoder) {}
    }

    /** Offers a proof of equivocation to the shard. Any client may send it; its signatures are its authority. */
    record SubmitEvidence(Evidence evidence) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(evidence);
        }
    }

    /**
     * Offers the next configuration to the shard. Its signatures are its authority. It stays encoded, because decoding
     * a configuration can take too long for the event loop.
     */
    record SubmitConfiguration(Bytes encodedConfiguration) implements Request {
        public SubmitConfiguration(SignedConfiguration configuration) {
            this(configuration.encode());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeRaw(encodedConfiguration);
        }
    }

    /** Offers a revocation to the shard. The answer is {@link Response.Accepted} only once the node's log holds it. */
    record SubmitRevocation(ClientRevocation revocation) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(revocation);
        }
    }

    /** Like {@link SubmitRevocation}. A node of an older release closes the connection. */
    record SubmitCertificateRevocation(CertificateRevocation revocation) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(revocation);
        }
    }

    /** Asks for an {@link Response.EvidenceList}. */
    record GetEvidence() implements Request {
        @Override
        public void writeTo(Encoder encoder) {}
    }

    /** Asks for a {@link Response.HistoryStatus}. */
    record GetHistoryStatus() implements Request {
        @Override
        public void writeTo(Encoder encoder) {}
    }
}
