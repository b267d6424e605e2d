package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.custody.ArchivedCatalog;
import org.balvane.auditlog.custody.CatalogRebuilder;
import org.balvane.auditlog.custody.FragmentInventory;
import org.balvane.auditlog.custody.FragmentStore;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.node.LostBranch;
import org.balvane.auditlog.node.NodeSettings;
import org.balvane.auditlog.node.SigningKeys;
import org.balvane.auditlog.storage.CopyMarker;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.LostBranchFiles;
import org.balvane.auditlog.storage.RestartFiles;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentStart;
import org.balvane.auditlog.storage.StoreListener;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "recovery", description = "Restarts a shard that has lost a quorum's disks. The node must be stopped.")
public final class RecoveryCommand {
    @Spec
    CommandSpec spec;

    static final class NodeOption {
        @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's node.toml.")
        Path settingsFile;

        NodeSettings readSettings() throws IOException {
            return NodeSettings.read(settingsFile);
        }

        Path getGenesisFile() throws IOException {
            return settingsFile.resolveSibling(readSettings().genesisFile());
        }

        Path getDataDirectory() throws IOException {
            return settingsFile.resolveSibling(readSettings().dataDirectory());
        }
    }

    @Command(name = "import", description = "Fills an empty data directory from an archive directory.")
    void importArchive(@Mixin NodeOption node, @Parameters(paramLabel = "ARCHIVE") Path archive)
            throws IOException, VerificationException {
        Path shardDirectory = archive.resolve("shards")
                .resolve(Integer.toString(node.readSettings().shard()));
        List<SegmentFile> segments = SegmentFiles.list(shardDirectory).stream()
                .filter(file -> file.range() != null)
                .toList();
        if (segments.isEmpty()) {
            throw new FormatException(shardDirectory + " holds no segment");
        }
        new RestartFiles(node.getDataDirectory()).importSegments(segments);
        Snapshot start = SegmentStart.read(segments.getLast().path()).snapshot();
        if (start != null) {
            int shard = node.readSettings().shard();
            LedgerState state = LedgerState.restore(GenesisFile.read(node.getGenesisFile()), shard, start);
            new ArchivedCatalog(new DirectoryArchive(archive), shard)
                    .restoreTo(node.getDataDirectory(), state.getRanges().coded());
        }
        printLine("imported " + segments.size() + " segments into " + node.getDataDirectory());
    }

    @Command(
            name = "report",
            description = "Writes the end of the log that the data directory proves, and lists the fragments.")
    void writeReport(
            @Mixin NodeOption node,
            @Option(names = "--output", required = true, paramLabel = "FILE") Path output,
            @Option(
                            names = "--trust-fragments",
                            description =
                                    "Do not read the fragments, which can take hours. If damaged ones hide a lost range, 'status' names it, and coding stops until another recovery.")
                    boolean trustsFragments)
            throws IOException, VerificationException {
        ConfigurationChain chain = GenesisFile.read(node.getGenesisFile());
        int shard = node.readSettings().shard();
        SurvivingLog log = readOwnLog(node, chain);
        if (log != null) {
            log.verify(chain, shard);
        }
        FragmentInventory fragments = readFragments(node, chain, !trustsFragments);
        if (log == null && fragments.holdings().isEmpty()) {
            printLine(node.getDataDirectory() + " proves nothing, so no report was written");
            return;
        }
        ProposalFile.prepareOutput(output);
        new SurvivorReport(shard, log, fragments).write(output);
        printLine("shard " + shard + ": "
                + (log == null
                        ? "only fragments"
                        : "height " + log.getTip().height() + " of term "
                                + log.getTip().term() + ", with "
                                + log.getTipHeader().treeSize() + " entries, of which "
                                + log.snapshot().header().treeSize() + " are certified"));
    }

