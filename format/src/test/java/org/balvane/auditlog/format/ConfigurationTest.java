package org.balvane.auditlog.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConfigurationTest {
    private static final int MAX_MESSAGE_BYTES = 1 << 20;
    private static final TestCluster CLUSTER = new TestCluster(45, 12);

    @Test
    void theLongestSuccessorIsSignedAndVerified() throws Exception {
        Configuration longest = createSuccessor(MAX_MESSAGE_BYTES);
        Bytes message = longest.getSignedMessage();
        int quorum = longest.getQuorum();
        MemberSignatures signatures = new MemberSignatures(
                MemberSet.ofAll(quorum),
                CLUSTER.adminKeys.stream()
                        .limit(quorum)
                        .map(key -> key.sign(message))
                        .toList());

        assertThat(message.length()).isEqualTo(MAX_MESSAGE_BYTES);
        assertThat(CLUSTER.chain
                        .extend(new SignedConfiguration(longest, signatures))
                        .getNewest())
                .isEqualTo(longest);
    }

    /** An unchecked exception in {@link ConfigurationChain#extend} would stop every replica that gets the record. */
    @Test
    void aSuccessorTooLongForTheSignatureLibraryIsMalformed() {
        MemberSignatures signatures = CLUSTER.sign(Bytes.EMPTY, 45);

        assertThatThrownBy(() -> CLUSTER.chain.extend(
                        new SignedConfiguration(createSuccessor(MAX_MESSAGE_BYTES + 1), signatures)))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining("configuration length is 1048577");
    }

    /** Fills each list within its own limit, until the signed message has {@code messageLength} bytes. */
    private static Configuration createSuccessor(int messageLength) {
        Bytes authority = Bytes.wrap(new byte[Member.MAX_CERTIFICATE_BYTES]);
        List<Member> members = CLUSTER.chain.getNewest().members().stream()
                .map(member -> new Member(
                        member.name(),
                        member.adminKey(),
                        member.signingKey(),
                        authority,
                        Collections.nCopies(12, "h".repeat(253) + ":7000")))
                .toList();
        List<Auditor> auditors = new ArrayList<>(IntStream.range(0, 99)
                .mapToObj(number -> new Auditor("auditor-" + number, authority))
                .toList());
        auditors.add(new Auditor("last", Bytes.EMPTY));
        Hash previousHash = CLUSTER.chain.getNewestHash();
        int missingLength = messageLength
                - new Configuration(1, previousHash, 12, members, auditors, List.of())
                        .getSignedMessage()
                        .length();
        ClientId client = new ClientId(0, 0);
        int clientLength = client.encode().length();
        auditors.set(99, new Auditor("last", Bytes.wrap(new byte[missingLength % clientLength])));
        return new Configuration(
                1, previousHash, 12, members, auditors, Collections.nCopies(missingLength / clientLength, client));
    }
}
