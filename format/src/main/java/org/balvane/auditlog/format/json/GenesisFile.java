package org.balvane.auditlog.format.json;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.VerifierKey;

/** {@code genesis.json}, and the signed successors in {@code configurations.json} beside it. */
public final class GenesisFile {
    public static final String SUCCESSORS_FILE_NAME = "configurations.json";

    record Genesis(int version, ConfigurationJson configuration, List<Shard> shards) {}

    record Shard(String origin, List<String> verifierKeys) {}

    record Successors(int version, SuccessorsJson configurations) {}

    private GenesisFile() {}

    /** Reads genesis and, if their file exists, the successors. Content that does not verify is a FormatException. */
    public static ConfigurationChain read(Path genesisFile) throws IOException {
        Genesis genesis = Json.read(genesisFile, Genesis.class);
        ConfigurationChain chain;
        try {
            Json.checkVersion(genesis.version());
            chain = ConfigurationChain.fromGenesis(genesis.configuration().toConfiguration());
        } catch (FormatException e) {
            throw new FormatException(genesisFile + ": " + e.getMessage(), e);
        }
        if (!genesis.shards().equals(listShards(chain.getNewest()))) {
            throw new FormatException(
                    genesisFile + ": the origins or verifier_keys do not follow from the configuration");
        }
        Path successorsFile = genesisFile.resolveSibling(SUCCESSORS_FILE_NAME);
        Successors successors;
        try {
            successors = Json.read(successorsFile, Successors.class);
        } catch (NoSuchFileException _) {
            return chain;
        }
        Json.checkVersion(successors.version());
        try {
            return chain.extendAll(successors.configurations().toSuccessors());
        } catch (VerificationException e) {
            throw new FormatException(successorsFile + ": " + e.getMessage(), e);
        }
    }

    /** Writes genesis and, if {@code chain} has any, the successors. */
    public static void write(Path genesisFile, ConfigurationChain chain) throws IOException {
        Configuration genesis = chain.getConfiguration(0);
        Json.write(
                genesisFile, new Genesis(Domain.FORMAT_VERSION, ConfigurationJson.from(genesis), listShards(genesis)));
        if (chain.getEpoch() > 0) {
            writeSuccessors(genesisFile, chain);
        }
    }

    /** Replaces the successors beside {@code genesisFile} and leaves that file unchanged. */
    public static void writeSuccessors(Path genesisFile, ConfigurationChain chain) throws IOException {
        Json.write(genesisFile.resolveSibling(SUCCESSORS_FILE_NAME), listSuccessors(chain));
    }

    /** Returns the content of the file of successors. */
    public static String formatSuccessors(ConfigurationChain chain) {
        return Json.format(listSuccessors(chain));
    }

    private static Successors listSuccessors(ConfigurationChain chain) {
        return new Successors(Domain.FORMAT_VERSION, SuccessorsJson.fromChain(chain, chain.getEpoch()));
    }

    private static List<Shard> listShards(Configuration genesis) {
        ConfigurationChain chain = ConfigurationChain.fromGenesis(genesis);
        return IntStream.range(0, genesis.shardCount())
                .mapToObj(shard -> new Shard(
                        chain.getOrigin(shard).toString(),
                        VerifierKey.listKeys(chain.getCommittee(shard)).stream()
                                .map(VerifierKey::toString)
                                .toList()))
                .toList();
    }
}
