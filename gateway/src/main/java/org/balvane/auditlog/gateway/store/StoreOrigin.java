package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.TextFiles;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.jspecify.annotations.Nullable;

/**
 * What the operator has stated about a data directory before its first start. The log cannot tell a new gateway from the replacement of
 * one that has lost its entries before any was saved.
 *
 * @param configuredTag the {@code store_id} of the settings at the first start, or null if they had none
 */
public record StoreOrigin(Kind kind, @Nullable StoreTag configuredTag) implements Encodable {
    /** The ordinal is stored. */
    public enum Kind {
        /** The gateway has created the directory by itself, so it may replace a lost one. */
        UNSTATED,
        /** The member's first gateway. */
        FIRST,
        /** The member's other gateways keep their directories, or belong to the member that it has replaced. */
        ADDITIONAL
    }

    /** Holds the statement until the first start. It is empty for {@link Kind#FIRST}. */
    public static final String FILE_NAME = "new-store";

    private static final String ADDITIONAL_TEXT = "additional";
    private static final Bytes KEY = Bytes.fromUtf8("origin");

    /** Creates the data directory {@code directory}, unless it exists. */
    public static void createDirectory(Path directory) throws IOException {
        AtomicFiles.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    /** Creates {@code directory} with the statement that it replaces no other. */
    public static void declareNew(Path directory, boolean isAdditional) throws IOException {
        createDirectory(directory);
        AtomicFiles.write(directory.resolve(FILE_NAME), isAdditional ? ADDITIONAL_TEXT + "\n" : "");
    }

    /**
     * At the first start, moves the statement from {@code directory} into {@code database}. Returns null if an earlier release
     * has used the database.
     *
     * @param storeId 0 if the settings have none
     */
    public static @Nullable StoreOrigin load(Path directory, Database database, int storeId) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (database.find(Table.DEFAULT, KEY) == null && !Progress.isAnyStored(database)) {
            StoreOrigin origin = new StoreOrigin(readKind(file), storeId == 0 ? null : new StoreTag(storeId));
            database.write(batch -> batch.put(Table.DEFAULT, KEY, origin.encode()));
            database.sync();
        }
        if (Files.deleteIfExists(file)) {
            AtomicFiles.syncDirectory(directory);
        }
        Bytes stored = database.find(Table.DEFAULT, KEY);
        return stored == null ? null : Decoder.decode(stored, StoreOrigin::readFrom);
    }

    private static Kind readKind(Path file) throws IOException {
        if (Files.notExists(file)) {
            return Kind.UNSTATED;
        }
        return switch (TextFiles.read(file).toUtf8().strip()) {
            case "" -> Kind.FIRST;
            case ADDITIONAL_TEXT -> Kind.ADDITIONAL;
            default -> throw new FormatException(file + ": expected an empty file, or '" + ADDITIONAL_TEXT + "'");
        };
    }

    private static StoreOrigin readFrom(Decoder decoder) {
        Kind kind = decoder.readEnum(Kind.class);
        return new StoreOrigin(kind, decoder.getRemainingLength() == 0 ? null : StoreTag.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeEnum(kind);
        if (configuredTag != null) {
            encoder.write(configuredTag);
        }
    }
}
