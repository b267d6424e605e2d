package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.json.Json;

/**
 * The content of the cursor file of {@code export}.
 *
 * @param memberName tells the member from another organization with its number
 * @param positions by shard
 */
record ExportCursor(int version, String genesisHash, int member, String memberName, List<Position> positions) {
    /** Every entry of the member before {@code nextIndex} has been printed, as the log was in {@code epoch}. */
    record Position(long nextIndex, int epoch) {}

    static ExportCursor createStart(ConfigurationChain chain, String nameOrNumber) {
        for (int epoch = chain.getEpoch(); epoch >= 0; epoch--) {
            List<Member> members = chain.getConfiguration(epoch).members();
            for (int member = 0; member < members.size(); member++) {
                if (nameOrNumber.equals(members.get(member).name()) || nameOrNumber.equals(Integer.toString(member))) {
                    return createStart(chain, member, members.get(member).name());
                }
            }
        }
        throw new FormatException("--member is '" + nameOrNumber + "'; expected a member's name or a number below "
                + chain.getNewest().members().size());
    }

    private static ExportCursor createStart(ConfigurationChain chain, int member, String name) {
        return new ExportCursor(
                Domain.FORMAT_VERSION,
                chain.getGenesisHash().toString(),
                member,
                name,
                Collections.nCopies(chain.getNewest().shardCount(), new Position(0, 0)));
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
                file + ": the length of positions", cursor.positions().size(), shardCount, shardCount);
        return cursor;
    }

    /** Returns {@code memberName} and the later names of its number, in order, or nothing if that never had the name. */
    List<String> listNames(ConfigurationChain chain) {
        return IntStream.rangeClosed(0, chain.getEpoch())
                .mapToObj(epoch -> chain.getConfiguration(epoch).members())
                .filter(members -> member >= 0 && member < members.size())
                .map(members -> members.get(member).name())
                .dropWhile(name -> !name.equals(memberName))
                .toList();
    }

    ExportCursor withPosition(int shard, Position position) {
        List<Position> changed = new ArrayList<>(positions);
        changed.set(shard, position);
        return new ExportCursor(version, genesisHash, member, memberName, changed);
    }
}
