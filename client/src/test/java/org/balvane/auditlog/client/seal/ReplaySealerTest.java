package org.balvane.auditlog.client.seal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReplaySealerTest {
    private static final Entry ENTRY = new Entry(Bytes.fromUtf8("k"), Bytes.fromUtf8("a"));

    private SealingDirectory keys;
    private String stored = "";

    @BeforeEach
    void createKeys(@TempDir Path directory) throws Exception {
        keys = new SealingDirectory(directory, Version1Seals.ANY_AUTHOR);
        keys.createTagSecret();
        keys.createKeys("first");
        openSealer(stored).followRecipients(0, () -> 0);
    }

    @Test
    void everyEarlierSealingIsKeptUntilAReceiptExcludesIt() throws Exception {
        List<String> plans = new ArrayList<>();
        for (long savedEnd : new long[] {1, 1, 3}) {
            plans.add(stored);
            keys.createKeys("rotation" + plans.size());
            openSealer(stored).followRecipients(0, () -> savedEnd);
        }
        String newest = stored;

        assertThat(plans).doesNotHaveDuplicates().doesNotContain(newest);
        assertThat(findReverted(newest, 0)).isEmpty();
        assertThat(findReverted(newest, 3)).isEqualTo(plans.get(2));
        assertThat(findReverted(newest, 1)).isEqualTo(plans.get(1));
        assertThat(findReverted(plans.get(1), 1)).isEqualTo(plans.get(0));
        stored = newest;
        openSealer(newest).settleSessions(1);
        assertThat(stored).isEqualTo(newest);
        openSealer(newest).settleSessions(2);
        String settled = stored;
        assertThat(findReverted(settled, 1)).isEmpty();
        assertThat(findReverted(settled, 3)).isNotEmpty();
    }

    @Test
    void sessionWithoutAnAuthorSealsOnlyTheSavedEntries() throws Exception {
        ReplaySealer sealer = openSealer(Version1Seals.exportSession(keys).toBase64());

        sealer.followRecipients(0, () -> 1);

        assertThat(List.of(0, 1))
                .extracting(ordinal -> SealedData.namesAuthor(
                        sealer.getSession(ordinal).seal(ENTRY, ordinal).data()))
                .containsExactly(false, true);
    }

    @Test
    void secretOfARemovedRecipientsEntriesIsForgotten() throws Exception {
        String first = stored;
        keys.createKeys("second");
        openSealer(stored).followRecipients(0, () -> 2);

        openSealer(stored).forgetSessions(2);
        assertThat(stored).contains(first);
        openSealer(stored).forgetSessions(3);
        assertThat(stored).doesNotContain(first);
    }

    /** Returns the sessions that a conflict at {@code ordinal} restores, or an empty string. */
    private String findReverted(String sessions, long ordinal) throws IOException {
        return openSealer(sessions).revertSessions(ordinal) ? stored : "";
    }

    private ReplaySealer openSealer(String sessions) throws IOException {
        return new ReplaySealer(keys.createSealer(1), sessions, text -> stored = text);
    }
}
