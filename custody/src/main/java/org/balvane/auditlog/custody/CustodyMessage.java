package org.balvane.auditlog.custody;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.TaggedCodec;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.format.index.PostingProof;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.format.merkle.RangeProof;
import org.jspecify.annotations.Nullable;

/** The messages with which nodes certify and rebuild coded ranges, and copy runs of the lookup index. A response repeats its request's id. */
sealed interface CustodyMessage extends Encodable {
    int MAX_STATEMENT_COUNT = 1024;

    TaggedCodec<CustodyMessage> CODEC = new TaggedCodec<CustodyMessage>("custody message", 256)
            .register(
                    0,
                    Vote.class,
                    decoder -> new Vote(decoder.readEnum(Topic.class), decoder.readHash(), Signature.readFrom(decoder)))
            .register(
                    1,
                    GetCells.class,
                    decoder -> new GetCells(decoder.readI64(), decoder.readU64(), decoder.readU32(), decoder.readU8()))
            .register(2, GetHeaders.class, decoder -> new GetHeaders(decoder.readI64(), decoder.readU64()))
            .register(
                    3,
                    GetStatements.class,
                    decoder -> new GetStatements(decoder.readI64(), decoder.readU64(), decoder.readU64()))
            .register(5, GetRunHeader.class, decoder -> new GetRunHeader(decoder.readI64(), decoder.readU64()))
            .register(
                    6,
                    GetRunPages.class,
                    decoder -> new GetRunPages(decoder.readI64(), RunId.readFrom(decoder), decoder.readU64()))
            .register(7, GetProgress.class, decoder -> new GetProgress(decoder.readI64()))
            .register(
                    8,
                    GetTables.class,
                    decoder -> new GetTables(decoder.readI64(), decoder.readU64(), decoder.readEnum(TablePart.class)))
            .register(
                    9,
                    GetRebuiltCells.class,
                    decoder -> new GetRebuiltCells(
                            decoder.readI64(),
                            decoder.readU64(),
                            decoder.readU32(),
                            decoder.readU8(),
                            decoder.readU8()))
            .register(
                    4,
                    Response.class,
                    decoder -> new Response(decoder.readI64(), decoder.readBytes("response", RangeHeaders.MAX_LENGTH)),
                    RangeHeaders.MAX_LENGTH);

    sealed interface Request extends CustodyMessage {
        long id();
    }

    enum Topic {
        CUSTODY,
        EXPIRY
    }

    record Vote(Topic topic, Hash messageHash, Signature signature) implements CustodyMessage {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeEnum(topic).write(messageHash).write(signature);
        }
    }

    /** Asks for a list of {@link Cells}, one for each fragment that the peer holds. */
    record GetCells(long id, long rangeNumber, int firstStripe, int stripeCount) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).writeI64(rangeNumber).writeU32(firstStripe).writeU8(stripeCount);
        }
    }

    /** Asks for the bare cells of a fragment that the peer does not hold, and so rebuilds from {@code k} others. */
    record GetRebuiltCells(long id, long rangeNumber, int firstStripe, int stripeCount, int fragmentIndex)
            implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id)
                    .writeI64(rangeNumber)
                    .writeU32(firstStripe)
                    .writeU8(stripeCount)
                    .writeU8(fragmentIndex);
        }
    }

    enum TablePart {
        SUMMARY_HASH,
        SUMMARY,
        POSTINGS
    }

    /** Asks for a part of a range file that is the same for all members. */
    record GetTables(long id, long rangeNumber, TablePart part) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).writeI64(rangeNumber).writeEnum(part);
        }
    }

    /** Asks for {@link Progress}. */
    record GetProgress(long id) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id);
        }
    }

    /** The height up to which a member has expired its own copy of the log, and the statement of its last pending file. */
    record Progress(long expiredHeight, @Nullable Custody pending) implements Encodable {
        static Progress readFrom(Decoder decoder) {
            return new Progress(decoder.readU64(), decoder.readNullable(Custody::readFrom));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(expiredHeight).writeNullable(pending);
        }
    }

    /** Asks for {@link RangeHeaders}. */
    record GetHeaders(long id, long rangeNumber) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).writeI64(rangeNumber);
        }
    }

    /** Asks for {@link Statements} from {@code firstNumber} on, in the tree of the first {@code rangeCount}. */
    record GetStatements(long id, long firstNumber, long rangeCount) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).writeI64(firstNumber).writeI64(rangeCount);
        }
    }

    /** Asks for the {@link RunHeader} of the largest run of the lookup index that holds {@code index}. */
    record GetRunHeader(long id, long index) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).writeI64(index);
        }
    }

    /** Asks for a {@link PostingProof} of the pages from {@code firstPage} on. */
    record GetRunPages(long id, RunId run, long firstPage) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).write(run).writeI64(firstPage);
        }
    }

    /** The requesting thread decodes {@code body}, which is empty if the peer lacks the answer. */
    record Response(long id, Bytes body) implements CustodyMessage {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).write(body);
        }
    }

    record Statements(List<Custody> statements, RangeProof proof) implements Encodable {
        static Statements readFrom(Decoder decoder) {
            return new Statements(
                    decoder.readList("statement", MAX_STATEMENT_COUNT, Custody::readFrom),
                    RangeProof.readFrom(decoder));
        }

        void verify(long firstNumber, RangeSeries series) throws VerificationException {
            Encoder hashes = new Encoder();
            statements.forEach(custody -> hashes.write(RangeSeries.hashStatement(custody)));
            proof.verify(
                    firstNumber,
                    hashes.toBytes(),
                    series.getCount(),
                    series.statements().computeRoot());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeList(statements).write(proof);
        }
    }
}
