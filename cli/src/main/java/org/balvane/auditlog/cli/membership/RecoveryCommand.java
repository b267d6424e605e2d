package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.LedgerUpgrade;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.ledger.LedgerRule;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.node.NodeSettings;
import org.balvane.auditlog.node.SigningKeys;
import org.balvane.auditlog.storage.CopyMarker;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.RecoveredState;
import org.balvane.auditlog.storage.RestartFiles;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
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
    void importArchive(@Mixin NodeOption node, @Parameters(paramLabel = "ARCHIVE") Path archive) throws IOException {
        Path shardDirectory = archive.resolve("shards")
                .resolve(Integer.toString(node.readSettings().shard()));
        List<SegmentFile> segments = SegmentFiles.list(shardDirectory).stream()
                .filter(file -> file.range() != null)
                .toList();
        if (segments.isEmpty()) {
            throw new FormatException(shardDirectory + " holds no segment");
        }
        new RestartFiles(node.getDataDirectory()).importSegments(segments);
        printLine("imported " + segments.size() + " segments into " + node.getDataDirectory());
    }

    @Command(name = "report", description = "Writes the highest checkpoint and lock that the data directory proves.")
    void writeReport(
            @Mixin NodeOption node, @Option(names = "--output", required = true, paramLabel = "FILE") Path output)
            throws IOException, VerificationException {
        SurvivorReport report = readReport(node, GenesisFile.read(node.getGenesisFile()));
        if (report == null) {
            printLine(node.getDataDirectory() + " proves nothing, so no report was written");
            return;
        }
        ProposalFile.prepareOutput(output);
        report.write(output);
        printLine("shard " + report.getShard() + ": height " + report.getTip().height() + " of term "
                + report.getTip().term() + ", with " + report.getTipHeader().treeSize() + " entries, of which "
                + report.checkpoint().header().treeSize() + " are certified");
    }

    @Command(
            name = "start",
            description =
                    "Lets the node vote again from the signed recovery point. Run it once, before the node starts.")
    void orderRestart(
            @Mixin NodeOption node,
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
        checkSigningKeys(node, List.of(chain.getConfiguration(epoch - 1), order.configuration()));
        SurvivorReport own = readReport(node, chain);
        if (own != null && own.getTip().epoch() >= epoch) {
            throw new FormatException("shard " + settings.shard() + " has already restarted in epoch " + epoch);
        }
        if (own != null
                && own.getTip().isAfter(point.block())
                && !point.treeRoots().contains(own.getTipHeader().summary().treeRoot())) {
            printWarning(
                    "this copy reaches beyond the recovery point. The shard may keep its entries, whose receipts 'prove inclusion' must then renew");
        }
        GenesisFile.writeSuccessors(node.getGenesisFile(), chain);
        new RestartFiles(node.getDataDirectory()).writeOrder(order);
        printLine("shard " + settings.shard() + " restarts from height "
                + point.block().height() + " once a quorum of such nodes runs; start this one");
    }

    /** The old keys sign the block that ends their epoch. */
    private static void checkSigningKeys(NodeOption node, List<Configuration> configurations) throws IOException {
        NodeSettings settings = node.readSettings();
        Path directory = node.settingsFile.resolveSibling(settings.signingKeyDirectory());
        SigningKeys keys = new SigningKeys(directory);
        keys.reload();
        for (Configuration configuration : configurations) {
            if (configuration.isVoter(settings.member())
                    && !keys.contains(
                            configuration.members().get(settings.member()).signingKey())) {
                throw new FormatException(directory + " lacks the key of epoch " + configuration.epoch());
            }
        }
    }

    private @Nullable SurvivorReport readReport(NodeOption node, ConfigurationChain chain)
            throws IOException, VerificationException {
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
        try (LogStore store = LogStore.open(
                node.getDataDirectory(),
                chain.getOrigin(settings.shard()),
                settings.member(),
                settings.segmentBytes(),
                listener)) {
            RecoveredState state = store.takeRecoveredState();
            SurvivorReport report = SurvivorReport.fromDisk(state);
            if (report != null) {
                checkLedgerVersion(state, chain, settings.shard());
            }
            return report;
        }
    }

    private static void checkLedgerVersion(RecoveredState state, ConfigurationChain chain, int shard)
            throws VerificationException {
        LedgerState start = state.snapshot() == null
                ? LedgerState.createGenesis(chain, shard)
                : LedgerState.restore(chain, shard, state.snapshot());
        int version = state.blocks().stream()
                .flatMap(block -> block.payload().records().stream())
                .mapToInt(record -> record instanceof LedgerUpgrade upgrade ? upgrade.version() : 0)
                .reduce(start.getVersion(), Math::max);
        if (!LedgerRule.CONFIGURATION_EXTENSION.isActiveIn(version)) {
            throw new FormatException(
                    "this copy of shard " + shard + " is at ledger version " + version + "; a restart needs version 4");
        }
    }

    private void printWarning(String message) {
        spec.commandLine().getErr().println("auditlog: " + message);
    }

    private void printLine(String line) {
        spec.commandLine().getOut().println(line);
    }
}
