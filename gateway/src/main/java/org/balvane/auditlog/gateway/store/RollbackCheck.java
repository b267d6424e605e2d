package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a restored store of which a later version has appended only as other producers, so that the state of its own shows nothing.
 * For each other spool producer of the member, it looks for the queue's {@link StoreTag} in the first entry that the store does not know.
 */
record RollbackCheck(
        Database database,
        AuditLogClient client,
        ProducerStream stream,
        EarlierProducers producers,
        int spool,
        int shard) {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackCheck.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** Retries until the shard has answered. The queue must have stored the final state of its earlier producer. */
    void checkProducers(StoreTag tag) throws InterruptedException {
        while (true) {
            try {
                for (ProducerId producer : stream.fetchReservedProducers(shard).get()) {
                    if (!producers.isCurrent(producer)) {
                        checkProducer(producer, tag);
                    }
                }
                return;
            } catch (IOException | VerificationException | ExecutionException e) {
                LOG.debug("Shard {}: cannot yet check the other producers of this member", shard, e);
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    private void checkProducer(ProducerId producer, StoreTag tag)
            throws IOException, VerificationException, ExecutionException, InterruptedException {
        Bytes checkedKey = new Encoder()
                .writeString("checked-sequence")
                .write(producer)
                .writeU8(spool)
                .writeU16(shard)
                .toBytes();
        Bytes checked = database.find(Table.DEFAULT, checkedKey);
        Bytes finalState = database.find(Table.DEFAULT, Progress.encodeFinalStateKey(producer, shard));
        long firstSequence = Math.max(
                checked == null ? 0 : Decoder.decode(checked, Decoder::readU64),
                finalState == null
                        ? 0
                        : Decoder.decode(finalState, ProducerState::readFrom).nextSequence());
        long endSequence = stream.fetchState(shard, producer).get().nextSequence();
        if (firstSequence >= endSequence) {
            return;
        }
        try {
            if (tag.isTagOf(client.findEntry(shard, producer, firstSequence).getLeaf())) {
                database.recordDiscontinuity();
            }
        } catch (PrunedException e) {
            // Reporting this doubt would give a false gap entry to each member with a second gateway.
            LOG.debug("Shard {}: entry {} of producer {} is pruned", shard, firstSequence, producer, e);
        }
        database.write(batch -> batch.put(
                Table.DEFAULT,
                checkedKey,
                new Encoder(Long.BYTES).writeI64(endSequence).toBytes()));
    }
}
