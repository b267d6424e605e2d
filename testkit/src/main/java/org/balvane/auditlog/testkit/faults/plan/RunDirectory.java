package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.checker.proof.Epoch;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.testkit.faults.system.Programs;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A generated test cluster, with the plan and settings of one run. Each member's host has a copy of its own. */
public record RunDirectory(Path path) {
    /**
     * What the hosts of a run share.
     *
     * @param hosts one per member
     * @param rate entries a second of all members together
     * @param frontEndCount how many members, from member 0 on, also append through the gateway and the command
     * @param oldRoot a built checkout from which nodes start until their upgrade step, or null
     */
    public record Settings(
            List<String> hosts,
            int shardCount,
            int rate,
            int frontEndCount,
            @Nullable String oldRoot) {}

    /** Generates the cluster, and the signed configuration that the plan's key rotation submits. */
    public void prepareRun(Settings settings, List<Step> plan, List<String> nodeSettings) throws IOException {
        Path hostsFile = Files.write(Files.createTempFile("hosts", ".txt"), settings.hosts());
        List<Object> arguments = new ArrayList<>(List.of(
                "cluster",
                "generate",
                "--directory",
                path,
                "--hosts",
                hostsFile,
                "--members",
                settings.hosts().size(),
                "--shards",
                settings.shardCount(),
                "--set",
                "http_host = '0.0.0.0'"));
        nodeSettings.forEach(setting -> arguments.addAll(List.of("--set", setting)));
        Programs.runAuditlog(arguments.toArray());
        Files.delete(hostsFile);
        Files.write(
                path.resolve("plan.txt"), plan.stream().map(Step::formatLine).toList());
        JsonMapper.shared().writeValue(path.resolve("run.json"), settings);
        for (int member = 0; member < settings.frontEndCount(); member++) {
            FrontEnds.configureGateway(getMemberDirectory(member));
        }
        Files.createDirectory(getRotationDirectory());
        for (Step step : plan) {
            if (step.action() == Step.Action.ROTATE_KEYS) {
                signRotation(
                        Step.parseMembers(step.argument()), settings.hosts().size());
                break;
            }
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

    Path getRotationDirectory() {
        return path.resolve("rotation");
    }

    Path getMemberDirectory(int member) {
        return new ClusterDirectory(path).getMember(member).path();
    }

    private void signRotation(MemberSet members, int memberCount) throws IOException {
        Path proposalFile = path.resolve("proposal.json");
        List<Object> arguments = new ArrayList<>(
                List.of("configuration", "propose", "--genesis", getGenesisFile(), "--output", proposalFile));
        for (int member : members) {
            Path directory = getMemberDirectory(member);
            Programs.runAuditlog("member", "rotate", "--directory", directory, "--genesis", getGenesisFile());
            arguments.addAll(List.of("--member", member + "=" + directory.resolve("descriptor.json")));
        }
        String hash = Programs.runAuditlog(arguments.toArray()).replaceAll("(?s).*hash (\\p{XDigit}{64}).*", "$1");
        List<Path> inputFiles = List.of(proposalFile);
        for (String phase : List.of("endorse", "confirm", "sign")) {
            Path outputDirectory =
                    phase.equals("sign") ? getRotationDirectory() : Files.createDirectory(path.resolve(phase));
            List<Path> outputFiles = new ArrayList<>();
            for (int member = 0; member < Epoch.computeQuorum(memberCount); member++) {
                outputFiles.add(outputDirectory.resolve(member + ".json"));
                List<Object> command =
                        new ArrayList<>(List.of("configuration", phase, "--genesis", getGenesisFile(), "--hash", hash));
                command.addAll(List.of("--directory", getMemberDirectory(member), "--output", outputFiles.getLast()));
                command.addAll(inputFiles);
                Programs.runAuditlog(command.toArray());
            }
            inputFiles = outputFiles;
        }
    }
}
