package org.balvane.auditlog.format.json;

import java.io.IOException;
import java.nio.file.Path;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.VerificationException;

/** A proof of equivocation with the configurations that lead from genesis to its epoch, so genesis alone verifies it. */
public record EvidenceFile(int version, String evidence, SuccessorsJson configurations) {
    /** Writes {@code evidence} into {@code directory} under a name that gives the accused member, and returns the file. */
    public static Path write(Path directory, Evidence evidence, ConfigurationChain chain) throws IOException {
        Path file = directory.resolve(
                "evidence-member-" + evidence.getAccused() + "-epoch-" + evidence.getEpoch() + ".json");
        Json.write(
                file,
                new EvidenceFile(
                        Domain.FORMAT_VERSION,
                        evidence.encode().toBase64(),
                        SuccessorsJson.fromChain(chain, evidence.getEpoch())));
        return file;
    }

    /** Verified evidence and the member that it convicts. */
    public record Conviction(Evidence evidence, Member member) {}

    public static Conviction verify(Path file, ConfigurationChain chain) throws IOException, VerificationException {
        EvidenceFile content = Json.read(file, EvidenceFile.class);
        Json.checkVersion(content.version);
        Evidence evidence = Decoder.decode(Bytes.fromBase64(content.evidence), Evidence::readFrom);
        ConfigurationChain extended = chain.extendAll(content.configurations.toSuccessors());
        evidence.verify(extended);
        return new Conviction(
                evidence,
                extended.getConfiguration(evidence.getEpoch()).members().get(evidence.getAccused()));
    }
}
