package org.balvane.auditlog.testkit.trace;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.balvane.auditlog.consensus.ReplicaConfig;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.node.NodeDecorator;
import org.balvane.auditlog.node.NodeMain;
import org.balvane.auditlog.testkit.liar.ForwardingHost;
import org.jspecify.annotations.Nullable;

/** Runs a real node that writes {@link TraceEvent}s beside its node.toml, whose path is the only argument. */
public final class TracingNodeMain implements NodeDecorator {
    private static final Duration WRITE_INTERVAL = Duration.ofSeconds(1);

    private final Path traceFile;
    private final Queue<TraceEvent> events = new ConcurrentLinkedQueue<>();
    private @Nullable BlockTracer tracer;

    private TracingNodeMain(Path traceFile) {
        this.traceFile = traceFile;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        FormatException.checkRange("argument count", arguments.length, 1, 1);
        Path settingsFile = Path.of(arguments[0]);
        NodeMain.run(settingsFile, new TracingNodeMain(settingsFile.resolveSibling(TraceEvent.FILE_NAME)));
    }

    @Override
    public ReplicaHost decorateHost(ReplicaConfig config, ReplicaHost host) {
        if (tracer == null) {
            startWriter();
        }
        BlockTracer newTracer = new BlockTracer(
                config.member(), config.genesis().getNewest().getQuorum(), TracingNodeMain::getTimeMicros, events::add);
        tracer = newTracer;
        return new ForwardingHost(host) {
            @Override
            public void send(MemberSet recipients, Message message) {
                newTracer.observeMessage(config.member(), message);
                host.send(recipients, message);
            }
        };
    }

    @Override
    public boolean shouldDeliver(int sender, Message message) {
        Objects.requireNonNull(tracer).observeMessage(sender, message);
        return true;
    }

    @Override
    public void observeCheckpoint(List<Block> blocks) {
        blocks.forEach(Objects.requireNonNull(tracer)::observeCheckpoint);
    }

    /** Must run on the replica's thread, whose processor time it measures. */
    private void startWriter() {
        try {
            ResourceCounters counters = new ResourceCounters();
            Thread.ofPlatform().name("trace").daemon().start(() -> writeEvents(counters));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeEvents(ResourceCounters counters) {
        try (Writer writer = Files.newBufferedWriter(traceFile)) {
            while (true) {
                events.add(new TraceEvent(getTimeMicros(), TraceEvent.RESOURCES, counters.read()));
                for (TraceEvent event = events.poll(); event != null; event = events.poll()) {
                    writer.write(event.formatLine());
                }
                writer.flush();
                LockSupport.parkNanos(WRITE_INTERVAL.toNanos());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long getTimeMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
