package org.balvane.auditlog.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.Json;

/** The files of a test cluster. They refer to each other by relative paths, so the directory can be moved. */
public record ClusterDirectory(Path path) {
    public record Placement(NodeId node, String host) {}

    /** The content of {@code cluster.json}, which is written last and so marks the directory as complete. */
    public record Manifest(int version, List<String> jvmOptions, List<Placement> placements) {}

    public ClusterDirectory {
        path = path.toAbsolutePath();
    }

    public boolean isGenerated() {
        return Files.exists(getManifestFile());
    }

    public Path getGenesisFile() {
        return path.resolve("genesis.json");
    }

    public MemberDirectory getMember(int member) {
        return new MemberDirectory(path.resolve("members").resolve(Integer.toString(member)));
    }

    Manifest readManifest() throws IOException {
        if (!isGenerated()) {
            throw new FormatException(path + " is not a cluster directory: it has no cluster.json");
        }
        Manifest manifest = Json.read(getManifestFile(), Manifest.class);
        Json.checkVersion(manifest.version());
        return manifest;
    }

    void writeManifest(List<String> jvmOptions, List<Placement> placements) throws IOException {
        Json.write(getManifestFile(), new Manifest(Domain.FORMAT_VERSION, jvmOptions, placements));
    }

    private Path getManifestFile() {
        return path.resolve("cluster.json");
    }
}
