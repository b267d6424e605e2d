package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.launcher.MemberDirectory;
import picocli.CommandLine.Option;

/** The {@code --directory} option of the commands that use a member's private keys. */
public final class MemberOption {
    @Option(names = "--directory", required = true, paramLabel = "D", description = "The member's private directory.")
    private Path directory;

    static MemberOption of(MemberDirectory member) {
        MemberOption option = new MemberOption();
        option.directory = member.path();
        return option;
    }

    public MemberDirectory getDirectory() {
        return new MemberDirectory(directory);
    }

    Member readDescriptor() throws IOException {
        return Descriptors.readMember(Descriptors.getFile(directory));
    }

    /** Returns the number of the member whose admin key, current or replaced, the directory holds. */
    public int findNumber(Configuration configuration) throws IOException {
        Set<PublicKey> keys = getDirectory().readAdminKeys().keySet();
        return IntStream.of(configuration.getVoters().toArray())
                .filter(member ->
                        keys.contains(configuration.members().get(member).adminKey()))
                .findFirst()
                .orElseThrow(() -> new FormatException(
                        directory + " holds the admin key of no member in epoch " + configuration.epoch()));
    }

    /** Returns the newest configuration or, if that removes this member and so may still be pending, the one before. */
    Configuration findOwnConfiguration(ConfigurationChain chain) throws IOException {
        Set<PublicKey> keys = getDirectory().readAdminKeys().keySet();
        Configuration previous = chain.getConfiguration(Math.max(0, chain.getEpoch() - 1));
        MemberSet leaving = previous.getVoters().subtract(chain.getNewest().getVoters());
        return leaving.filter(member ->
                                keys.contains(previous.members().get(member).adminKey()))
                        .isEmpty()
                ? chain.getNewest()
                : previous;
    }

    /** {@code number} is the value of {@code --number}. */
    ClientId findClient(Configuration configuration, int number) throws IOException {
        return new ClientId(
                findNumber(configuration), FormatException.checkRange("--number", number, 0, Integer.MAX_VALUE));
    }
}
