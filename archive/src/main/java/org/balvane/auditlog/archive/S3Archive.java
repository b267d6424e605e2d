package org.balvane.auditlog.archive;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.ColdStorageException;
import org.balvane.auditlog.storage.ReadableFile;
import org.balvane.auditlog.storage.TemporaryDirectory;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.StorageClass;
import software.amazon.awssdk.utils.Md5Utils;

/** An archive in an S3-compatible store. It uses only its settings: no profile, credential chain or metadata service. */
public final class S3Archive implements Archive {
    private static final Pattern LOCATION = Pattern.compile("s3://([^/]+)/?(.*?)/?");

    /** Longer than the SDK's read timeout of 30 s and its backoff of at most 20 s, so that its retries still happen. */
    private static final Duration UPLOAD_IDLE_TIMEOUT = Duration.ofSeconds(60);

    private final Duration uploadIdleTimeout;
    private final String location;
    private final String bucket;
    private final String prefix;
    private final Settings settings;
    private final S3Client client;
    private final ChunkCache chunks = new ChunkCache();

    /** The content of the file that {@code --s3-config} names. */
    public record Settings(
            int version,
            String endpoint,
            String region,
            String accessKeyId,
            String secretAccessKey,
            String sessionToken,
            int restoreDays) {
        public Settings {
            Json.checkVersion(version);
            FormatException.checkRange("restore_days", restoreDays, 0, 3650);
            URI uri = URI.create(endpoint);
            if (uri.getHost() == null || !List.of("http", "https").contains(String.valueOf(uri.getScheme()))) {
                throw new FormatException("endpoint is '" + endpoint + "'; expected an http or https URL");
            }
            if (region.isBlank() || accessKeyId.isBlank() || secretAccessKey.isBlank()) {
                throw new FormatException("region, access_key_id and secret_access_key must not be empty");
            }
        }

        public static Settings read(Path file) throws IOException {
            return Toml.read(
                    file, Settings.class, Map.of("region", "us-east-1", "session_token", "", "restore_days", 7));
        }

        public Settings withoutRestores() {
            return new Settings(version, endpoint, region, accessKeyId, secretAccessKey, sessionToken, 0);
        }

        S3Client createClient() {
            return S3Client.builder()
                    .endpointOverride(URI.create(endpoint))
                    .region(Region.of(region))
                    .credentialsProvider(StaticCredentialsProvider.create(
                            sessionToken.isEmpty()
                                    ? AwsBasicCredentials.create(accessKeyId, secretAccessKey)
                                    : AwsSessionCredentials.create(accessKeyId, secretAccessKey, sessionToken)))
                    .defaultsMode(DefaultsMode.STANDARD)
                    .overrideConfiguration(override ->
                            override.defaultProfileFile(ProfileFile.aggregator().build()))
                    .httpClientBuilder(UrlConnectionHttpClient.builder())
                    .forcePathStyle(true)
                    // Left unset, these come from the environment, and conflict with an explicit endpoint.
                    .fipsEnabled(false)
                    .dualstackEnabled(false)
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

    public S3Archive(String location, Settings settings) {
        this(location, settings, UPLOAD_IDLE_TIMEOUT);
    }

    S3Archive(String location, Settings settings, Duration uploadIdleTimeout) {
        this.uploadIdleTimeout = uploadIdleTimeout;
        Matcher matcher = LOCATION.matcher(location);
        if (!matcher.matches()) {
            throw new FormatException("the location is '" + location + "'; expected s3://BUCKET or s3://BUCKET/PREFIX");
        }
        this.location = location;
        this.settings = settings;
        bucket = matcher.group(1);
        prefix = matcher.group(2).isEmpty() ? "" : matcher.group(2) + "/";
        client = settings.createClient();
    }

    @Override
    public List<StoredFile> listFiles(String keyPrefix) throws IOException {
        return call(() ->
                client
                        .listObjectsV2Paginator(
                                request -> request.bucket(bucket).prefix(prefix + keyPrefix))
                        .contents()
                        .stream()
                        .map(object ->
                                createStoredFile(object.key().substring(prefix.length()), object.size(), object.eTag()))
                        .toList());
    }

    @Override
    public StoredFile describeFile(String key) throws IOException {
        HeadObjectResponse head =
                call(() -> client.headObject(request -> request.bucket(bucket).key(prefix + key)));
        return createStoredFile(key, head.contentLength(), head.eTag());
    }

    @Override
    public boolean upload(String key, Path source) throws IOException {
        // Some stores ignore or do not implement If-None-Match.
        if (containsFile(key)) {
            return false;
        }
        RequestBody body = RequestBody.fromFile(source);
        try {
            putObject(key, body, "*");
        } catch (SdkException e) {
            if (hasStatus(e, HttpURLConnection.HTTP_PRECON_FAILED)) {
                return false;
            }
            if (!hasStatus(e, HttpURLConnection.HTTP_NOT_IMPLEMENTED)) {
                throw translateFailure(e);
            }
            replaceObject(key, body);
        }
        return true;
    }

    @Override
    public void replaceFile(String key, Path source) throws IOException {
        replaceObject(key, RequestBody.fromFile(source));
    }

    @Override
    public void writeFile(String key, byte[] content) throws IOException {
        replaceObject(key, RequestBody.fromBytes(content));
    }

    @Override
    public <T, E extends Exception> T useFile(String key, FileUser<T, E> user) throws IOException, E {
        try (TemporaryDirectory directory = TemporaryDirectory.create()) {
            Path copy = directory.path().resolve(key.substring(key.lastIndexOf('/') + 1));
            readObject(
                    key,
                    () -> client.getObject(request -> request.bucket(bucket).key(prefix + key), copy));
            return user.apply(copy);
        }
    }

    @Override
    public InputStream openStream(String key) throws IOException {
        return readObject(
                key, () -> client.getObject(request -> request.bucket(bucket).key(prefix + key)));
    }

    /** An object is durable before it is visible, so this only checks that it exists. */
    @Override
    public void syncFile(String key) throws IOException {
        describeFile(key);
    }

    @Override
    public boolean isSameFile(String key, Path path) {
        return false;
    }

    @Override
    public ReadableFile openFile(StoredFile file) {
        return chunks.openFile(file, (offset, length) -> readRange(file.key(), offset, length));
    }

    @Override
    public Bytes readRange(String key, long offset, int length) throws IOException {
        ResponseBytes<GetObjectResponse> part = readObject(
                key,
                () -> client.getObjectAsBytes(request -> request.bucket(bucket)
                        .key(prefix + key)
                        .range("bytes=" + offset + "-" + (offset + length - 1))));
        Bytes content = Bytes.wrap(part.asByteArrayUnsafe());
        Long announcedLength = part.response().contentLength();
        // A cut or misrouted response must not look like a damaged object.
        if (content.length() > length || (announcedLength != null && announcedLength != content.length())) {
            throw new IOException(location + " at " + settings.endpoint() + " sent " + content.length() + " bytes of "
                    + key + " at offset " + offset + "; expected " + length);
        }
        return content;
    }

    @Override
    public List<String> listVersionedKeys(String keyPrefix) throws IOException {
        return Stream.concat(
                        Archive.super.listVersionedKeys(keyPrefix).stream(),
                        listVersions(keyPrefix).stream()
                                .map(version -> version.key().substring(prefix.length())))
                .distinct()
                .toList();
    }

    /** A request without a version id would add a delete marker, which hides even a version that Object Lock retains. */
    @Override
    public void deleteFile(String key) throws IOException {
        List<ObjectIdentifier> versions = listVersions(key).stream()
                .filter(version -> version.key().equals(prefix + key))
                .toList();
        for (ObjectIdentifier version : versions) {
            call(() -> client.deleteObject(
                    request -> request.bucket(bucket).key(version.key()).versionId(version.versionId())));
        }
        if (versions.isEmpty() && containsFile(key)) {
            call(() -> client.deleteObject(request -> request.bucket(bucket).key(prefix + key)));
        }
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public String toString() {
        return location;
    }

    private boolean containsFile(String key) throws IOException {
        return listFiles(key).stream().anyMatch(file -> file.key().equals(key));
    }

    /**
     * Lists the delete markers and then the versions, oldest first, of the objects whose keys start with {@code keyPrefix}. A
     * deletion in that order that is refused at any step leaves the newest version readable.
     */
    private List<ObjectIdentifier> listVersions(String keyPrefix) throws IOException {
        List<ObjectIdentifier> markers = new ArrayList<>();
        List<ObjectIdentifier> versions = new ArrayList<>();
        try {
            for (ListObjectVersionsResponse page : client.listObjectVersionsPaginator(
                    request -> request.bucket(bucket).prefix(prefix + keyPrefix))) {
                page.deleteMarkers().forEach(marker -> markers.add(createIdentifier(marker.key(), marker.versionId())));
                page.versions().forEach(version -> versions.add(createIdentifier(version.key(), version.versionId())));
            }
        } catch (SdkException e) {
            // A store without this request has no versioning.
            if (!hasStatus(e, HttpURLConnection.HTTP_NOT_IMPLEMENTED)) {
                throw translateFailure(e);
            }
        }
        return Stream.concat(markers.stream(), versions.reversed().stream()).toList();
    }

    private static ObjectIdentifier createIdentifier(String key, String versionId) {
        return ObjectIdentifier.builder().key(key).versionId(versionId).build();
    }

    private void replaceObject(String key, RequestBody body) throws IOException {
        try {
            putObject(key, body, null);
        } catch (SdkException e) {
            throw translateFailure(e);
        }
    }

    private void putObject(String key, RequestBody body, @Nullable String ifNoneMatch) throws IOException {
        // A bucket with an Object Lock retention period refuses an upload without a checksum.
        String checksum = Md5Utils.md5AsBase64(body.contentStreamProvider().newStream());
        new UploadWatchdog(key + " to " + location, uploadIdleTimeout)
                .runUpload(
                        body,
                        monitored -> client.putObject(
                                request -> request.bucket(bucket)
                                        .key(prefix + key)
                                        .contentMD5(checksum)
                                        .ifNoneMatch(ifNoneMatch),
                                monitored));
    }

    private static boolean hasStatus(SdkException failure, int statusCode) {
        return failure instanceof S3Exception refusal && refusal.statusCode() == statusCode;
    }

    /** Stores differ in whether a listing quotes the ETag. */
    private static StoredFile createStoredFile(String key, long size, String entityTag) {
        return new StoredFile(key, size, size + " " + entityTag.replace("\"", ""));
    }

    private <T> T readObject(String key, Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (InvalidObjectStateException e) {
            String message = key + " in " + location + " is in cold storage";
            if (settings.restoreDays() == 0) {
                throw new ColdStorageException(message + "; restore it and run the command again");
            }
            requestRestore(key, e.storageClass());
            throw new ColdStorageException(message
                    + "; a restore is requested, which takes minutes to 48 hours, so run the command again later");
        } catch (SdkException e) {
            throw translateFailure(e);
        }
    }

    private void requestRestore(String key, @Nullable StorageClass storageClass) throws IOException {
        // Intelligent-Tiering moves the object itself, and refuses a lifetime for a restored copy.
        Integer days = storageClass == StorageClass.INTELLIGENT_TIERING ? null : settings.restoreDays();
        try {
            client.restoreObject(
                    request -> request.bucket(bucket).key(prefix + key).restoreRequest(restore -> restore.days(days)));
        } catch (SdkException e) {
            if (!(e instanceof S3Exception refusal
                    && "RestoreAlreadyInProgress"
                            .equals(refusal.awsErrorDetails().errorCode()))) {
                throw translateFailure(e);
            }
        }
    }

    private <T> T call(Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (SdkException e) {
            throw translateFailure(e);
        }
    }

    /** Returns the exception for a missing object or a failure that a retry may cure, and throws for any other. */
    private IOException translateFailure(SdkException failure) {
        String message = location + " at " + settings.endpoint() + ": " + failure.getMessage();
        if (failure instanceof NoSuchKeyException) {
            return new NoSuchFileException(location + " at " + settings.endpoint(), null, failure.getMessage());
        }
        if (failure instanceof S3Exception refusal
                && refusal.statusCode() < 500
                && !refusal.isThrottlingException()
                && !"RequestTimeout".equals(refusal.awsErrorDetails().errorCode())
                && !hasStatus(failure, HttpURLConnection.HTTP_CONFLICT)) {
            throw new ArchiveRefusalException(message);
        }
        return new IOException(message, failure);
    }
}
