package org.balvane.auditlog.cli.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.loadgen.workload.GeneratedWorkload;
import org.balvane.auditlog.loadgen.workload.TraceWorkload;
import org.balvane.auditlog.loadgen.workload.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that define the load. */
final class LoadOptions {
    private static final double MAX_RATE = 1e8;
    private static final double MAX_SECONDS = 86_400;

    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "Entries per second of the whole cluster. Unused with --trace.")
    private @Nullable Double rate;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "The measured period. A longer trace extends it.")
    private @Nullable Double durationSeconds;

    @Option(names = "--warmup", paramLabel = "SECONDS", defaultValue = "0", description = "Unmeasured load before it.")
    private double warmupSeconds;

    @Option(
            names = "--entry-bytes",
            paramLabel = "B",
            description = "The size of every entry of --rate. Default: skewed, with a mean of 1,024.")
    private @Nullable Integer entryBytes;

    @Option(names = "--trace", paramLabel = "T", description = "Replay this CSV trace instead of generated load.")
    private @Nullable Path traceFile;

    @Option(names = "--payloads", paramLabel = "P", description = "The lines that the trace refers to.")
    private @Nullable Path payloadFile;

    @Option(names = "--flood-rate", paramLabel = "R", description = "Extra entries per second, reported apart.")
    private @Nullable Double floodRate;

    @Option(names = "--flood-member", paramLabel = "M", description = "The only member that sends the flood.")
    private @Nullable Integer floodMember;

    @Option(names = "--flood-key", paramLabel = "K", description = "The only key of the flood.")
    private @Nullable String floodKey;

    record Load(Workload workload, Duration warmup, Duration duration) {}

    /** Validates the options and returns the part of the load that {@code senders} send. */
    Load createLoad(Configuration configuration, MemberSet senders) throws IOException {
        int memberCount = configuration.getSlotCount();
        Duration warmup = toDuration(checkRange("--warmup", warmupSeconds, 0, MAX_SECONDS));
        Duration duration = durationSeconds == null
                ? Duration.ofMillis(1)
                : toDuration(checkRange("--duration", durationSeconds, 0.001, MAX_SECONDS));
        MemberSet all = configuration.getVoters();
        Workload workload;
        if (traceFile != null && payloadFile != null) {
            TraceWorkload trace = new TraceWorkload(traceFile, payloadFile, memberCount, senders);
            Duration traceDuration = trace.getDuration().minus(warmup).plusMillis(1);
            duration = duration.compareTo(traceDuration) < 0 ? traceDuration : duration;
            workload = trace;
        } else if (traceFile == null && payloadFile == null && rate != null && durationSeconds != null) {
            GeneratedWorkload generated = new GeneratedWorkload(
                    checkRange("--rate", rate, 0.001, MAX_RATE), warmup.plus(duration), all, senders, null, false);
            if (entryBytes != null) {
                generated.setEntryBytes(entryBytes);
            }
            workload = generated;
        } else {
            throw new FormatException("expected --rate and --duration, or --trace and --payloads");
        }
        if (floodRate == null) {
            if (floodMember != null || floodKey != null) {
                throw new FormatException("--flood-member and --flood-key require --flood-rate");
            }
            return new Load(workload, warmup, duration);
        }
        Bytes key = floodKey == null ? null : Bytes.fromUtf8(floodKey);
        FormatException.checkRange(
                "--flood-key length in bytes", key == null ? 0 : key.length(), 0, Limits.MAX_KEY_BYTES);
        Workload flood = new GeneratedWorkload(
                checkRange("--flood-rate", floodRate, 0.001, MAX_RATE),
                warmup.plus(duration),
                floodMember == null
                        ? all
                        : MemberSet.of(FormatException.checkRange("--flood-member", floodMember, 0, memberCount - 1)),
                senders,
                key,
                true);
        return new Load(Workload.merge(workload, flood), warmup, duration);
    }

    private static double checkRange(String option, double value, double min, double max) {
        if (value >= min && value <= max) {
            return value;
        }
        throw new FormatException(option + " is " + value + "; expected " + min + " to " + (long) max);
    }

    private static Duration toDuration(double seconds) {
        return Duration.ofMillis(Math.round(seconds * 1000));
    }
}
