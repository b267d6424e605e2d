package org.balvane.auditlog.loadgen;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.gateway.GatewaySetup;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.transport.Sockets;

/** Posts each entry to its member's running gateway, on an otherwise idle connection, and verifies the receipt. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the request's result.
public final class GatewayPool implements AppendTarget {
    /** Which of the gateway's two paths the entries take. */
    public enum Mode {
        DIRECT,
        /** Each request has an Idempotency-Key, so the gateway syncs it to its spool first. */
        SPOOLED
    }

    /** Per gateway. Further entries wait, or else a short backlog would use up the local ports and never drain. */
    private static final int MAX_CONNECTION_COUNT = 2048;

    private static final int MAX_RESPONSE_BYTES = 1 << 20;
    private static final int CACHED_CHECKPOINT_COUNT = 64;

    private final Map<Integer, Gateway> gateways = new HashMap<>();
    private final EventLoopGroup loops;
    private final ConfigurationChain chain;
    private final Mode mode;
    private final Duration timeout;
    private final String runId = UUID.randomUUID().toString();

    public GatewayPool(ClusterDirectory directory, MemberSet members, Mode mode, Duration timeout, int threadCount)
            throws IOException {
        this.chain = GenesisFile.read(directory.getGenesisFile());
        this.mode = mode;
        this.timeout = timeout;
        this.loops = Sockets.createEventLoops("bench-http", threadCount);
        for (int member : members) {
            gateways.put(member, new Gateway(directory.getMember(member).getGatewayDirectory()));
        }
    }

    @Override
    public void prepareAppends(List<Integer> shards) throws IOException, InterruptedException {
        for (Map.Entry<Integer, Gateway> gateway : gateways.entrySet()) {
            ChannelPool connections = gateway.getValue().connections;
            Future<Channel> connection = connections.acquire().await();
            if (!connection.isSuccess()) {
                throw new IOException("cannot connect to the gateway of member " + gateway.getKey() + ": "
                        + connection.cause().getMessage());
            }
            connections.release(connection.getNow());
        }
    }

    @Override
    public CompletableFuture<Result> appendEntry(int member, Entry entry) {
        Gateway gateway = Objects.requireNonNull(gateways.get(member));
        CompletableFuture<Result> result = new CompletableFuture<>();
        gateway.loop.execute(() -> gateway.postEntry(entry, result));
        return result.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** The connections to one gateway. Confined to {@code loop}. */
    private final class Gateway extends AbstractChannelPoolHandler {
        final EventLoop loop = loops.next();
        final ChannelPool connections;
        private final String authorization;
        private final ReceiptJson json = new ReceiptJson();
        private final Deque<CertifiedCheckpoint> verified = new ArrayDeque<>();
        private long requestCount;

        Gateway(Path directory) throws IOException {
            Path settingsFile = directory.resolve(GatewaySetup.SETTINGS_FILE_NAME);
            GatewaySettings.Http http = GatewaySettings.read(settingsFile).http();
            if (http.useTls()) {
                throw new FormatException(settingsFile + ": --gateway requires http.use_tls = false");
            }
            authorization = "Bearer "
                    + Files.readString(directory.resolve("shipper.token")).strip();
            connections = new FixedChannelPool(
                    new Bootstrap()
                            .group(loop)
                            .channelFactory((ChannelFactory<Channel>) Sockets::createChannel)
                            .remoteAddress(new InetSocketAddress(http.host(), http.port())),
                    this,
                    MAX_CONNECTION_COUNT);
        }

        @Override
        public void channelCreated(Channel channel) {
            channel.pipeline()
                    .addLast(
                            new HttpClientCodec(),
                            new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                            new ResponseHandler(this));
        }

        void postEntry(Entry entry, CompletableFuture<Result> result) {
            Future<Channel> acquired = connections.acquire();
            acquired.addListener(_ -> {
                if (acquired.isSuccess()) {
                    acquired.getNow().pipeline().get(ResponseHandler.class).result = result;
                    acquired.getNow()
                            .writeAndFlush(createRequest(entry))
                            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
                } else {
                    result.completeExceptionally(acquired.cause());
                }
            });
        }

        Result verifyResponse(FullHttpResponse response) throws IOException, VerificationException {
            if (!response.status().equals(HttpResponseStatus.CREATED)) {
                throw new IOException("the gateway answered " + response.status());
            }
            Receipt receipt = json.parse(Bytes.wrap(ByteBufUtil.getBytes(response.content())), chain);
            receipt.verifyInclusion();
            if (!verified.contains(receipt.certified())) {
                receipt.certified().verify(chain, receipt.getShard());
                verified.addFirst(receipt.certified());
                if (verified.size() > CACHED_CHECKPOINT_COUNT) {
                    verified.removeLast();
                }
            }
            Leaf leaf = receipt.leaf();
            return new Result(
                    receipt.certified(), receipt.index(), leaf.producer(), leaf.sequence(), leaf.computeHash());
        }

        private FullHttpRequest createRequest(Entry entry) {
            Bytes data = entry.data();
            FullHttpRequest request = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1,
                    HttpMethod.POST,
                    "/v1/entries",
                    Unpooled.wrappedBuffer(data.array(), data.offset(), data.length()));
            request.headers()
                    .set(HttpHeaderNames.HOST, "gateway")
                    .set(HttpHeaderNames.AUTHORIZATION, authorization)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, data.length())
                    .set("Routing-Key", entry.key().toBase64());
            if (mode == Mode.SPOOLED) {
                request.headers().set("Idempotency-Key", runId + "-" + requestCount++);
            }
            return request;
        }
    }

    private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final Gateway gateway;
        CompletableFuture<Result> result = new CompletableFuture<>();

        ResponseHandler(Gateway gateway) {
            this.gateway = gateway;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response)
                throws IOException, VerificationException {
            result.complete(gateway.verifyResponse(response));
            gateway.connections.release(context.channel());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            result.completeExceptionally(cause);
            context.close();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            result.completeExceptionally(new IOException("the gateway closed the connection"));
        }
    }
}
