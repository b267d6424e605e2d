package org.balvane.auditlog.cli.operations;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ErrorHandler;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.client.ClientMixin;
import org.balvane.auditlog.cli.client.StatusCommand;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.transport.api.ReleaseStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "upgrade", description = "Shows the nodes' releases, and activates a new ledger version.")
public final class UpgradeCommand {
    record Report(List<UpgradeReport> shards) {}

    @Command(name = "status", description = "Shows each node's release, ledger versions and consent.")
    int printStatus(
            @Mixin ClientMixin clientOptions, @Option(names = "--json", description = "Print JSON.") boolean json)
            throws IOException {
        try (AuditLogClient client = clientOptions.openClient(StatusCommand.CLIENT_OPTIONS)) {
            List<ShardStatus> shards = StatusCommand.fetchShards(client);
            int faultLimit = client.getConfigurations().getNewest().getFaultLimit();
            List<UpgradeReport> reports = shards.stream()
                    .map(shard -> UpgradeReport.from(shard, faultLimit))
                    .toList();
            System.out.print(
                    json
                            ? Json.format(new Report(reports))
                            : reports.stream().map(UpgradeReport::format).collect(Collectors.joining("\n")));
            StatusCommand.requireAnswer(shards);
        }
        return ExitCode.SUCCESS;
    }

    @Command(
            name = "activate",
            description = {
                "Gives this member's consent to the newest ledger version that its nodes run. It needs the member's operator.toml.",
                "A shard activates the version once all members consent. From then on no node can roll back."
            })
    int giveConsent(
            @Mixin ClientMixin clientOptions,
            @Option(
                            names = "--without",
                            paramLabel = "MEMBERS",
                            description =
                                    "Do not wait for these members, such as 3,7-9. Their nodes count as failed until they run the new release.")
                    @Nullable
                    String waivedList)
            throws IOException, InterruptedException, VerificationException {
        int member = clientOptions.readOperatorMember();
        try (AuditLogClient client = clientOptions.openClient(StatusCommand.CLIENT_OPTIONS)) {
            MemberSet waived = waivedList == null
                    ? MemberSet.EMPTY
                    : parseWaivedMembers(waivedList, client.getConfigurations().getNewest());
            setConsents(client, member, node -> new UpgradeConsent(node.newestVersion(), waived));
        }
        return ExitCode.SUCCESS;
    }

    @Command(
            name = "withdraw",
            description =
                    "Withdraws this member's consent. It needs the member's operator.toml. An active version stays active.")
    int withdrawConsent(@Mixin ClientMixin clientOptions)
            throws IOException, InterruptedException, VerificationException {
        int member = clientOptions.readOperatorMember();
        try (AuditLogClient client = clientOptions.openClient(StatusCommand.CLIENT_OPTIONS)) {
            setConsents(client, member, _ -> UpgradeConsent.NONE);
        }
        return ExitCode.SUCCESS;
    }

    private static MemberSet parseWaivedMembers(String list, Configuration configuration) {
        MemberSet waived = MemberSet.parse(list, configuration.members().size());
        int remainingCount = configuration.getVoters().subtract(waived).size();
        if (remainingCount < configuration.getQuorum()) {
            throw new FormatException("--without " + list + " leaves " + remainingCount + " members; a shard needs "
                    + configuration.getQuorum());
        }
        return waived;
    }

    private static void setConsents(
            AuditLogClient client, int member, Function<ReleaseStatus, UpgradeConsent> selectConsent)
            throws InterruptedException, VerificationException {
        List<Integer> failedShards = new ArrayList<>();
        for (int shard = 0; shard < client.getShardCount(); shard++) {
            try {
                ReleaseStatus node = client.fetchReleaseStatus(shard);
                UpgradeConsent consent = selectConsent.apply(node);
                client.setUpgradeConsent(shard, consent);
                System.out.println("shard " + shard + ": ledger version " + node.activeVersion()
                        + " is active; member " + member
                        + (consent.version() > node.activeVersion()
                                ? " consents to version " + consent.version()
                                : " consents to no later one")
                        + ", and runs release " + node.release());
            } catch (IOException e) {
                System.err.println("auditlog: shard " + shard + ": " + ErrorHandler.describe(e));
                failedShards.add(shard);
            }
        }
        if (!failedShards.isEmpty()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "the nodes of shards " + failedShards
                            + " have not confirmed the change; they must run the new release");
        }
    }
}
