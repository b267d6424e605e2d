package org.balvane.auditlog.transport.api;

import java.util.List;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.TaggedCodec;
import org.balvane.auditlog.format.index.PostingQuery;
import org.balvane.auditlog.format.index.RunId;

/** A request about a node's lookup index.  */
public sealed interface IndexRequest extends Encodable {
    int MAX_ITEM_COUNT = 256;

    TaggedCodec<IndexRequest> CODEC = new TaggedCodec<IndexRequest>("index request")
            .register(0, ListRuns.class, ListRuns::readFrom)
            .register(1, GetHashes.class, GetHashes::readFrom)
            .register(2, FindPostings.class, FindPostings::readFrom);

    /** Asks for the first {@link IndexResponse.Runs} that overlap the indexes from {@code firstIndex} to before {@code endIndex}. */
    record ListRuns(long firstIndex, long endIndex) implements IndexRequest {
        static ListRuns readFrom(Decoder decoder) {
            return new ListRuns(decoder.readU64(), decoder.readU64());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(firstIndex).writeI64(endIndex);
        }
    }

    /** Asks for the {@link IndexResponse.Hashes} of {@code runs}. It names no key. */
    record GetHashes(List<RunId> runs) implements IndexRequest {
        static GetHashes readFrom(Decoder decoder) {
            return new GetHashes(decoder.readList("run", MAX_ITEM_COUNT, RunId::readFrom));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeList(runs);
        }
    }

    /** Asks for the {@link IndexResponse.Proofs} of at least the first of {@code queries}. */
    record FindPostings(List<PostingQuery> queries) implements IndexRequest {
        static FindPostings readFrom(Decoder decoder) {
            return new FindPostings(decoder.readList("query", MAX_ITEM_COUNT, PostingQuery::readFrom));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeList(queries);
        }
    }
}
