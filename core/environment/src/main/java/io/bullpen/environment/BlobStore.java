package io.bullpen.environment;

import io.bullpen.data.ByteSlice;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Immutable byte sequences that all nodes share. A key consists of names separated by slashes. Any thread may call it. Calls
 * block for a bounded time, so they belong on {@link #getExecutor} unless the caller cannot continue without the result.
 */
public interface BlobStore {
    /** Returns the location, for messages. It contains no secret. */
    String getUrl();

    /** Returns an executor that runs any number of calls concurrently. */
    Executor getExecutor();

    /** Stores {@code bytes} durably. After a failure, the blob may exist or be incomplete, and the call can be repeated. */
    void writeBlob(String key, ByteSlice bytes) throws IOException;

    /**
     * Returns the contents of a blob.
     *
     * @throws NoSuchFileException if it does not exist
     */
    ByteSlice readBlob(String key) throws IOException;

    /** Returns all keys that start with {@code prefix}, which ends with a slash. */
    List<String> listKeys(String prefix) throws IOException;

    /** Deletes those of {@code keys} that exist. */
    void deleteBlobs(List<String> keys) throws IOException;
}
