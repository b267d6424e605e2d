package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.UnavailableException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.transport.api.CeremonyFile;
import org.balvane.auditlog.transport.api.CeremonyFile.Step;
import org.jspecify.annotations.Nullable;

/** Passes a ceremony's files through the nodes. Each member publishes on its own, so nobody can displace another's file. */
final class CeremonyExchange {
    private final AuditLogClient client;
    private final ConfigurationChain chain;

    CeremonyExchange(AuditLogClient client, ConfigurationChain chain) {
        this.client = client;
        this.chain = chain;
    }

    /** Returns the content of a proposal or of a vote on one, without any other field that the file may have. */
    static CeremonyFile readFile(Path file) throws IOException {
        SignedConfiguration signed = ProposalFile.read(file);
        if (VoteFile.isVoteFile(file)) {
            VoteFile votes = Json.read(file, VoteFile.class);
            return new CeremonyFile(
                    votes.isEndorsement() ? Step.ENDORSED : Step.CONFIRMED, Bytes.fromUtf8(Json.format(votes)));
        }
        return new CeremonyFile(
                signed.signatures().signers().isEmpty() ? Step.PROPOSED : Step.SIGNED,
                Bytes.fromUtf8(Json.format(Json.read(file, ProposalFile.class))));
    }

    /** Returns the problem of each of the member's nodes that did not store {@code file}. */
    List<String> publishFile(CeremonyFile file) throws IOException, VerificationException, InterruptedException {
        List<String> problems = new ArrayList<>();
        for (int shard = 0; shard < client.getShardCount(); shard++) {
            try {
                client.publishCeremonyFile(shard, file);
            } catch (UnavailableException e) {
                problems.add(String.valueOf(e.getMessage()));
            }
        }
        return problems;
    }

    /** Writes each voter's file of {@code step} about the next epoch, from the first of its nodes that has one. Returns the files' hashes by name. */
    Map<String, Hash> collectFiles(Step step, Path directory) throws IOException {
        deleteEndedFiles(directory);
        Map<String, Hash> hashesByName = new TreeMap<>();
        MemberSet missing = chain.getNewest().getVoters();
        for (int shard = 0; shard < client.getShardCount(); shard++) {
            Map<Integer, CompletableFuture<Bytes>> answers = new TreeMap<>();
            for (int member : missing) {
                answers.put(
                        member,
                        client.fetchCeremonyFile(shard, member, step)
                                .handle((file, error) -> error == null ? file.content() : Bytes.EMPTY));
            }
            for (Map.Entry<Integer, CompletableFuture<Bytes>> answer : answers.entrySet()) {
                Bytes content = answer.getValue().join();
                Hash hash = findSuccessorHash(content);
                if (hash != null) {
                    String name =
                            chain.getNewest().members().get(answer.getKey()).name();
                    Path file = directory.resolve(name + ".json");
                    ProposalFile.prepareOutput(file);
                    AtomicFiles.write(file, content.toUtf8());
                    hashesByName.put(name, hash);
                    missing = missing.without(answer.getKey());
                }
            }
        }
        return hashesByName;
    }

    /** The next step would otherwise take the files of an earlier ceremony, whose result is in configurations.json. */
    private void deleteEndedFiles(Path directory) throws IOException {
        for (Member member : chain.getNewest().members()) {
            Path file = directory.resolve(member.name() + ".json");
            try {
                if (Files.exists(file)
                        && ProposalFile.read(file).configuration().epoch() <= chain.getEpoch()) {
                    Files.delete(file);
                }
            } catch (FormatException _) {
                // It is no ceremony's file.
            }
        }
    }

    /** Returns null unless {@code content} is about a successor of the newest configuration. The next step verifies its signatures. */
    private @Nullable Hash findSuccessorHash(Bytes content) {
        try {
            ProposalFile file = Json.parse(Bytes.fromUtf8(content.toUtf8()), ProposalFile.class);
            Json.checkVersion(file.version());
            Configuration successor = file.proposal().toSignedConfiguration().configuration();
            return successor.previousHash().equals(chain.getNewestHash()) ? successor.computeHash() : null;
        } catch (FormatException _) {
            return null;
        }
    }
}
