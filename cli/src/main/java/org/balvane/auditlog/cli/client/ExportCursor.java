package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.Json;

/**
 * The content of the cursor file of {@code export}.
 *
 * @param memberName tells the member from another organization with its number
 * @param nextIndexes by shard, the index before which every entry of the member has been printed
 */
record ExportCursor(int version, String genesisHash, int member, String memberName, List<Long> nextIndexes) {
    static ExportCursor createStart(ConfigurationChain chain, int member) {
        FormatException.checkRange(
                "--member", member, 0, chain.getNewest().members().size() - 1);
        return new ExportCursor(
                Domain.FORMAT_VERSION,
                chain.getGenesisHash().toString(),
                member,
                chain.getNewest().members().get(member).name(),
                Collections.nCopies(chain.getNewest().shardCount(), 0L));
    }

    static ExportCursor read(Path file, ConfigurationChain chain) throws IOException {
        ExportCursor cursor = Json.read(file, ExportCursor.class);
        Json.checkVersion(cursor.version());
        if (!cursor.genesisHash().equals(chain.getGenesisHash().toString())) {
            throw new FormatException(file + " is of the cluster with genesis hash " + cursor.genesisHash()
                    + "; expected " + chain.getGenesisHash());
        }
        int shardCount = chain.getNewest().shardCount();
        FormatException.checkRange(
                file + ": the length of next_indexes", cursor.nextIndexes().size(), shardCount, shardCount);
        return cursor;
    }

    ExportCursor withNextIndex(int shard, long nextIndex) {
        List<Long> indexes = new ArrayList<>(nextIndexes);
        indexes.set(shard, nextIndex);
        return new ExportCursor(version, genesisHash, member, memberName, indexes);
    }
}
