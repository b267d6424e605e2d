package org.balvane.auditlog.testkit;

import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.transport.TestNetwork;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A SeaweedFS process on loopback, with one S3 identity and one bucket. */
public final class SeaweedServer implements AutoCloseable {
    public static final String BUCKET = "audit";
    public static final String SECRET_KEY = "test-secret";
    private static final String ACCESS_KEY = "test-key";
    private static final List<String> PORT_OPTIONS = List.of(
            "s3.port",
            "s3.port.grpc",
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc");

    private final Path directory;
    private final String endpoint;
    private final Process process;
    private final S3Client client;

    public SeaweedServer(Path directory) throws Exception {
        ExternalPrograms.requireCondition(
                ExternalPrograms.isOnPath("weed"), "weed is not on PATH (conda-forge package: seaweedfs)");
        this.directory = Files.createDirectories(directory);
        Path identities =
                Files.writeString(directory.resolve("identities.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(ACCESS_KEY, SECRET_KEY));
        List<String> addresses = TestNetwork.findFreeAddresses(PORT_OPTIONS.size());
        endpoint = "http://" + addresses.getFirst();
        List<String> command = new ArrayList<>(List.of(
                "weed",
                "-logtostderr",
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-s3",
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-s3.port.iceberg=0",
                "-s3.config=" + identities));
        for (int i = 0; i < PORT_OPTIONS.size(); i++) {
            command.add("-" + PORT_OPTIONS.get(i) + "="
                    + URI.create("http://" + addresses.get(i)).getPort());
        }
        client = S3Client.builder()
                .endpointOverride(URI.create(endpoint))
                .region(Region.US_EAST_1)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
                .defaultsMode(DefaultsMode.STANDARD)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .forcePathStyle(true)
                .build();
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("weed.log").toFile())
                .start();
        try {
            waitUntil(
                    "SeaweedFS creates a bucket",
                    () -> succeeds(() -> client.createBucket(request -> request.bucket(BUCKET))));
            waitUntil("SeaweedFS stores an object", () -> succeeds(() -> writeObject("probe", new byte[4096])));
        } catch (Exception | AssertionError e) {
            close();
            throw e;
        }
    }

    /** Returns a file for {@code --s3-config}. */
    public Path writeSettings(String secretKey) throws IOException {
        return Files.writeString(
                directory.resolve(secretKey + ".toml"), """
                version = 1
                endpoint = "%s"
                access_key_id = "%s"
                secret_access_key = "%s"
                """.formatted(endpoint, ACCESS_KEY, secretKey));
    }

    public List<String> listKeys(String prefix) {
        return client.listObjectsV2Paginator(request -> request.bucket(BUCKET).prefix(prefix)).contents().stream()
                .map(object -> object.key())
                .toList();
    }

    public byte[] readObject(String key) {
        return client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key))
                .asByteArray();
    }

    public void deleteObject(String key) {
        client.deleteObject(request -> request.bucket(BUCKET).key(key));
    }

    public void writeObject(String key, byte[] content) {
        client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(content));
    }

    private static boolean succeeds(Runnable request) {
        try {
            request.run();
            return true;
        } catch (SdkException e) {
            return false;
        }
    }

    @Override
    public void close() {
        client.close();
        process.destroyForcibly().onExit().join();
    }
}
