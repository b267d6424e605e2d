package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.testkit.faults.system.Programs;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A generated test cluster, with the plan and settings of one run. Each member's host has a copy of its own. */
public record RunDirectory(Path path) {
    /**
     * What the hosts of a run share.
     *
     * @param hosts one per member, newcomers included
     * @param rate entries a second of all members together
     * @param clientCount how many members, from member 0 on, have clients
     * @param frontEndCount how many members, from member 0 on, also append through the gateway and the command
     * @param checkedLogCount how many of the members that remain, from the lowest number on, supply their own final logs
     * @param oldRoot a built checkout from which nodes start until their upgrade step, or null
     */
    public record Settings(
            List<String> hosts,
            int shardCount,
            int rate,
            int clientCount,
            int frontEndCount,
            int checkedLogCount,
            @Nullable String oldRoot) {}

    /** Generates the cluster, and the signed configurations that the plan submits. */
    public void prepareRun(Settings settings, List<Step> plan, List<String> nodeSettings) throws IOException {
        PlannedEpochs epochs = PlannedEpochs.of(this, plan);
        List<String> founderHosts = settings.hosts()
                .subList(0, settings.hosts().size() - epochs.getNewcomers().size());
        Path hostsFile = Files.write(Files.createTempFile("hosts", ".txt"), founderHosts);
        List<Object> arguments = new ArrayList<>(List.of(
                "cluster",
                "generate",
                "--directory",
                path,
                "--hosts",
                hostsFile,
                "--members",
                founderHosts.size(),
                "--shards",
                settings.shardCount(),
                "--set",
                "http_host = '0.0.0.0'"));
        nodeSettings.forEach(setting -> arguments.addAll(List.of("--set", setting)));
        // The old release starts the cluster at its own ledger version.
        Programs.runProgram(
                settings.oldRoot() == null ? Programs.getAuditlog() : Path.of(settings.oldRoot(), "bin/auditlog"),
                arguments);
        Files.delete(hostsFile);
        Files.write(
                path.resolve("plan.txt"), plan.stream().map(Step::formatLine).toList());
        JsonMapper.shared().writeValue(path.resolve("run.json"), settings);
        for (int member = 0; member < settings.frontEndCount(); member++) {
            FrontEnds.configureGateway(getMemberDirectory(member));
        }
        try {
            epochs.signAll(settings.hosts());
        } catch (VerificationException e) {
            throw new IllegalArgumentException("the plan has an invalid change: " + e.getMessage(), e);
        }
    }

    public Settings readSettings() {
        return JsonMapper.shared().readValue(path.resolve("run.json"), Settings.class);
    }

    List<Step> readPlan() throws IOException {
        return Step.readPlan(path.resolve("plan.txt"));
    }

    public Path getGenesisFile() {
        return new ClusterDirectory(path).getGenesisFile();
    }

    PlannedEpochs readEpochs() throws IOException {
        return PlannedEpochs.of(this, readPlan());
    }

    /** Returns the members whose final logs are checked. The others' histories are checked against one of those. */
    MemberSet readLogHosts() throws IOException {
        Settings settings = readSettings();
        MemberSet remaining =
                MemberSet.ofAll(settings.hosts().size()).subtract(readEpochs().getLeavers());
        return remaining.filter(member -> remaining.getRank(member) < settings.checkedLogCount());
    }

    Path getMemberDirectory(int member) {
        return new ClusterDirectory(path).getMember(member).path();
    }
}
