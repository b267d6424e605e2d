package org.balvane.auditlog.gateway;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.ClientRuntime;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.gateway.http.AccessLog;
import org.balvane.auditlog.gateway.http.AccountingPage;
import org.balvane.auditlog.gateway.http.AgentIndex;
import org.balvane.auditlog.gateway.http.AppendEndpoints;
import org.balvane.auditlog.gateway.http.Appender;
import org.balvane.auditlog.gateway.http.DisclosureWriter;
import org.balvane.auditlog.gateway.http.FhirSearch;
import org.balvane.auditlog.gateway.http.HttpListener;
import org.balvane.auditlog.gateway.http.MonitoringEndpoints;
import org.balvane.auditlog.gateway.http.ReadEndpoints;
import org.balvane.auditlog.gateway.http.ReceiptWriter;
import org.balvane.auditlog.gateway.http.Router;
import org.balvane.auditlog.gateway.http.Searches;
import org.balvane.auditlog.gateway.http.StatusPage;
import org.balvane.auditlog.gateway.source.Sources;
import org.balvane.auditlog.gateway.store.ContinuityCheck;
import org.balvane.auditlog.gateway.store.Database;
import org.balvane.auditlog.gateway.store.EarlierProducers;
import org.balvane.auditlog.gateway.store.LostReceipts;
import org.balvane.auditlog.gateway.store.ReceiptStore;
import org.balvane.auditlog.gateway.store.ReplacedTokens;
import org.balvane.auditlog.gateway.store.RetryScope;
import org.balvane.auditlog.gateway.store.Spool;
import org.balvane.auditlog.gateway.store.StoreContext;
import org.balvane.auditlog.gateway.store.StoreExpiry;
import org.balvane.auditlog.gateway.store.StoreGaps;
import org.balvane.auditlog.gateway.store.StoreOrigin;
import org.balvane.auditlog.gateway.store.StoredConfigurations;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member's front end: HTTP, syslog and followed files in, sealed entries out. It lives as long as its process. */
public final class Gateway {
    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
    // HTTP callers wait for their receipts, so they have a spool of their own, apart from any backlog of syslog and
    // files.
    private static final int REQUEST_SPOOL = 0;
    private static final int SOURCE_SPOOL = 1;
    private static final long REQUEST_SPOOL_BYTES = 256 << 20;
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_CLIENT_THREAD_COUNT = 4;

    private final Supervisor supervisor = new Supervisor();
    private final Database database;
    private final HttpListener httpListener;
    private final Sources sources;

