package io.bullpen.storage;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.BlobStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/** An object per blob, in a bucket of Amazon S3 or of a compatible store. */
final class S3BlobStore implements BlobStore {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_KEYS_PER_DELETION = 1000;

    private final S3Location location;
    private final S3Client client;

    S3BlobStore(S3Location location, AwsCredentialsProvider credentials) {
        this.location = location;
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(UrlConnectionHttpClient.builder().socketTimeout(SOCKET_TIMEOUT))
                .credentialsProvider(credentials)
                .overrideConfiguration(settings -> settings.apiCallTimeout(CALL_TIMEOUT))
                // Blobs have checksums of their own, and many compatible stores know only MD5.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .addPlugin(LegacyMd5Plugin.create());
        if (location.region() != null) {
            builder.region(Region.of(location.region()));
        }
        if (location.endpoint() != null) {
            builder.endpointOverride(location.endpoint()).forcePathStyle(true);
        }
        try {
            client = builder.build();
        } catch (SdkClientException failure) {
            throw new IllegalArgumentException("add ?region=REGION (%s)".formatted(failure.getMessage()), failure);
        }
    }

    @Override
    public String getUrl() {
        return "s3://" + location.bucket() + "/" + location.prefix();
    }

    @Override
    public Executor getExecutor() {
        return BlobStores.EXECUTOR;
    }

    @Override
    public void writeBlob(String key, ByteSlice bytes) throws IOException {
        RequestBody body = RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(bytes.array(), bytes.offset(), bytes.length()),
                bytes.length(),
                "application/octet-stream");
        sendRequest(() ->
                client.putObject(request -> request.bucket(location.bucket()).key(location.prefix() + key), body));
    }

    @Override
    public ByteSlice readBlob(String key) throws IOException {
        return ByteSlice.of(sendRequest(() -> client.getObjectAsBytes(
                        request -> request.bucket(location.bucket()).key(location.prefix() + key)))
                .asByteArrayUnsafe());
    }

    @Override
    public List<String> listKeys(String prefix) throws IOException {
        return sendRequest(() -> client
                .listObjectsV2Paginator(
                        request -> request.bucket(location.bucket()).prefix(location.prefix() + prefix))
                .contents()
                .stream()
                .map(object -> object.key().substring(location.prefix().length()))
                .toList());
    }

    @Override
    public void deleteBlobs(List<String> keys) throws IOException {
        for (List<ObjectIdentifier> objects : keys.stream()
                .map(key ->
                        ObjectIdentifier.builder().key(location.prefix() + key).build())
                .gather(Gatherers.windowFixed(MAX_KEYS_PER_DELETION))
                .toList()) {
            List<S3Error> errors = sendRequest(() -> client.deleteObjects(request -> request.bucket(location.bucket())
                            .delete(deletion -> deletion.objects(objects).quiet(true))))
                    .errors();
            if (!errors.isEmpty()) {
                throw new IOException("cannot delete %s: %s"
                        .formatted(errors.getFirst().key(), errors.getFirst().message()));
            }
        }
    }

    private static <T> T sendRequest(Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (NoSuchKeyException failure) {
            throw new NoSuchFileException(failure.getMessage());
        } catch (SdkException | UncheckedIOException failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }
}
