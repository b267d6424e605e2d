package org.balvane.auditlog.testkit.gateway;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.transport.Sockets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures what a gateway adds to the latency of an append. */
@Command(
        name = "gateway-load",
        description =
                "Sends open-loop HTTP load to a running gateway, and compares its latency with the client library's at the same time.")
public final class GatewayLoadCommand implements Callable<Integer> {
    private static final int DIRECT_RATE = 1000;
    private static final int DIRECT_BATCH_RATE = 50;
    private static final int MAX_HANDSHAKE_COUNT = 32;
    private static final int KEY_COUNT = 100_000;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The gateway.toml that cluster up wrote.")
    Path settingsFile;

    @Option(names = "--connections", paramLabel = "N")
    int connectionCount = 10_000;

    @Option(names = "--rate", paramLabel = "R", description = "Entries per second.")
    int rate = 30_000;

    @Option(names = "--batch", paramLabel = "N", description = "Entries per request.")
    int batchSize = 1;

    @Option(names = "--idempotent", description = "Give each request an Idempotency-Key.")
    boolean isIdempotent;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "The rate rises over the first half of it.")
    int warmupSeconds = 20;

    @Option(names = "--duration", paramLabel = "SECONDS")
    int durationSeconds = 20;

    private final Latencies viaGateway = new Latencies();
    private final Latencies direct = new Latencies();
    /** A batch waits for the slowest of its shards, with or without a gateway. */
    private final Latencies directBatches = new Latencies();

    private final Random random = new Random();
    private volatile long startNanos;

    /** The latencies, from the planned send time, of the requests that were planned after the warm-up. */
    private final class Latencies {
        final Histogram micros = createHistogram();
        final Map<Long, Histogram> microsBySecond = new ConcurrentSkipListMap<>();
        final LongAdder errorCount = new LongAdder();
        final AtomicLong pendingCount = new AtomicLong();

        void record(long plannedNanos, boolean isSuccess) {
            long latencyMicros = Math.max(0, System.nanoTime() - plannedNanos) / 1000;
            microsBySecond
                    .computeIfAbsent(Duration.ofNanos(plannedNanos - startNanos).toSeconds(), _ -> createHistogram())
                    .recordValue(latencyMicros);
            if (plannedNanos - startNanos >= Duration.ofSeconds(warmupSeconds).toNanos()) {
                if (isSuccess) {
                    micros.recordValue(latencyMicros);
                } else {
                    errorCount.increment();
                }
            }
            pendingCount.decrementAndGet();
        }

        void print(String name, int entriesPerRequest) {
            System.out.printf(
                    Locale.ROOT,
                    "%-15s %6d entries/s  p50 %6.1f ms  p99 %6.1f ms  p99.9 %6.1f ms  errors %d  unanswered %d%n",
                    name,
                    micros.getTotalCount() * entriesPerRequest / durationSeconds,
                    getMillis(50),
                    getMillis(99),
                    getMillis(99.9),
                    errorCount.sum(),
                    pendingCount.get());
            System.out.println(microsBySecond.values().stream()
                    .map(second -> Long.toString(second.getValueAtPercentile(99) / 1000))
                    .collect(Collectors.joining(" ", "  p99 by second, with the warm-up: ", "")));
        }

        double getMillis(double percentile) {
            return micros.getValueAtPercentile(percentile) / 1000.0;
        }
    }

    /** One keep-alive connection, which pipelines if its previous request is unanswered. */
    private final class Caller extends SimpleChannelInboundHandler<HttpObject> {
        final Queue<Long> plannedTimes = new ConcurrentLinkedQueue<>();
        private boolean isSuccess;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (message instanceof HttpResponse response) {
                isSuccess = response.status().codeClass() == HttpStatusClass.SUCCESS;
            }
            if (message instanceof LastHttpContent) {
                viaGateway.record(plannedTimes.remove(), isSuccess);
            }
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        GatewaySettings settings = GatewaySettings.read(settingsFile);
        EventLoopGroup loops = Sockets.createEventLoops("load", 6);
        try (AuditLogClient client = AuditLogClient.open(
                ClientConfig.read(settingsFile.resolveSibling(settings.client())),
                ClientOptions.DEFAULT.withPlaintext(true))) {
            client.prepareAppends().get();
            generateLoad(client, openConnections(loops, settings.http()));
        } finally {
            var _ = loops.shutdownGracefully();
        }
        viaGateway.print("gateway", batchSize);
        printComparison("library", direct, 1);
        if (batchSize > 1) {
            printComparison("library batches", directBatches, batchSize);
        }
        return viaGateway.errorCount.sum() + viaGateway.pendingCount.get() == 0
                ? ExitCode.SUCCESS
                : ExitCode.UNAVAILABLE;
    }

    private void printComparison(String name, Latencies baseline, int entriesPerRequest) {
        baseline.print(name, entriesPerRequest);
        System.out.printf(
                Locale.ROOT,
                "added to %s: p50 %.1f ms, p99 %.1f ms%n",
                name,
                viaGateway.getMillis(50) - baseline.getMillis(50),
                viaGateway.getMillis(99) - baseline.getMillis(99));
    }

    private List<Channel> openConnections(EventLoopGroup loops, GatewaySettings.Http http)
            throws IOException, InterruptedException {
        SslContext tls = SslContextBuilder.forClient()
                .trustManager(settingsFile.resolveSibling("authority.crt").toFile())
                .build();
        Bootstrap bootstrap = new Bootstrap()
                .group(loops)
                .channelFactory((ChannelFactory<Channel>) Sockets::createChannel)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (http.useTls()) {
                            channel.pipeline().addLast(tls.newHandler(channel.alloc(), http.host(), http.port()));
                        }
                        channel.pipeline().addLast(new HttpResponseDecoder(), new Caller());
                    }
                });
        List<Channel> channels = new ArrayList<>();
        while (channels.size() < connectionCount) {
            channels.add(bootstrap.connect(http.host(), http.port()).sync().channel());
            awaitHandshake(channels.get(Math.max(0, channels.size() - MAX_HANDSHAKE_COUNT)));
        }
        for (Channel channel : channels) {
            awaitHandshake(channel);
        }
        return channels;
    }

    private static void awaitHandshake(Channel channel) throws InterruptedException {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        if (handler != null) {
            handler.handshakeFuture().sync();
        }
    }

    private void generateLoad(AuditLogClient client, List<Channel> channels) throws IOException, InterruptedException {
        String head = "POST /v1/" + (batchSize == 1 ? "entries" : "batches?key_pointer=/patient")
                + " HTTP/1.1\r\nHost: gateway\r\n" + "Content-Type: application/x-ndjson\r\nAuthorization: Bearer "
                + Files.readString(settingsFile.resolveSibling("shipper.token")).strip() + "\r\n";
        List<String> events = Stream.generate(this::createEvent).limit(4096).toList();
        startNanos = System.nanoTime();
        long endNanos = startNanos
                + Duration.ofSeconds((long) warmupSeconds + durationSeconds).toNanos();
        long directNanos = startNanos;
        int count = 0;
        int directCount = 0;
        for (long planned = startNanos; planned < endNanos; planned += computeInterval(planned)) {
            for (; directNanos <= planned; directNanos += 1_000_000_000 / DIRECT_RATE) {
                sleepUntil(directNanos);
                sendDirect(client, events, 1, direct, directNanos);
                if (batchSize > 1 && ++directCount % (DIRECT_RATE / DIRECT_BATCH_RATE) == 0) {
                    sendDirect(client, events, batchSize, directBatches, directNanos);
                }
            }
            sleepUntil(planned);
            StringBuilder body = new StringBuilder();
            for (int i = 0; i < batchSize; i++) {
                body.append(events.get(random.nextInt(events.size())));
            }
            String request = head + "Routing-Key: " + random.nextInt(KEY_COUNT)
                    + (isIdempotent ? "\r\nIdempotency-Key: " + random.nextLong() : "") + "\r\nContent-Length: "
                    + body.length() + "\r\n\r\n" + body;
            Channel channel = channels.get(count++ % channels.size());
            viaGateway.pendingCount.incrementAndGet();
            channel.pipeline().get(Caller.class).plannedTimes.add(planned);
            var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(request.getBytes(StandardCharsets.ISO_8859_1)));
        }
        while (viaGateway.pendingCount.get() + direct.pendingCount.get() + directBatches.pendingCount.get() > 0
                && System.nanoTime() < endNanos + DRAIN_TIMEOUT.toNanos()) {
            Thread.sleep(10);
        }
    }

    private void sendDirect(
            AuditLogClient client, List<String> events, int entryCount, Latencies latencies, long plannedNanos)
            throws IOException, InterruptedException {
        latencies.pendingCount.incrementAndGet();
        CompletableFuture<?>[] results = new CompletableFuture<?>[entryCount];
        for (int i = 0; i < entryCount; i++) {
            Entry entry = new Entry(
                    Bytes.fromUtf8(Integer.toString(random.nextInt(KEY_COUNT))),
                    Bytes.fromUtf8(events.get(random.nextInt(events.size()))));
            results[i] = client.append(entry, Duration.ZERO);
        }
        var _ = CompletableFuture.allOf(results)
                .whenComplete((_, error) -> latencies.record(plannedNanos, error == null));
    }

    private long computeInterval(long plannedNanos) {
        double share = Math.clamp((plannedNanos - startNanos + 1) / (warmupSeconds * 0.5e9), 0.02, 1);
        return Math.round(1e9 * batchSize / rate / share);
    }

    /** Returns 1 KB of JSON, half of it random, so that it shrinks by about half. */
    private String createEvent() {
        byte[] detail = new byte[384];
        random.nextBytes(detail);
        return "{\"patient\":" + random.nextInt(KEY_COUNT) + ",\"detail\":\""
                + Bytes.wrap(detail).toBase64() + "\",\"text\":\"" + "read the chart; ".repeat(29) + "\"}\n";
    }

    private static Histogram createHistogram() {
        return new AtomicHistogram(TimeUnit.HOURS.toMicros(24), 3);
    }

    private static void sleepUntil(long nanos) {
        for (long remaining = nanos - System.nanoTime(); remaining > 0; remaining = nanos - System.nanoTime()) {
            LockSupport.parkNanos(remaining);
        }
    }
}
