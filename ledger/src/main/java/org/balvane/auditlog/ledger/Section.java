package org.balvane.auditlog.ledger;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/** One separately hashed part of the encoded state, so that a block rehashes only the parts that it changes. */
final class Section {
    static final Section EMPTY = new Section(Bytes.EMPTY);

    private final Bytes bytes;
    /** Computed on first use. A data race is benign, because {@link Hash} is immutable. */
    private @Nullable Hash hash;

    Section(Bytes bytes) {
        this.bytes = bytes;
    }

    Bytes getBytes() {
        return bytes;
    }

    Hash getHash() {
        Hash result = hash;
        if (result == null) {
            result = Hash.compute(bytes);
            hash = result;
        }
        return result;
    }

    /** Returns the value of {@link Snapshot#state}: the version and tag, then the length-prefixed sections. */
    static Bytes encodeAll(List<Section> sections) {
        return Domain.LEDGER_STATE
                .createEncoder()
                .writeList(sections.stream().map(Section::getBytes).toList())
                .toBytes();
    }

    static List<Section> decodeAll(Bytes state) {
        Bytes expectedPrefix = Domain.LEDGER_STATE.createEncoder().toBytes();
        return Decoder.decode(state, decoder -> {
            Bytes prefix = decoder.readRaw(expectedPrefix.length());
            if (!prefix.equals(expectedPrefix)) {
                throw new FormatException(
                        "the version and tag are " + prefix.toHex() + "; expected " + expectedPrefix.toHex());
            }
            return decoder.readList(
                    "section",
                    6 + 3 * Limits.MAX_MEMBER_COUNT,
                    input -> new Section(
                            input.readBytes("section", Integer.MAX_VALUE).copy()));
        });
    }

    /** Returns the value of {@link LedgerSummary#stateHash}. */
    static Hash hashAll(List<Section> sections) {
        Encoder encoder = new Encoder(2 + sections.size() * Hash.LENGTH)
                .writeRaw(Domain.LEDGER_STATE.createEncoder().toBytes());
        for (Section section : sections) {
            encoder.write(section.getHash());
        }
        return Hash.compute(encoder.toBytes());
    }
}
