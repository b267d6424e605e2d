package org.balvane.auditlog.testkit.archive;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.audit.BenchmarkLog;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;

/**
 * Writes a {@link BenchmarkLog} whose entries are 1 KiB of compressible text, each sealed with its member's keys in keys/MEMBER.
 *
 * <p>Arguments: the output directory and the block count.
 */
final class SealedBenchmarkLog {
    private SealedBenchmarkLog() {}

    static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        List<Sealer> sealers = new ArrayList<>();
        BenchmarkLog log = new BenchmarkLog((member, entry) -> sealers.get(member)
                .seal(new Entry(
                        entry.key(), Bytes.fromUtf8(entry.data().slice(0, 768).toBase64()))));
        for (int member = 0; member < BenchmarkLog.MEMBER_COUNT; member++) {
            SealingDirectory keys = new SealingDirectory(
                    directory.resolve("keys/" + member), Author.fromEpoch(log.getConfigurations(), 0, member));
            keys.createKeys("member-" + member);
            keys.createTagSecret();
            sealers.add(keys.createSealer(BenchmarkLog.SHARD_COUNT));
        }
        log.write(directory, Integer.parseInt(arguments[1]));
    }
}
