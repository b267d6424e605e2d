package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What passes between the two shards of a cluster of eight processes. */
final class CrossShardIT {
    private static final int MEMBER_COUNT = 4;

    private LocalCluster cluster;
    private AuditLogClient client;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.startNew(directory, MEMBER_COUNT, 2, LaunchHooks.NONE);
        client = PlaintextClients.openClient(cluster.getDirectory().getMember(0).getClientFile());
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
        client.close();
    }

    private SavedEntry appendEntry(int shard) throws Exception {
        Bytes key = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> Bytes.fromUtf8("key-" + index))
                .filter(candidate -> client.computeShard(candidate) == shard)
                .findFirst()
                .orElseThrow();
        return client.append(new Entry(key, Bytes.fromUtf8("entry"))).get(1, TimeUnit.MINUTES);
    }

    @Test
    void shardAnchorsTheOtherEvenIfItsLeadersSiblingIsDown() throws Exception {
        int leader =
                cluster.getProbe(new NodeId(0, 1)).readHealth().orElseThrow().leader();
        cluster.kill(List.of(new NodeId(leader, 0)));
        appendEntry(0);

        waitUntil(
                "shard 1 has anchored the entry of shard 0",
                () -> cluster.getProbe(new NodeId(leader, 1))
                        .readMetrics()
                        .contains("auditlog_anchored_tree_size{shard=\"0\"} 1.0"));
    }

    @Test
    void keyRotationSubmittedToOneShardReachesBothWithoutARestart() throws Exception {
        cluster.kill(cluster.selectNodes(node -> node.member() == 3));
        client.submitConfiguration(0, rotateSigningKey(1));

        for (int shard = 0; shard < 2; shard++) {
            int currentShard = shard;
            waitUntil(
                    "shard " + shard + " is in epoch 1",
                    () -> appendEntry(currentShard).getCheckpoint().checkpoint().epoch() == 1);
        }
        waitUntil(
                "configurations.json has epoch 1",
                () -> GenesisFile.read(cluster.getDirectory().getGenesisFile()).getEpoch() == 1);
        assertThat(appendEntry(1).getCheckpoint().signatures().signers()).isEqualTo(MemberSet.of(0, 1, 2));
    }

    private SignedConfiguration rotateSigningKey(int number) throws IOException {
        Ed25519 newKey = Ed25519.generate();
        MemberDirectory directory = cluster.getDirectory().getMember(number);
        directory.addSigningKey(newKey);
        ConfigurationChain chain = client.getConfigurations();
        List<Member> members = new ArrayList<>(chain.getNewest().members());
        Member old = members.get(number);
        members.set(
                number,
                new Member(old.name(), old.adminKey(), newKey.getPublicKey(), old.tlsAuthority(), old.addresses()));
        Configuration next = new Configuration(1, chain.getNewestHash(), 2, members, List.of(), List.of());
        List<Signature> signatures = new ArrayList<>();
        for (int member = 0; member < MEMBER_COUNT; member++) {
            signatures.add(
                    cluster.getDirectory().getMember(member).readAdminKey().sign(next.getSignedMessage()));
        }
        return new SignedConfiguration(next, new MemberSignatures(MemberSet.ofAll(MEMBER_COUNT), signatures));
    }
}
