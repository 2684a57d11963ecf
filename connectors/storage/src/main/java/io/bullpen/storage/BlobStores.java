package io.bullpen.storage;

import io.bullpen.environment.BlobStore;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;

/** Opens the store at a URL. */
public final class BlobStores {
    /** Callers bound their calls in flight. */
    static final Executor EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("blob-", 0).daemon().factory());

    private BlobStores() {}

    /**
     * Returns the store at {@code url}. S3 takes its credentials from the default chain of the AWS SDK.
     *
     * @throws IllegalArgumentException if {@code url} is malformed, or names a missing directory
     */
    public static BlobStore openStore(URI url) {
        if ("s3".equals(url.getScheme())) {
            return new S3BlobStore(
                    S3Location.parseUrl(url),
                    DefaultCredentialsProvider.builder().build());
        }
        if (!"file".equals(url.getScheme())
                || url.isOpaque()
                || url.getAuthority() != null
                || url.getQuery() != null
                || url.getFragment() != null) {
            throw new IllegalArgumentException("use file:///ABSOLUTE/DIRECTORY or s3://BUCKET/PREFIX");
        }
        Path directory = Path.of(url.getPath());
        if (!Files.isDirectory(directory)) {
            throw new IllegalArgumentException("%s is not a directory; create or mount it".formatted(directory));
        }
        return new DirectoryBlobStore(directory);
    }
}