    private Gateway(GatewayFiles files) throws IOException, InterruptedException {
        GatewaySettings settings = files.settings();
        StoreOrigin.createDirectory(files.getDataDirectory());
        database = new Database(
                files.getDataDirectory().resolve("database"),
                files.client().getConfigurations().getGenesisHash());
        ClientRuntime runtime = new ClientRuntime(
                Math.min(MAX_CLIENT_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
        ClientOptions options = ClientOptions.DEFAULT.withPlaintext(settings.plaintext());
        AuditLogClient client = AuditLogClient.open(
                files.client(),
                options.withTimeout(Duration.ofSeconds(settings.http().timeoutSeconds())),
                runtime);
        AuditLogClient statusClient =
                AuditLogClient.open(files.client(), ClientOptions.DEFAULT.withTimeout(STATUS_TIMEOUT), runtime);
        // The spools outlast a request, and need the time to replace a silent node however short the HTTP timeout is.
        AuditLogClient spoolClient = AuditLogClient.open(files.client(), options, runtime);
        var _ = client.prepareAppends();
        // Loads the native compressor, for which the first requests would otherwise wait.
        var _ = files.sealEntry(new Entry(Bytes.EMPTY, Bytes.fromUtf8("preload")), EntryClass.UNDECLARED);
        StoredConfigurations configurations = new StoredConfigurations(
                files.getDataDirectory().resolve("configurations"), List.of(client, spoolClient));
        ReceiptStore receipts = new ReceiptStore(database, configurations, supervisor);
        LostReceipts lostReceipts = new LostReceipts(database, receipts, configurations);
        lostReceipts.moveToFile(files.getDataDirectory());
        supervisor.start("lost-receipts", lostReceipts::checkForever);
        int shardCount = client.getShardCount();
        ProducerStream requestStream = spoolClient.lockStream(settings.stream());
        ProducerStream sourceStream = spoolClient.lockStream(settings.getSourceStream());
        EarlierProducers earlierProducers = new EarlierProducers(
                files.getDataDirectory().resolve("credentials"),
                spoolClient,
                Set.of(requestStream.getId(), sourceStream.getId()));
        StoreGaps storeGaps = new StoreGaps(database);
        StoreOrigin origin = StoreOrigin.load(files.getDataDirectory(), database, settings.storeId());
        ContinuityCheck continuity = new ContinuityCheck(database, spoolClient, earlierProducers, storeGaps, origin);
        StoreContext store = new StoreContext(database, receipts, spoolClient, earlierProducers, continuity, storeGaps);
        Spool requestSpool = new Spool(
                store, REQUEST_SPOOL, requestStream, REQUEST_SPOOL_BYTES, selectRetryScope(settings), supervisor);
        Spool sourceSpool =
                new Spool(store, SOURCE_SPOOL, sourceStream, settings.spoolBytes(), RetryScope.OWN_STORE, supervisor);
        StoreExpiry expiry = new StoreExpiry(
                database,
                receipts,
                shardCount,
                () -> Stream.concat(requestSpool.listSavedEnds().stream(), sourceSpool.listSavedEnds().stream())
                        .toList(),
                Duration.ofDays(settings.retentionDays()));
        supervisor.start("expiry", expiry::expireForever);
        IntStream.range(0, shardCount)
                .forEach(shard -> supervisor.start(
                        "continuity-" + shard,
                        () -> continuity.checkForever(shard, sourceStream, settings.hasUnconfirmedInput())));
        earlierProducers.deleteUnusedCredentials();
        GatewayMetrics metrics =
                new GatewayMetrics(files, receipts, Map.of("http", requestSpool, "sources", sourceSpool));
        metrics.addCounter(
                "hedges",
                "Times that late bundles were sent to a second node",
                () -> client.getHedgeCount() + spoolClient.getHedgeCount());
        sources = new Sources(files, sourceSpool, database.getPreviousWriteMillis(), metrics, supervisor);
        supervisor.start("store-gaps", () -> {
            while (true) {
                sources.reportStoreGap(storeGaps.takeGap());
            }
        });

        ReceiptWriter receiptWriter = new ReceiptWriter(configurations::getChain);
        Appender appender = new Appender(
                files,
                client,
                requestSpool,
                receipts,
                ReplacedTokens.load(
                        database, files.callers().getTokenHashes(), Duration.ofDays(settings.retentionDays())));
        // A read at the standby must not take over the stream of requests.
        AccessLog accessLog =
                new AccessLog(files, settings.failover() == GatewaySettings.Failover.NONE ? requestSpool : sourceSpool);
        AgentIndex agentIndex = new AgentIndex(client, files.getDataDirectory());
        supervisor.start("agent-index", agentIndex::refreshForever);
        Searches searches = new Searches(client, accessLog, agentIndex);
        Router router = new Router(
                files.callers(),
                new AppendEndpoints(
                        appender,
                        receiptWriter,
                        new DisclosureWriter(client, receiptWriter, files.sealer(), requestSpool)),
                new ReadEndpoints(client, receipts, receiptWriter, accessLog),
                new FhirSearch(searches, settings.http().useTls()),
                new AccountingPage(searches, client, receiptWriter),
                new MonitoringEndpoints(
                        List.of(requestSpool, sourceSpool),
                        appender,
                        sources.getProblems(),
                        metrics,
                        new StatusPage(statusClient)));
        httpListener = new HttpListener(settings.http(), files.httpTls(), files.callers(), router, metrics);
        supervisor.start(
                "certificates",
                new CertificateReloader(files, List.of(client, spoolClient, statusClient), earlierProducers, metrics)
                        ::reloadForever);
        LOG.info(
                "Serving {}://{}:{} for {} shards; {} bytes are spooled",
                settings.http().useTls() ? "https" : "http",
                settings.http().host(),
                settings.http().port(),
                shardCount,
                requestSpool.getByteCount() + sourceSpool.getByteCount());
    }

    /**
     * Runs the gateway of {@code settingsFile} until the process gets SIGTERM or SIGINT.
     *
     * @throws ExecutionException if the disk fails; the next start continues from what is durable
     */
    public static void run(Path settingsFile) throws IOException, InterruptedException, ExecutionException {
        Gateway gateway = new Gateway(GatewayFiles.load(settingsFile));
        Runtime.getRuntime().addShutdownHook(new Thread(gateway::drain, "shutdown"));
        gateway.supervisor.awaitFailure();
    }

    private static RetryScope selectRetryScope(GatewaySettings settings) {
        if (settings.failover() != GatewaySettings.Failover.NONE) {
            return RetryScope.FAILOVER_PEER;
        }
        // A plaintext entry has no salt by which another store could recognize it.
        return settings.plaintext() ? RetryScope.OWN_STORE : RetryScope.PREDECESSOR;
    }

    /** Answers the requests in progress, and spools what syslog senders have sent. */
    private void drain() {
        if (supervisor.hasFailed() || database.findSpaceShortage().isPresent()) {
            return;
        }
        try {
            httpListener.drain();
            sources.drain();
            database.prepareExit();
        } catch (IOException | InterruptedException e) {
            LOG.warn("The shutdown is incomplete: {}", e.toString());
        }
    }
}