    @Command(
            name = "start",
            description =
                    "Lets the node vote again from the signed recovery point. Run it once, before the node starts.")
    void orderRestart(
            @Mixin NodeOption node,
            @Option(
                            names = "--reports",
                            paramLabel = "DIRECTORY",
                            description =
                                    "Holds the reports of the proposal. A node whose log ends before the recovery point continues from them.")
                    @Nullable
                    Path reportDirectory,
            @Parameters(arity = "1..*", paramLabel = "SIGNED", description = "The outputs of 'configuration sign'.")
                    List<Path> files)
            throws IOException, VerificationException {
        NodeSettings settings = node.readSettings();
        ConfigurationChain known = GenesisFile.read(node.getGenesisFile());
        SignedConfiguration order = new VoteCollector(known, this::printWarning).collectSignatures(files);
        ConfigurationChain chain = known.extendAll(List.of(order));
        int epoch = order.configuration().epoch();
        RecoveryPoint point = order.configuration().extension().findRecoveryPoint(settings.shard());
        if (point == null || chain.getEpoch() > epoch) {
            throw new FormatException("epoch " + epoch + " does not restart shard " + settings.shard()
                    + ", or is not the newest; start the node as after a lost disk");
        }
        SurvivingLog stored = readOwnLog(node, chain);
        boolean isLost = stored != null && isOnLostBranch(stored.snapshot().header(), chain, point);
        SurvivingLog own = isLost ? null : stored;
        SurvivingLog reported =
                own == null || point.block().isAfter(own.getTip()) ? findPointLog(reportDirectory, chain, point) : null;
        SurvivingLog start = reported != null ? reported : own;
        String expectedReport = "--reports with a report of shard " + point.shard() + " that reaches height "
                + point.block().height() + " of term " + point.block().term();
        if (start == null) {
            throw new FormatException("this node has no log" + (isLost ? " that the recovery keeps" : "")
                    + ", so it needs " + expectedReport);
        }
        checkOwnLog(start, point, epoch);
        int startEpoch = LedgerState.restore(chain, settings.shard(), start.snapshot())
                .getConfigurations()
                .getEpoch();
        checkSigningKeys(node, chain, Math.max(startEpoch, point.block().epoch()));
        if (point.block().isAfter(start.getTip())) {
            printWarning("this copy ends before the recovery point, so the node waits for one that has it; expected "
                    + expectedReport);
        }
        if (isLost) {
            printWarning("this copy is on a branch that the recovery does not keep, so its end moves to lost-branches");
            new LostBranchFiles(node.getDataDirectory()).startMove();
        }
        LostBranch.finishMove(node.getDataDirectory(), chain, settings.shard());
        try (LogStore store = openStore(node, chain)) {
            if (own != null) {
                RangeSeries coded = LedgerState.restore(chain, settings.shard(), own.snapshot())
                        .getRanges()
                        .coded();
                if (!CatalogRebuilder.completeCatalog(node.getDataDirectory(), store.getHistory(), coded)) {
                    printWarning(
                            "this copy lacks custody certificates; coding resumes only if another survivor has them");
                }
            }
            if (reported != null) {
                reported.installIn(store);
            }
        }
        GenesisFile.writeSuccessors(node.getGenesisFile(), chain);
        new RestartFiles(node.getDataDirectory()).writeOrder(order);
        printLine("shard " + settings.shard() + " restarts from height "
                + point.block().height() + " once a quorum of such nodes runs; start this one");
    }

    /** A restart keeps no branch that an earlier recovery may have left, and none that has left the epoch of {@code point}. */
    private static boolean isOnLostBranch(BlockHeader header, ConfigurationChain chain, RecoveryPoint point) {
        int excludingEpoch = chain.findExcludingEpoch(header);
        return excludingEpoch > 0
                && (excludingEpoch < chain.getEpoch()
                        || header.epoch() > point.block().epoch()
                        || header.handover() == Handover.CONFIGURATION);
    }

