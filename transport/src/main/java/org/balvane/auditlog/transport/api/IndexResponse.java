package org.balvane.auditlog.transport.api;

import java.util.List;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.index.PostingProof;
import org.balvane.auditlog.format.index.RunHeader;

/** The answer to an {@link IndexRequest}. */
public sealed interface IndexResponse extends Response {
    /** Disjoint runs in log order. The node has none for the entries between them. */
    record Runs(List<RunHeader> headers) implements IndexResponse {
        static Runs readFrom(Decoder decoder) {
            return new Runs(decoder.readList("run", IndexRequest.MAX_ITEM_COUNT, RunHeader::readFrom));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeList(headers);
        }
    }

    /** The hash of each run's header, or zero for a run that the node lacks. */
    record Hashes(List<Hash> headerHashes) implements IndexResponse {
        static Hashes readFrom(Decoder decoder) {
            return new Hashes(decoder.readList("hash", IndexRequest.MAX_ITEM_COUNT, Decoder::readHash));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeList(headerHashes);
        }
    }

    record Proofs(List<PostingProof> proofs) implements IndexResponse {
        static Proofs readFrom(Decoder decoder) {
            return new Proofs(decoder.readList("proof", IndexRequest.MAX_ITEM_COUNT, PostingProof::readFrom));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeList(proofs);
        }
    }
}
