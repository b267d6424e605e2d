package org.balvane.auditlog.cli.operations;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.gateway.GatewayFiles;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.balvane.auditlog.gateway.ServerTls;
import org.balvane.auditlog.gateway.source.LastingProblems;
import org.balvane.auditlog.gateway.source.SourceDirectory;

/** The checks of a gateway that need no cluster. */
final class GatewayChecks {
    private final GatewayFiles files;

    GatewayChecks(GatewayFiles files) {
        this.files = files;
    }

    void run(CheckReport report) throws InterruptedException {
        ClientConfig client = files.client();
        report.run(
                "settings",
                () -> "member " + client.getHomeMember() + " of cluster "
                        + client.getConfigurations().getGenesisHash() + ", "
                        + files.settings().callers().size() + " callers, "
                        + files.settings().files().size() + " file sources");
        report.run("sealing", () -> {
            if (files.settings().plaintext()) {
                throw new CheckReport.Warning("plaintext is true, so every member can read the entries");
            }
            return "entries are sealed for " + client.getSealingDirectory().listRecipients();
        });
        report.run("certificate", () -> CheckReport.checkExpiry(client.getTlsExpiry()));
        List<ServerTls> listeners = files.listServerTls();
        if (!listeners.isEmpty()) {
            report.run(
                    "listener",
                    () -> CheckReport.checkExpiry(listeners.getFirst().getExpiry()));
        }
        report.run("disk", () -> CheckReport.checkDisk(files.getDataDirectory()));
        report.run(
                "ownership",
                () -> ServiceAccountChecks.checkOwnership(files.getDataDirectory(), files.listInputPaths()));
        for (FileSource source : files.settings().files()) {
            report.run("files", () -> checkFiles(source));
            report.run("append-only", () -> checkAppendOnly(source));
        }
        report.run("sources", this::checkRunningSources);
    }

    private String checkFiles(FileSource source) throws IOException {
        int fileCount = new SourceDirectory(files.file(), source).checkFiles();
        if (fileCount == 0) {
            throw new CheckReport.Warning(
                    source.name() + ": no file in " + source.directory() + " matches " + source.pattern());
        }
        String account = System.getProperty("user.name");
        String finding = source.name() + ": the account " + account + " can read all " + fileCount + " files";
        Path dataDirectory = files.getDataDirectory();
        String owner = Files.getOwner(Files.exists(dataDirectory) ? dataDirectory : files.file())
                .getName();
        if (!owner.equals(account)) {
            throw new CheckReport.Warning(
                    finding + ", but the gateway belongs to " + owner + "; run the check as that account");
        }
        return finding;
    }

    private String checkAppendOnly(FileSource source) throws IOException {
        List<String> names = new SourceDirectory(files.file(), source).listTruncatableFiles();
        if (!names.isEmpty()) {
            throw new CheckReport.Warning(source.name() + ": a writer can truncate "
                    + SourceDirectory.summarizeProblems(names)
                    + " before the gateway has read a record; 'chattr +a' prevents that");
        }
        return source.name() + ": no file can be truncated";
    }

    private String checkRunningSources() throws IOException {
        List<String> problems = LastingProblems.readReport(files.getDataDirectory());
        if (problems == null) {
            throw new CheckReport.Warning("not checked, because the gateway is not running");
        }
        if (!problems.isEmpty()) {
            throw new IOException(SourceDirectory.summarizeProblems(problems));
        }
        return "the running gateway reports no unreadable file and no refused sender";
    }
}
