package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.balvane.auditlog.client.lookup.Lookup;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.Omission;
import org.balvane.auditlog.client.lookup.SearchableLog;
import org.balvane.auditlog.client.lookup.ShardSearch;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;

final class LookupFailureTest {
    /** Two empty shards, of which that of the key, or else the other, does not answer. */
    private record FailingLog(ConfigurationChain chain, boolean failsInKeyShard) implements SearchableLog {
        @Override
        public ConfigurationChain getConfigurations() {
            return chain;
        }

        @Override
        public void searchShard(ShardSearch search) throws IOException {
            if (search.isKeyShard() == failsInKeyShard) {
                throw new UnavailableException("no quorum");
            }
        }
    }

    @Test
    void anotherShardThatDoesNotAnswerIsAnOmission() throws Exception {
        assertThat(runLookup(false).omissions()).extracting(Omission::kind).containsExactly(Omission.Kind.UNAVAILABLE);
    }

    @Test
    void aLookupFailsWithoutTheShardOfItsKey() {
        assertThatThrownBy(() -> runLookup(true)).isInstanceOf(UnavailableException.class);
    }

    private static LookupVerdict runLookup(boolean failsInKeyShard) throws Exception {
        return Lookup.findMatches(
                new FailingLog(new TestCluster(4, 2).chain, failsInKeyShard),
                LookupQuery.forKeys(Bytes.fromUtf8("key")),
                new KeyRing(List.of()),
                _ -> {});
    }
}
