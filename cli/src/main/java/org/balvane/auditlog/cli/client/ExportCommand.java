package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ErrorHandler;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.client.ExportCursor.Position;
import org.balvane.auditlog.cli.source.ClusterSource;
import org.balvane.auditlog.cli.source.LogSource;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LostEntriesException;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.UnavailableException;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "export",
        description =
                "Prints one member's verified entries of all shards as JSON Lines, and continues where its cursor file says.")
public final class ExportCommand implements Callable<Integer> {
    private static final Duration SAVE_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    @Spec
    private CommandSpec spec;

    @Mixin
    private SourceOptions sourceOptions;

    @Option(
            names = "--cursor",
            required = true,
            paramLabel = "FILE",
            description = "The position in each shard. The first run creates it.")
    private Path cursorFile;

    @Option(names = "--follow", description = "Keep printing new entries, and wait out outages.")
    private boolean follow;

    @Option(
            names = "--member",
            paramLabel = "M",
            description = "The member's name or number (default: that of the cursor or the client).")
    private @Nullable String member;

    @Option(
            names = "--allow-closed",
            description = "Print the entries that no identity opens as ciphertext, instead of stopping before them.")
    private boolean allowsClosed;

    @Option(
            names = "--skip-to",
            paramLabel = "S=I",
            showDefaultValue = Help.Visibility.NEVER,
            description = "Leave out the entries of shard S before index I, such as expired ones. Repeatable.")
    private Map<Integer, Long> firstIndexes = Map.of();

    @Override
    public Integer call() throws IOException, VerificationException, InterruptedException, ExecutionException {
        try (LogSource source = sourceOptions.openSource();
                FileChannel lock = FileChannel.open(
                        Path.of(cursorFile + ".lock"),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new CommandException(ExitCode.UNAVAILABLE, "another export uses " + cursorFile);
            }
            KeyRing keys = sourceOptions.openKeys(source);
            try (ExportOutput output = new ExportOutput(cursorFile, lock, loadCursor(source))) {
                Runtime.getRuntime().addShutdownHook(new Thread(() -> closeOnSignal(output)));
                exportShards(source, keys, output);
            }
        }
        return ExitCode.SUCCESS;
    }

    private ExportCursor loadCursor(LogSource source) throws IOException, VerificationException, InterruptedException {
        ExportCursor cursor = readOrCreateCursor(source);
        if (member != null
                && !member.equals(cursor.memberName())
                && !member.equals(Integer.toString(cursor.member()))
                && !cursor.listNames(source.fetchConfigurations(0, Integer.MAX_VALUE))
                        .contains(member)) {
            throw new FormatException(
                    "--member is " + member + ", but " + cursorFile + " is of member " + cursor.member());
        }
        for (Map.Entry<Integer, Long> first : firstIndexes.entrySet()) {
            int shard = FormatException.checkRange(
                    "the shard of --skip-to",
                    first.getKey(),
                    0,
                    cursor.positions().size() - 1);
            ConfigurationChain chain = source.fetchConfigurations(shard, Integer.MAX_VALUE);
            long firstIndex = ReadOptions.from(first.getValue()).firstIndex();
            if (firstIndex > findNextIndex(chain, cursor, shard)) {
                if (source.readEntry(shard, firstIndex) == null && source.readEntry(shard, firstIndex - 1) == null) {
                    throw new FormatException(
                            "--skip-to is " + shard + "=" + firstIndex + ", but that shard ends before this index");
                }
                cursor = cursor.withPosition(shard, new Position(firstIndex, chain.getEpoch()));
            }
        }
        return cursor;
    }

    private ExportCursor readOrCreateCursor(LogSource source)
            throws IOException, VerificationException, InterruptedException {
        ExportCursor cursor;
        try {
            cursor = ExportCursor.read(cursorFile, source.getConfigurations());
        } catch (NoSuchFileException _) {
            return ExportCursor.createStart(source.fetchConfigurations(0, Integer.MAX_VALUE), selectMember(source));
        }
        // The filter would pass no entry, and the cursor would skip them all.
        if (cursor.listNames(source.getConfigurations()).isEmpty()
                && cursor.listNames(source.fetchConfigurations(0, Integer.MAX_VALUE))
                        .isEmpty()) {
            throw new FormatException(cursorFile + ": member_name is '" + cursor.memberName() + "', but member "
                    + cursor.member() + " has not had that name in any known epoch");
        }
        return cursor;
    }

    private String selectMember(LogSource source) {
        if (member != null) {
            return member;
        }
        if (source instanceof ClusterSource cluster
                && !(cluster.client().getConfig().getIdentity() instanceof Identity.Auditor)) {
            return Integer.toString(cluster.client().getConfig().getHomeMember());
        }
        throw new FormatException("expected --member, since a new cursor for an archive or an auditor has no default");
    }

