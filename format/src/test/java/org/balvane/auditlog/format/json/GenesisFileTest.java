package org.balvane.auditlog.format.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.balvane.auditlog.format.Auditor;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Mutations;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GenesisFileTest {
    private final TestCluster cluster = new TestCluster(4, 2);
    private ConfigurationChain chain;
    private Path genesisFile;
    private Path successorsFile;

    @BeforeEach
    void writeChain(@TempDir Path directory) throws Exception {
        Configuration next = new Configuration(
                1,
                cluster.chain.getNewestHash(),
                2,
                cluster.chain.getNewest().members(),
                List.of(new Auditor("regulator", Bytes.fromUtf8("certificate"))),
                List.of(new ClientId(2, 7)));
        chain = cluster.chain.extend(new SignedConfiguration(
                next,
                new MemberSignatures(
                        MemberSet.ofAll(3),
                        cluster.adminKeys.stream()
                                .limit(3)
                                .map(key -> key.sign(next.getSignedMessage()))
                                .toList())));
        genesisFile = directory.resolve("genesis.json");
        successorsFile = directory.resolve(GenesisFile.SUCCESSORS_FILE_NAME);
        GenesisFile.write(genesisFile, chain);
    }

    @Test
    void readsSuccessorsIfPresent() throws IOException {
        assertThat(GenesisFile.read(genesisFile).getSuccessors()).isEqualTo(chain.getSuccessors());
        Files.delete(successorsFile);
        assertThat(GenesisFile.read(genesisFile).getNewestHash()).isEqualTo(chain.getGenesisHash());
    }

    @Test
    void rejectsAnEditedConfiguration() throws IOException {
        Files.writeString(successorsFile, Files.readString(successorsFile).replace("regulator", "outsider"));
        assertThatThrownBy(() -> GenesisFile.read(genesisFile))
                .hasMessageContaining("the signature of member 0 is invalid");
        Files.writeString(genesisFile, Files.readString(genesisFile).replace(":9001", ":9999"));
        assertThatThrownBy(() -> GenesisFile.read(genesisFile))
                .hasMessageContaining("do not follow from the configuration");
    }

    @Test
    void damagedFilesAreRejectedOrEquivalent() throws IOException {
        Random random = new Random(1);
        for (Path file : List.of(genesisFile, successorsFile)) {
            byte[] original = Files.readAllBytes(file);
            for (int i = 0; i < 500; i++) {
                Files.write(file, Mutations.mutate(Bytes.wrap(original), random).toByteArray());
                ConfigurationChain parsed;
                try {
                    parsed = GenesisFile.read(genesisFile);
                } catch (FormatException rejected) {
                    continue;
                }
                assertThat(parsed.getNewestHash()).isEqualTo(chain.getNewestHash());
            }
            Files.write(file, original);
        }
    }

    @Test
    void unreadableSuccessorsAreNotTakenForAbsent() throws IOException {
        Files.delete(successorsFile);
        Files.createSymbolicLink(successorsFile, successorsFile);

        assertThatThrownBy(() -> GenesisFile.read(genesisFile)).isInstanceOf(IOException.class);
    }
}
