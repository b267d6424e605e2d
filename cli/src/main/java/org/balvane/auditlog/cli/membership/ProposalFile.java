package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.SignedConfigurationJson;

/** A successor configuration with the signatures collected so far. */
record ProposalFile(int version, SignedConfigurationJson proposal) {
    static SignedConfiguration read(Path file) throws IOException {
        ProposalFile content = Json.read(file, ProposalFile.class);
        Json.checkVersion(content.version);
        return content.proposal.toSignedConfiguration();
    }

    static void write(Path file, SignedConfiguration proposal) throws IOException {
        Json.write(file, new ProposalFile(Domain.FORMAT_VERSION, SignedConfigurationJson.from(proposal)));
    }

    /** Joins the signatures of {@code files}, which must hold one configuration. */
    static SignedConfiguration merge(List<Path> files) throws IOException {
        Configuration configuration = read(files.getFirst()).configuration();
        Map<Integer, Signature> signatures = new HashMap<>();
        for (Path file : files) {
            SignedConfiguration part = read(file);
            if (!part.configuration().equals(configuration)) {
                throw new FormatException(file + " holds another configuration than " + files.getFirst());
            }
            signatures.putAll(part.signatures().toMap());
        }
        return new SignedConfiguration(configuration, MemberSignatures.of(signatures));
    }
}
