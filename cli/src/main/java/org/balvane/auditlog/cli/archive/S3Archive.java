package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.SegmentRange;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** An archive in an S3-compatible store. It uses only its settings: no profile, credential chain or metadata service. */
final class S3Archive implements Archive {
    private static final Pattern LOCATION = Pattern.compile("s3://([^/]+)/?(.*?)/?");

    private final String location;
    private final String bucket;
    private final String prefix;
    private final Settings settings;
    private final S3Client client;

    /** The content of the file that {@code --s3-config} names. */
    record Settings(int version, String endpoint, String region, String accessKeyId, String secretAccessKey) {
        Settings {
            Json.checkVersion(version);
            URI uri = URI.create(endpoint);
            if (uri.getHost() == null || !List.of("http", "https").contains(String.valueOf(uri.getScheme()))) {
                throw new FormatException("endpoint is '" + endpoint + "'; expected an http or https URL");
            }
            if (region.isBlank() || accessKeyId.isBlank() || secretAccessKey.isBlank()) {
                throw new FormatException("region, access_key_id and secret_access_key must not be empty");
            }
        }

        static Settings read(Path file) throws IOException {
            return Toml.read(file, Settings.class, Map.of("region", "us-east-1"));
        }

        S3Client createClient() {
            return S3Client.builder()
                    .endpointOverride(URI.create(endpoint))
                    .region(Region.of(region))
                    .credentialsProvider(
                            StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKeyId, secretAccessKey)))
                    .defaultsMode(DefaultsMode.STANDARD)
                    .overrideConfiguration(override ->
                            override.defaultProfileFile(ProfileFile.aggregator().build()))
                    .httpClientBuilder(UrlConnectionHttpClient.builder())
                    .forcePathStyle(true)
                    // Not every store supports the newer checksums, and each upload is read back anyway.
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                    .build();
        }

        @Override
        public String toString() {
            return endpoint;
        }
    }

    S3Archive(String location, Settings settings) {
        Matcher matcher = LOCATION.matcher(location);
        if (!matcher.matches()) {
            throw new FormatException("--archive is '" + location + "'; expected s3://BUCKET or s3://BUCKET/PREFIX");
        }
        this.location = location;
        this.settings = settings;
        bucket = matcher.group(1);
        prefix = matcher.group(2).isEmpty() ? "" : matcher.group(2) + "/";
        client = settings.createClient();
    }

    @Override
    public List<SegmentRange> list(int shard) throws IOException {
        return call(() -> client
                .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix + Archive.getPrefix(shard)))
                .contents()
                .stream()
                .map(S3Object::key)
                .filter(key -> key.endsWith(".segment"))
                .map(key -> SegmentRange.parse(key.substring(key.lastIndexOf('/') + 1)))
                .filter(Objects::nonNull)
                .toList());
    }

    @Override
    public void upload(int shard, SegmentRange range, Path source) throws IOException {
        // A bucket with an Object Lock retention period refuses an upload without a checksum.
        String checksum = Md5Utils.md5AsBase64(source.toFile());
        call(() -> client.putObject(
                request -> request.bucket(bucket)
                        .key(prefix + Archive.getKey(shard, range))
                        .contentMD5(checksum),
                source));
    }

    @Override
    public void download(int shard, SegmentRange range, Path target) throws IOException {
        call(() ->
                client.getObject(request -> request.bucket(bucket).key(prefix + Archive.getKey(shard, range)), target));
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public String toString() {
        return location;
    }

    private <T> T call(Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (SdkException e) {
            String message = location + " at " + settings.endpoint() + ": " + e.getMessage();
            if (e instanceof S3Exception refusal && refusal.statusCode() < 500 && !refusal.isThrottlingException()) {
                throw new CommandException(ExitCode.BAD_INPUT, message);
            }
            throw new IOException(message, e);
        }
    }
}
