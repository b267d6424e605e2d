package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Auditor;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.json.ConfigurationJson;
import org.balvane.auditlog.format.json.Json;

/** The public files that members and auditors exchange. */
final class Descriptors {
    private static final String FILE_NAME = "descriptor.json";

    record MemberDescriptor(int version, ConfigurationJson.MemberJson member) {}

    record AuditorDescriptor(int version, ConfigurationJson.AuditorJson auditor) {}

    private Descriptors() {}

    static Path getFile(Path directory) {
        return directory.resolve(FILE_NAME);
    }

    static void writeMember(Path directory, Member member) throws IOException {
        Json.write(
                getFile(directory),
                new MemberDescriptor(Domain.FORMAT_VERSION, ConfigurationJson.MemberJson.from(member)));
    }

    static void writeAuditor(Path directory, Auditor auditor) throws IOException {
        Json.write(
                getFile(directory),
                new AuditorDescriptor(Domain.FORMAT_VERSION, ConfigurationJson.AuditorJson.from(auditor)));
    }

    static Member readMember(Path file) throws IOException {
        MemberDescriptor descriptor = Json.read(file, MemberDescriptor.class);
        Json.checkVersion(descriptor.version());
        return descriptor.member().toMember();
    }

    static Auditor readAuditor(Path file) throws IOException {
        AuditorDescriptor descriptor = Json.read(file, AuditorDescriptor.class);
        Json.checkVersion(descriptor.version());
        return descriptor.auditor().toAuditor();
    }

    /** Rejects what {@link Configuration} allows but no cluster can run: shared addresses and shared TLS authorities. */
    static Configuration checkDeployable(Configuration configuration) {
        Set<Object> used = new HashSet<>();
        for (int number : configuration.getVoters()) {
            Member member = configuration.members().get(number);
            for (String address : member.addresses()) {
                if (!used.add(address)) {
                    throw new FormatException("member " + member.name() + " repeats the address " + address);
                }
            }
            if (!used.add(member.tlsAuthority())) {
                throw new FormatException("member " + member.name() + " repeats a TLS authority");
            }
        }
        return configuration;
    }

    /** Creates {@code directory}, which must not hold anything that new keys would overwrite. */
    static void createEmptyDirectory(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
            if (entries.findAny().isPresent()) {
                throw new FormatException(directory + " is not empty; new keys need an empty directory");
            }
        }
    }
}