    /** The keys of each epoch from {@code firstEpoch} on sign the block that ends it. */
    private static void checkSigningKeys(NodeOption node, ConfigurationChain chain, int firstEpoch) throws IOException {
        NodeSettings settings = node.readSettings();
        Path directory = node.settingsFile.resolveSibling(settings.signingKeyDirectory());
        SigningKeys keys = new SigningKeys(directory);
        keys.reload();
        for (int epoch = firstEpoch; epoch <= chain.getEpoch(); epoch++) {
            Configuration configuration = chain.getConfiguration(epoch);
            if (configuration.isVoter(settings.member())
                    && !keys.contains(
                            configuration.members().get(settings.member()).signingKey())) {
                throw new FormatException(
                        directory + " lacks the key of epoch " + epoch
                                + ", with which a quorum must close that epoch; restore it, or start the node without this command");
            }
        }
    }

    private void checkOwnLog(SurvivingLog own, RecoveryPoint point, int epoch) {
        if (own.getTip().epoch() >= epoch) {
            throw new FormatException("shard " + point.shard() + " has already restarted in epoch " + epoch);
        }
        if (own.getTip().isAfter(point.block())
                && !point.treeRoots().contains(own.getTipHeader().summary().treeRoot())) {
            printWarning(
                    "this copy reaches beyond the recovery point. The shard may keep its entries, whose receipts 'prove inclusion' must then renew");
        }
    }

    private @Nullable SurvivingLog findPointLog(
            @Nullable Path reportDirectory, ConfigurationChain chain, RecoveryPoint point) throws IOException {
        try (Stream<Path> files = reportDirectory == null ? Stream.empty() : Files.list(reportDirectory)) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                try {
                    SurvivorReport report = SurvivorReport.read(file, chain);
                    if (report.shard() == point.shard()
                            && report.log() != null
                            && report.log().getTip().equals(point.block())) {
                        return report.log();
                    }
                } catch (FormatException e) {
                    printWarning("ignored a file: " + e.getMessage());
                }
            }
        }
        return null;
    }

    private static FragmentInventory readFragments(NodeOption node, ConfigurationChain chain, boolean verifiesContent)
            throws IOException {
        NodeSettings settings = node.readSettings();

        try (FragmentStore store = settings.resolveStores(node.settingsFile)
                .createFragmentStore(chain.getOrigin(settings.shard()), settings.member())) {
            return FragmentInventory.read(node.getDataDirectory(), store, verifiesContent);
        }
    }

    /** Creates no log, so that an archive can still be imported. */
    private @Nullable SurvivingLog readOwnLog(NodeOption node, ConfigurationChain chain)
            throws IOException, VerificationException {
        Path directory = node.getDataDirectory();
        if (Files.notExists(directory)
                || (!SegmentFiles.isDataDirectory(directory)
                        && SegmentFiles.list(directory).isEmpty())) {
            return null;
        }
        try (LogStore store = openStore(node, chain)) {
            return SurvivingLog.fromDisk(
                    store.takeRecoveredState(), chain, node.readSettings().shard());
        }
    }

    /** Closing the store syncs it. */
    private LogStore openStore(NodeOption node, ConfigurationChain chain) throws IOException {
        NodeSettings settings = node.readSettings();
        new CopyMarker(node.getDataDirectory()).checkOriginal();
        StoreListener listener = new StoreListener() {
            @Override
            public void onFailure(IOException cause) {
                printWarning(cause.toString());
            }

            @Override
            public void onDamage(String description) {
                printWarning(description);
            }
        };
        return LogStore.open(
                node.getDataDirectory(),
                settings.resolveGenerationRecord(node.settingsFile),
                chain.getOrigin(settings.shard()),
                settings.member(),
                settings.segmentBytes(),
                listener);
    }

    private void printWarning(String message) {
        spec.commandLine().getErr().println("auditlog: " + message);
    }

    private void printLine(String line) {
        spec.commandLine().getOut().println(line);
    }
}
