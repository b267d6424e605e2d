package org.balvane.auditlog.cli.append;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PipeStateTest {
    private static final Bytes KEY = Bytes.fromUtf8("k");
    private static final Bytes TAG = Bytes.fromUtf8("tag");

    @TempDir
    Path directory;

    @Test
    void interruptedAppendNeedsAStatementOnlyFromAppendsWithItsKey() throws IOException {
        Path interrupted = interruptAppend(acquireUnnamed(StartMode.UNSTATED));

        assertThatThrownBy(() -> acquireUnnamed(StartMode.UNSTATED)).hasMessageContainingAll("--resume", "--new");
        assertThatThrownBy(() -> PipeState.acquireUnnamed(directory, KEY, KEY, StartMode.UNSTATED))
                .as("a plaintext append with the key of a sealed one")
                .hasMessageContaining("--resume");
        assertThat(releaseState(PipeState.acquireUnnamed(directory, TAG, KEY, StartMode.UNSTATED)))
                .isNotEqualTo(interrupted);
        assertThat(releaseState(acquireUnnamed(StartMode.RESUME))).isEqualTo(interrupted);
    }

    @Test
    void newAppendLeavesTheInterruptedOneToItsId() throws IOException {
        Path interrupted = interruptAppend(acquireUnnamed(StartMode.UNSTATED));

        assertThat(releaseState(acquireUnnamed(StartMode.NEW))).isNotEqualTo(interrupted);
        assertThat(releaseState(acquireUnnamed(StartMode.UNSTATED))).isNotEqualTo(interrupted);
        assertThatThrownBy(() -> acquireUnnamed(StartMode.RESUME)).hasMessageContaining("no interrupted append");
        assertThat(releaseState(PipeState.acquireNamed(directory, getId(interrupted), StartMode.RESUME)))
                .isEqualTo(interrupted);
    }

    @Test
    void resumeNeverChoosesBetweenInterruptedAppends() throws IOException {
        PipeState other = PipeState.acquireNamed(directory, "other", StartMode.UNSTATED);
        Path first = interruptAppend(acquireUnnamed(StartMode.UNSTATED));
        // As an earlier release named it.
        Path second = Files.createFile(first.resolveSibling("0123456789abcdef-42.append"));
        new ResumeFiles(interruptAppend(other)).moveTo(new ResumeFiles(second));

        assertThatThrownBy(() -> acquireUnnamed(StartMode.RESUME)).hasMessageContainingAll(getId(first), getId(second));
    }

    @Test
    void idIsOneFileName() {
        assertThatThrownBy(() -> PipeState.acquireNamed(directory, "../a", StartMode.NEW))
                .hasMessageContaining("--id is '../a'");
    }

    @Test
    void resumeFilesThatRootCreatesBelongToTheOwnerOfTheDirectory() throws IOException {
        ExternalPrograms.requireRoot();
        Files.setAttribute(directory, "unix:uid", 4321);

        interruptAppend(PipeState.acquireUnnamed(directory.resolve("state"), KEY, TAG, StartMode.UNSTATED));

        try (Stream<Path> paths = Files.walk(directory)) {
            assertThat(paths)
                    .anyMatch(path -> path.toString().endsWith(".resume"))
                    .allSatisfy(path -> assertThat(Files.getAttribute(path, "unix:uid"))
                            .as("%s", path)
                            .isEqualTo(4321));
        }
    }

    private PipeState acquireUnnamed(StartMode mode) throws IOException {
        return PipeState.acquireUnnamed(directory, KEY, TAG, mode);
    }

    private static String getId(Path file) {
        return String.valueOf(file.getFileName()).replace(".append", "");
    }

    private static Path interruptAppend(PipeState pipe) throws IOException {
        try (ResumeState state = new ResumeState(new ResumeFiles(pipe.file()), true, new Origin(Hash.ZERO, 0), TAG)) {
            state.storeNumbering(0, new ProducerId(0, 0, 0), ProducerState.INITIAL);
            state.journalRecords(List.of(new AppendInput.Item(KEY, 0, 1, 2)), new long[] {1});
        }
        return releaseState(pipe);
    }

    private static Path releaseState(PipeState pipe) throws IOException {
        pipe.close();
        return pipe.file();
    }
}