    /** Without {@code --follow}, a shard that fails lets the others finish. */
    private void exportShards(LogSource source, KeyRing keys, ExportOutput output)
            throws IOException, InterruptedException, ExecutionException {
        ExecutorCompletionService<Integer> tasks = new ExecutorCompletionService<>(Thread::startVirtualThread);
        int shardCount = output.getCursor().positions().size();
        for (int index = 0; index < shardCount; index++) {
            int shard = index;
            var _ = tasks.submit(() -> exportShard(source, keys, output, shard));
        }
        List<Future<Integer>> finished = new ArrayList<>();
        while (finished.size() < (follow ? 1 : shardCount)) {
            Future<Integer> task = tasks.poll(SAVE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            if (task != null) {
                finished.add(task);
            }
            output.saveCursor();
        }
        for (Future<Integer> task : finished) {
            task.get();
        }
    }

    private int exportShard(LogSource source, KeyRing keys, ExportOutput output, int shard)
            throws IOException, VerificationException, InterruptedException {
        while (true) {
            ExportCursor cursor = output.getCursor();
            try {
                long nextIndex = findNextIndex(source.fetchConfigurations(shard, Integer.MAX_VALUE), cursor, shard);
                if (nextIndex < cursor.positions().get(shard).nextIndex()) {
                    printWarning("shard " + shard
                            + " was restarted after a disaster: the entries that were printed from index " + nextIndex
                            + " on may be lost, and their indexes reused");
                }
                source.readMemberEntries(
                        shard,
                        new ReadOptions(nextIndex, follow, null, null),
                        cursor.member(),
                        page -> printPage(source, keys, output, page));
                return shard;
            } catch (LostEntriesException _) {
                // The next pass warns, and reads the reused indexes.
            } catch (UnavailableException | PrunedException e) {
                if (!follow || (e instanceof PrunedException pruned && pruned.isPermanent())) {
                    throw e;
                }
                printWarning("shard " + shard + ": " + e.getMessage() + "; retrying");
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    /**
     * Prints the member's entries of {@code page}. A later name of its number may be the same organization's, as after a lifted ban, or
     * another's, so the export stops before such an entry unless the client or {@code --member} has that name.
     */
    private void printPage(LogSource source, KeyRing keys, ExportOutput output, List<LogEntry> page)
            throws IOException {
        ExportCursor cursor = output.getCursor();
        List<String> names = cursor.listNames(source.getConfigurations());
        boolean isOwnClient = source instanceof ClusterSource cluster
                && !(cluster.client().getConfig().getIdentity() instanceof Identity.Auditor)
                && cluster.client().getConfig().getHomeMember() == cursor.member();
        List<String> printedNames = isOwnClient && !cursor.memberName().equals(member)
                ? names
                : names.subList(0, Math.max(names.lastIndexOf(member), names.indexOf(cursor.memberName())) + 1);
        List<LogEntry> entries = new ArrayList<>();
        long endIndex = page.getLast().getIndex() + 1;
        String successor = null;
        for (LogEntry entry : page) {
            if (entry.getLeaf().producer().member() == cursor.member()) {
                String name = entry.getMetadata().memberName();
                if (printedNames.contains(name)) {
                    entries.add(entry);
                } else if (names.contains(name)) {
                    successor = name;
                    endIndex = entry.getIndex();
                    break;
                }
            }
        }
        int shard = page.getLast().getShard();
        int epoch = page.getLast().getReceipt().certified().checkpoint().epoch();
        output.printEntries(shard, entries, loadOpener(keys, entries), new Position(endIndex, epoch));
        if (successor != null) {
            throw new FormatException("from index " + endIndex + " of shard " + shard + " on, member " + cursor.member()
                    + " is '" + successor + "' instead of '" + cursor.memberName() + "'; give --member " + successor
                    + " to continue with its entries");
        }
    }

    private static long findNextIndex(ConfigurationChain chain, ExportCursor cursor, int shard) {
        Position position = cursor.positions().get(shard);
        return chain.computeRetainedSize(shard, position.epoch(), position.nextIndex());
    }

    /** Reads the identities again for each page, so that a feed follows their rotation. */
    private Opener loadOpener(KeyRing keys, List<LogEntry> entries) throws IOException {
        if (entries.stream().noneMatch(entry -> Entry.isSealed(entry.getData()))) {
            return Opener.EMPTY;
        }
        Opener opener = keys.createOpener();
        for (LogEntry entry : entries) {
            if (!allowsClosed && opener.isClosed(entry.getData())) {
                throw new FormatException("shard " + entry.getShard() + ", index " + entry.getIndex()
                        + " is sealed; expected an identity that opens it in the client's or a --sealing-directory,"
                        + " or --allow-closed");
            }
        }
        return opener;
    }

    private void closeOnSignal(ExportOutput output) {
        try {
            output.close();
        } catch (IOException e) {
            printWarning("cannot save the cursor: " + ErrorHandler.describe(e));
        }
    }

    private void printWarning(String text) {
        spec.commandLine().getErr().println("warning: " + text);
    }
}
