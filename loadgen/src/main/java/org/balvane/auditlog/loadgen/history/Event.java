package org.balvane.auditlog.loadgen.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Decoder;

/**
 * One line of a history: what a client sent and got back, or what a test did to the cluster. Lines are in no particular
 * order, so concatenated histories are a history. Times are microseconds since 1970 and hashes are hexadecimal.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface Event {
    /** The first line of each recorder. */
    @JsonTypeName("start")
    record Start(int version, String genesisHash) implements Event {}

    /**
     * A certified checkpoint that a client accepted, in the canonical encoding and base64.
     *
     * @param id how other events name it
     */
    @JsonTypeName("checkpoint")
    record Certificate(String id, String encoded) implements Event {
        public CertifiedCheckpoint decode() {
            return Decoder.decode(Bytes.fromBase64(encoded), CertifiedCheckpoint::readFrom);
        }
    }

    /** An append that ended with a receipt or without one. */
    sealed interface Append extends Event {
        int member();

        int shard();

        long sentUs();

        String entryHash();
    }

    /** An append for which the client reported that the entry is saved. */
    @JsonTypeName("saved")
    record Saved(int member, int shard, long sentUs, long completedUs, String entryHash, long index, String checkpoint)
            implements Append {}

    /** An append that got an error or no answer. Unless {@code mayBeSaved}, it must not be in the log. */
    @JsonTypeName("unconfirmed")
    record Unconfirmed(int member, int shard, long sentUs, String entryHash, boolean mayBeSaved, String error)
            implements Append {}

    /**
     * A read that the node of member {@code node} answered, from {@code firstIndex} under {@code checkpoint}.
     *
     * @param presentedTreeSize the tree size of the receipt that the reader presented, or 0
     * @param confirmed whether the reader asked the node to confirm freshness with a quorum, as by default
     */
    @JsonTypeName("read")
    record Read(
            int node,
            int shard,
            long sentUs,
            long completedUs,
            long presentedTreeSize,
            boolean confirmed,
            String checkpoint,
            long firstIndex,
            List<String> entryHashes)
            implements Event {}

    /** A read that got a refusal or no answer. */
    @JsonTypeName("read_failed")
    record FailedRead(int node, int shard, long sentUs, long completedUs, String error) implements Event {}

    /**
     * The state of a shard from {@code timeUs} until its next such event.
     *
     * @param sides the members whose nodes may be running, in groups with no traffic between them
     * @param healthy members that certainly run, are honest, have a working disk and all reach each other
     * @param cause the fault that led to this state
     */
    @JsonTypeName("conditions")
    record Conditions(int shard, long timeUs, List<List<Integer>> sides, List<Integer> healthy, String cause)
            implements Event {}

    /** The member was told to lie, so the promises about honest nodes do not cover it. */
    @JsonTypeName("liar")
    record Liar(int member) implements Event {}

    /** The member sent conflicting signed proposals to honest nodes. */
    @JsonTypeName("equivocation")
    record Equivocation(int member) implements Event {}
}
