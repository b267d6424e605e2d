package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.node.NodeSettings;
import org.balvane.auditlog.testkit.faults.disk.DataFiles;
import org.balvane.auditlog.testkit.faults.disk.DiskImage;
import org.balvane.auditlog.testkit.liar.Conspiracy;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.liar.LyingNodeMain;

/** The faults of processes and disks that schedules and plans share. Each hits the members' nodes in all shards. */
public final class FaultInjector {
    private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

    /** A change to the disk of one node. */
    public interface Change<T> {
        void apply(T target) throws IOException, InterruptedException;
    }

    private final LocalCluster cluster;
    private final FaultState state;
    private final Path backupDirectory;

    public FaultInjector(LocalCluster cluster, FaultState state, Path backupDirectory) {
        this.cluster = cluster;
        this.state = state;
        this.backupDirectory = backupDirectory;
    }

    public List<NodeId> getNodes(MemberSet members) {
        return cluster.selectNodes(node -> members.contains(node.member()));
    }

    /** Returns once the nodes listen, which is before they have recovered. */
    void start(MemberSet members) throws IOException, InterruptedException, TimeoutException {
        resume(members);
        recordStart(members);
        // Faults are recorded by member, so a member's nodes start together. P8's time then begins with the quorum.
        List<NodeId> starting = new ArrayList<>(getNodes(members));
        starting.sort(Comparator.comparingInt(NodeId::member));
        cluster.start(starting, createStartListener(state, starting));
    }

    /** Returns a listener that ends the fault STARTING of each member once all its {@code nodes} listen. */
    static ObjIntConsumer<NodeId> createStartListener(FaultState state, List<NodeId> nodes) {
        List<NodeId> starting = new ArrayList<>(nodes);
        return (listening, _) -> {
            starting.remove(listening);
            if (starting.stream().noneMatch(node -> node.member() == listening.member())) {
                state.setFault(FaultKind.STARTING, MemberSet.of(listening.member()), false);
            }
        };
    }

    /** Launches the members that are down, and does not wait. The caller ends their fault STARTING. */
    public void launch(MemberSet members) throws IOException {
        for (NodeId node : getNodes(recordStart(members))) {
            cluster.launch(node);
        }
    }

    public void kill(MemberSet members) throws IOException, InterruptedException {
        state.setFault(FaultKind.DOWN, members, true, () -> cluster.kill(getNodes(members)));
        state.setFault(FaultKind.PAUSED, members, false);
    }

    /** Sends SIGTERM, which a paused node is resumed to handle. */
    public void stop(MemberSet members) throws IOException, InterruptedException {
        state.setFault(FaultKind.DOWN, members, true, () -> {
            state.setFault(FaultKind.PAUSED, members, false);
            if (!cluster.stop(getNodes(members), STOP_TIMEOUT)) {
                state.recordDefect("a node of members " + members + " did not exit after SIGTERM");
            }
        });
    }

    public void pause(MemberSet members) throws IOException, InterruptedException {
        MemberSet running = members.intersect(state.getRunning());
        state.setFault(FaultKind.PAUSED, running, true, () -> cluster.pause(getNodes(running)));
    }

    public void resume(MemberSet members) throws IOException, InterruptedException {
        MemberSet paused = members.intersect(state.getMembers(FaultKind.PAUSED));
        state.setFault(FaultKind.PAUSED, paused, false, () -> cluster.resume(getNodes(paused)));
    }

    /** Pauses each member in turn while its files are copied, as a disk snapshot would see them. */
    public void backUp(MemberSet members) throws IOException, InterruptedException {
        for (int member : members) {
            MemberSet running = MemberSet.of(member).intersect(state.getRunning());
            pause(running);
            changeFiles(MemberSet.of(member), DataFiles::backUp);
            resume(running);
        }
    }

    /** Kills the nodes and applies a change that loses synced data. */
    public void replaceData(MemberSet members, Change<DataFiles> change) throws IOException, InterruptedException {
        kill(members);
        state.setFault(FaultKind.RECOVERING, members, true, () -> changeFiles(members, change));
    }

    /** Rolls the nodes back as an image of the whole machine does, which they cannot detect. */
    public void restoreBackups(MemberSet members) throws IOException, InterruptedException {
        replaceData(members, DataFiles::restoreBackup);
        for (NodeId node : getNodes(members)) {
            Path settingsFile = cluster.getDirectory().getMember(node.member()).getNodeSettingsFile(node.shard());
            Files.deleteIfExists(NodeSettings.read(settingsFile).resolveGenerationRecord(settingsFile));
        }
    }

    public void cutPower(MemberSet members) throws IOException, InterruptedException {
        kill(members);
        changeImages(members, DiskImage::discardUnsyncedWrites);
        changeImages(members, DiskImage::remount);
    }

    public void changeFiles(MemberSet members, Change<DataFiles> change) throws IOException, InterruptedException {
        for (NodeId node : getNodes(members)) {
            change.apply(getFiles(node));
        }
    }

    public void changeImages(MemberSet members, Change<DiskImage> change) throws IOException, InterruptedException {
        changeFiles(members, files -> change.apply(new DiskImage(files.directory())));
    }

    /** Replaces the lies of {@code members}, which collude with {@code liars}. Their victim is the lowest honest member. */
    public void writeLies(MemberSet members, MemberSet liars, Set<Lie> lies) throws IOException {
        int victim = cluster.getNodes().stream()
                .mapToInt(NodeId::member)
                .filter(member -> !liars.contains(member))
                .min()
                .orElse(0);
        Conspiracy conspiracy =
                new Conspiracy(lies, IntStream.of(liars.toArray()).boxed().toList(), victim);
        for (int member : members) {
            LyingNodeMain.writeControlFile(cluster.getDirectory().getMember(member), conspiracy);
        }
    }

    DataFiles getFiles(NodeId node) {
        return new DataFiles(
                cluster.getDirectory().getMember(node.member()).getDataDirectory(node.shard()),
                backupDirectory.resolve("backup-" + node.member() + "-" + node.shard()));
    }

    /** Returns those of {@code members} that were down. */
    private MemberSet recordStart(MemberSet members) {
        MemberSet stopped = members.intersect(state.getMembers(FaultKind.DOWN));
        state.setFault(FaultKind.STARTING, stopped, true);
        state.setFault(FaultKind.DOWN, stopped, false);
        return stopped;
    }
}
