package org.balvane.auditlog.client.seal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealingTest {
    private static final int SHARD_COUNT = 12;
    private static final Entry ENTRY =
            new Entry(Bytes.fromUtf8("Patient/MRN-4711"), Bytes.fromUtf8("read chart of MRN-4711; ".repeat(40)));

    @TempDir
    Path root;

    private SealingDirectory hospital;

    @BeforeEach
    void createHospitalKeys() throws IOException {
        hospital = createKeys("hospital");
    }

    @Test
    void opensForTheMemberAndItsAuditorOnly() throws IOException {
        SealingDirectory auditor = createKeys("auditor");
        Files.copy(auditor.getRecipientFile("auditor"), hospital.getRecipientFile("auditor"));

        Entry sealed = hospital.createSealer(SHARD_COUNT).seal(ENTRY);

        EntryView expected = new EntryView(EntryView.Seal.OPENED, ENTRY.key(), ENTRY.data());
        assertThat(open(hospital, sealed)).isEqualTo(expected);
        assertThat(open(auditor, sealed)).isEqualTo(expected);
        assertThat(open(createKeys("competitor"), sealed))
                .isEqualTo(new EntryView(EntryView.Seal.CLOSED, sealed.key(), sealed.data()));
        assertThat(sealed.encode().toUtf8()).doesNotContain("MRN-4711");
        assertThat(sealed.data().length()).isLessThan(ENTRY.data().length() / 2);
    }

    @Test
    void exportedSessionResumesOnlyForItsAuthor() throws IOException {
        Hash genesisHash = Hash.compute(Bytes.fromUtf8("genesis"));
        SealingDirectory member =
                new SealingDirectory(hospital.path(), new Author(genesisHash, 0, Bytes.fromUtf8("first")));
        SealingDirectory successor =
                new SealingDirectory(hospital.path(), new Author(genesisHash, 0, Bytes.fromUtf8("second")));
        Sealer sealer = member.createSealer(SHARD_COUNT);
        Entry sealed = sealer.seal(ENTRY, 0);
        Bytes session = sealer.exportSession();

        assertThat(member.createSealer(SHARD_COUNT).resumeSession(session).seal(ENTRY, 0))
                .isEqualTo(sealed);
        assertThatThrownBy(() -> successor.createSealer(SHARD_COUNT).resumeSession(session))
                .hasMessageContaining("another member");
    }

    @Test
    void expandsKeysAsTheJdkDoes() throws Exception {
        for (int length : new int[] {32, 64}) {
            Bytes key = Primitives.generateRandom(32);
            Bytes info = Primitives.generateRandom(length - 5);

            assertThat(Primitives.expandKey(key, info, length).toByteArray())
                    .isEqualTo(KDF.getInstance("HKDF-SHA256")
                            .deriveData(HKDFParameterSpec.expandOnly(
                                    new SecretKeySpec(key.toByteArray(), "Generic"), info.toByteArray(), length)));
        }
    }

    @Test
    void opensOldEntriesAfterARotation() throws IOException {
        Entry old = hospital.createSealer(SHARD_COUNT).seal(ENTRY);
        hospital.createKeys("next");
        Files.delete(hospital.getRecipientFile("hospital"));
        Entry recent = hospital.createSealer(SHARD_COUNT).seal(ENTRY);

        assertThat(recent.key()).isEqualTo(old.key());
        assertThat(open(hospital, old).data()).isEqualTo(ENTRY.data());
        Files.delete(hospital.path().resolve("hospital.identity"));
        assertThat(open(hospital, old).seal()).isEqualTo(EntryView.Seal.CLOSED);
        assertThat(open(hospital, recent).data()).isEqualTo(ENTRY.data());
    }

    @Test
    void runningSealerFollowsARotation() throws Exception {
        Files.setLastModifiedTime(hospital.path(), FileTime.fromMillis(0));
        Sealer sealer = hospital.createSealer(SHARD_COUNT);
        Files.delete(hospital.getRecipientFile("hospital"));
        assertThatThrownBy(() -> sealer.seal(ENTRY)).isInstanceOf(UncheckedIOException.class);

        SealingDirectory next = createKeys("next");
        Files.copy(next.getRecipientFile("next"), hospital.getRecipientFile("next"));
        Entry sealed = sealer.seal(ENTRY);

        assertThat(open(hospital, sealed).seal()).isEqualTo(EntryView.Seal.CLOSED);
        assertThat(open(next, sealed).data()).isEqualTo(ENTRY.data());
    }

    @Test
    void keepsTheShardOfAKeyButGivesEachMemberOtherTags() throws IOException {
        KeyTagger own = hospital.createTagger(SHARD_COUNT);
        KeyTagger other = createKeys("competitor").createTagger(SHARD_COUNT);
        for (int i = 0; i < 100; i++) {
            Bytes key = Bytes.fromUtf8("Patient/" + i);
            assertThat(own.computeTag(key)).isNotEqualTo(other.computeTag(key));
            assertThat(Entry.computeShard(own.computeTag(key), SHARD_COUNT))
                    .isEqualTo(Entry.computeShard(key, SHARD_COUNT));
        }
    }

    @Test
    void sealsTheLargestIncompressibleEntryForTheMostRecipients() throws IOException {
        for (int i = 1; i < SealedData.MAX_RECIPIENT_COUNT; i++) {
            hospital.createKeys("auditor-" + i);
        }
        Entry largest = new Entry(
                Primitives.generateRandom(Limits.MAX_KEY_BYTES), Primitives.generateRandom(Limits.MAX_ENTRY_BYTES));
        Sealer sealer = hospital.createSealer(SHARD_COUNT);

        Entry sealed = Decoder.decode(sealer.seal(largest).encode(), Entry::readFrom);

        assertThat(open(hospital, sealed).data()).isEqualTo(largest.data());
        assertThatThrownBy(() -> sealer.seal(sealed)).hasMessageContaining("expected 1 to 262144");
    }

    @Test
    void revealsOneEntryPerEntryKey() throws Exception {
        Sealer sealer = hospital.createSealer(SHARD_COUNT);
        SealedData first = SealedData.parse(sealer.seal(ENTRY).data());
        SealedData second = SealedData.parse(sealer.seal(ENTRY).data());

        Bytes entryKey = hospital.createOpener().findEntryKey(first);

        assertThat(first.open(entryKey, null)).isEqualTo(ENTRY);
        assertThatThrownBy(() -> second.open(entryKey, null)).hasMessageContaining("commits to");
    }

    @Test
    void resumedSealerRepeatsASealAfterARotation() throws IOException {
        Sealer original = hospital.createSealer(SHARD_COUNT);
        Bytes session = original.exportSession();
        Entry submitted = original.seal(ENTRY, 7);
        hospital.createKeys("rotated");
        Sealer resumed = hospital.createSealer(SHARD_COUNT).resumeSession(session);
        resumed.exportSession(8);

        assertThat(resumed.seal(ENTRY, 7)).isEqualTo(submitted);
        assertThat(SealedData.parse(resumed.seal(ENTRY).data()).wrappedKeys())
                .hasSize(SealedData.parse(resumed.seal(ENTRY, 7).data())
                                .wrappedKeys()
                                .size()
                        + 1);
    }

    @Test
    void newOrdinalFollowsARotationAndEarlierOnesRepeat() throws IOException {
        Files.setLastModifiedTime(hospital.path(), FileTime.fromMillis(0));
        Sealer sealer = hospital.createSealer(SHARD_COUNT);
        Entry before = sealer.seal(ENTRY, 7);
        SealingDirectory next = replaceRecipient();
        Entry after = sealer.seal(ENTRY, 8);

        assertThat(open(hospital, after).seal()).isEqualTo(EntryView.Seal.CLOSED);
        assertThat(open(next, after).data()).isEqualTo(ENTRY.data());
        for (Sealer repeating :
                List.of(sealer, hospital.createSealer(SHARD_COUNT).resumeSession(sealer.exportSession()))) {
            assertThat(repeating.seal(ENTRY, 7)).isEqualTo(before);
            assertThat(repeating.seal(ENTRY, 8)).isEqualTo(after);
        }
    }

    @Test
    void resumesTheSecretOfASingleSession() throws IOException {
        SealingSession session = hospital.createSealer(SHARD_COUNT).getCurrentSession();
        Sealer resumed = hospital.createSealer(SHARD_COUNT).resumeSession(session.exportSecret());

        assertThat(resumed.seal(ENTRY, 7)).isEqualTo(session.seal(ENTRY, 7));
        assertThat(resumed.exportSession()).isEqualTo(session.exportSecret());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newOrdinalOfAnExportedSessionIsNeverSealedForARemovedRecipient(boolean isResumed) throws IOException {
        Files.setLastModifiedTime(hospital.path(), FileTime.fromMillis(0));
        Sealer original = hospital.createSealer(SHARD_COUNT);
        Entry before = original.seal(ENTRY, 7);
        Bytes session = original.exportSession();
        SealingDirectory next = replaceRecipient();
        Sealer sealer = isResumed ? hospital.createSealer(SHARD_COUNT).resumeSession(session) : original;

        assertThatThrownBy(() -> sealer.seal(ENTRY, 8)).hasMessageContaining("exportSession(firstNewOrdinal)");
        Bytes updated = sealer.exportSession(8);
        Entry after = sealer.seal(ENTRY, 8);

        assertThat(open(hospital, after).seal()).isEqualTo(EntryView.Seal.CLOSED);
        assertThat(open(next, after).data()).isEqualTo(ENTRY.data());
        for (Sealer repeating :
                List.of(sealer, hospital.createSealer(SHARD_COUNT).resumeSession(updated))) {
            assertThat(repeating.seal(ENTRY, 7)).isEqualTo(before);
            assertThat(repeating.seal(ENTRY, 8)).isEqualTo(after);
        }
    }

    /** Returns the keys of the new recipient. */
    private SealingDirectory replaceRecipient() throws IOException {
        SealingDirectory next = createKeys("next");
        Files.copy(next.getRecipientFile("next"), hospital.getRecipientFile("next"));
        Files.delete(hospital.getRecipientFile("hospital"));
        return next;
    }

    @Test
    void copyOfASealerCannotPredictItsNextEntry() throws IOException {
        Sealer sealer = hospital.createSealer(SHARD_COUNT);

        assertThat(sealer.seal(ENTRY)).isNotEqualTo(sealer.getCurrentSession().seal(ENTRY, 0));
    }

    @Test
    void repeatsASealOnlyForTheSameSessionOrdinalAndContent() throws IOException {
        SealingSession original = hospital.createSealer(SHARD_COUNT).getCurrentSession();
        SealingSession resumed = hospital.createSealer(SHARD_COUNT).importSession(original.exportSecret());
        Entry sealed = original.seal(ENTRY, 7);
        Entry other = resumed.seal(new Entry(ENTRY.key(), Bytes.fromUtf8("other")), 7);

        assertThat(resumed.seal(ENTRY, 7))
                .isEqualTo(sealed)
                .isEqualTo(resumed.seal(ENTRY, 7))
                .isNotEqualTo(resumed.seal(ENTRY, 8));
        assertThat(SealedData.parse(other.data()).salt())
                .isNotEqualTo(SealedData.parse(sealed.data()).salt());
    }

    @Test
    void neverOpensAlteredOrTruncatedData() throws IOException {
        Entry sealed = hospital.createSealer(SHARD_COUNT).seal(ENTRY);
        Opener opener = hospital.createOpener();
        for (int i = 0; i < sealed.data().length(); i++) {
            byte[] altered = sealed.data().toByteArray();
            altered[i] ^= 1;
            for (Bytes data : List.of(Bytes.wrap(altered), sealed.data().slice(0, i))) {
                assertThat(opener.open(sealed.key(), data).data()).isEqualTo(data);
            }
        }
    }

    @Test
    void refusesToReplaceAnIdentityOrToSealForNobody() {
        assertThatThrownBy(() -> hospital.createKeys("hospital")).isInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> new SealingDirectory(root.resolve("missing")).createSealer(1))
                .hasMessageContaining("has no *.recipient file");
    }

    @Test
    void refusesACopyTargetWithAnotherMembersKeys() throws IOException {
        SealingDirectory ward = new SealingDirectory(root.resolve("ward"));
        hospital.checkCopyTarget(ward);
        hospital.copySealingKeys(ward);
        ward.createKeys("auditor");
        hospital.checkCopyTarget(ward);

        SealingDirectory successor = createKeys("successor");
        assertThatThrownBy(() -> successor.checkCopyTarget(ward)).hasMessageContaining("tag.secret is not a key");
        Files.delete(ward.path().resolve("tag.secret"));
        assertThatThrownBy(() -> successor.checkCopyTarget(ward)).hasMessageContaining("recipient is not a key");
    }

    private SealingDirectory createKeys(String name) throws IOException {
        SealingDirectory directory = new SealingDirectory(root.resolve(name), Version1Seals.ANY_AUTHOR);
        directory.createKeys(name);
        directory.createTagSecret();
        return directory;
    }

    private static EntryView open(SealingDirectory directory, Entry sealed) throws IOException {
        return directory.createOpener().open(sealed.key(), sealed.data());
    }
}
