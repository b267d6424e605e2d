package org.balvane.auditlog.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * One line of a history: what a client sent and got back, or what a test did to the cluster. Only the order of {@link
 * Sent} lines matters, so concatenated histories are a history. Times count from 1970, and hashes are hexadecimal.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
@JsonInclude(JsonInclude.Include.NON_NULL)
public sealed interface Event {
    /** The first line of a load generator's history. */
    @JsonTypeName("start")
    record Start(int version, String genesisHash) implements Event {
        public static final int VERSION = 1;
    }

    /** A certified checkpoint in the canonical encoding and base64, which {@link Saved} events name by {@code id}. */
    @JsonTypeName("checkpoint")
    record Certificate(String id, String encoded) implements Event {}

    /** A request by a client of {@code member}. */
    sealed interface Call extends Event {
        int member();

        int shard();

        long sentUs();
    }

    /**
     * Written before the append call by a client that may be killed. Entries of one {@code stream} and shard must keep
     * their order.
     *
     * @param isRetried whether the sender never gives up, so that the stream may have no gap in the log
     */
    @JsonTypeName("sent")
    record Sent(int member, int shard, long sentUs, String entryHash, String key, String stream, boolean isRetried)
            implements Call {
        public Saved toSaved(long completedUs, JsonNode receipt) {
            return new Saved(
                    member,
                    shard,
                    sentUs,
                    completedUs,
                    entryHash,
                    receipt.required("index").asLong(),
                    null,
                    receipt);
        }
    }

    /** An append that was reported as saved, with either the id of its {@code checkpoint} or the whole {@code receipt}. */
    @JsonTypeName("saved")
    record Saved(
            int member,
            int shard,
            long sentUs,
            long completedUs,
            String entryHash,
            long index,
            @Nullable String checkpoint,
            @Nullable JsonNode receipt)
            implements Call {}

    /** An append that got an error or no answer. Unless {@code mayBeSaved}, it must not be in the log. */
    @JsonTypeName("unconfirmed")
    record Unconfirmed(int member, int shard, long sentUs, String entryHash, boolean mayBeSaved, String error)
            implements Call {}

    /**
     * An answered read.
     *
     * @param node the member that was asked, or -1 if the client library chose it
     * @param isConfirmed whether the read had to cover every receipt issued before {@code sentUs}
     * @param presentedSize the tree size of the receipt that the reader presented, or 0
     * @param checkpoint the signed note of the first page
     * @param digest the SHA-256 over each returned entry's hash and key
     * @param isComplete whether the reader went on to the end of the log
     */
    @JsonTypeName("read")
    record Read(
            int member,
            int shard,
            int node,
            long sentUs,
            long completedUs,
            boolean isConfirmed,
            long presentedSize,
            String checkpoint,
            long firstIndex,
            int entryCount,
            String digest,
            boolean isComplete)
            implements Call {}

    /** A read that got a refusal or no answer. */
    @JsonTypeName("read_failed")
    record FailedRead(int member, int shard, int node, long sentUs, long completedUs, String error) implements Call {}

    /** Names the period until the next such event in the statistics. */
    @JsonTypeName("period")
    record Period(long startMillis, String cause) implements Event {}

    /** The member was made to equivocate while it led, so every shard must convict it. */
    @JsonTypeName("expected_ban")
    record ExpectedBan(int member) implements Event {}

    /** A fault began or ended at some time from {@code startMillis} to {@code endMillis}. Only BLOCKED has peers. */
    @JsonTypeName("Fault")
    @JsonNaming(PropertyNamingStrategies.LowerCamelCaseStrategy.class)
    record Fault(int member, FaultKind kind, boolean isActive, List<Integer> peers, long startMillis, long endMillis)
            implements Event {}

    /**
     * A leader sent different headers of one height.
     *
     * @param recipients the members that were sent each header, and were heard from within {@link #DELIVERY_MILLIS} of it
     */
    @JsonTypeName("equivocation")
    record Equivocation(int member, long timeMillis, List<List<Integer>> recipients) implements Event {
        /** The time in which a leader sends the chunks of a block, and hears from every connected peer. */
        public static final long DELIVERY_MILLIS = 400;
    }

    /** Misbehavior that needs no further check, such as a node that exits by itself. */
    @JsonTypeName("defect")
    record Defect(long timeMillis, String detail) implements Event {}
}
