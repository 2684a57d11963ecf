package io.bullpen.storage;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.BlobStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** A file per blob, below a directory that all nodes share. */
record DirectoryBlobStore(Path root) implements BlobStore {
    @Override
    public String getUrl() {
        return root.toUri().toString();
    }

    @Override
    public Executor getExecutor() {
        return BlobStores.EXECUTOR;
    }

    @Override
    public void writeBlob(String key, ByteSlice bytes) throws IOException {
        Path file = resolveKey(key);
        Files.createDirectories(file.getParent());
        try (FileChannel channel = FileChannel.open(
                file, StandardOpenOption.WRITE, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING)) {
            for (ByteBuffer buffer = ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length());
                    buffer.hasRemaining(); ) {
                channel.write(buffer);
            }
            channel.force(false);
        }
        for (Path directory = file.getParent();
                directory != null && directory.startsWith(root);
                directory = directory.getParent()) {
            try (FileChannel channel = FileChannel.open(directory)) {
                channel.force(true);
            }
        }
    }

    @Override
    public ByteSlice readBlob(String key) throws IOException {
        return ByteSlice.of(Files.readAllBytes(resolveKey(key)));
    }

    @Override
    public List<String> listKeys(String prefix) throws IOException {
        Path directory = resolveKey(prefix);
        if (Files.notExists(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.find(directory, Integer.MAX_VALUE, (_, file) -> file.isRegularFile())) {
            return files.map(file -> root.relativize(file).toString()).toList();
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
    }

    @Override
    public void deleteBlobs(List<String> keys) throws IOException {
        for (String key : keys) {
            Files.deleteIfExists(resolveKey(key));
        }
        for (Path directory : keys.stream()
                .filter(key -> key.contains("/"))
                .map(key -> root.resolve(key).getParent())
                .distinct()
                .toList()) {
            try {
                Files.deleteIfExists(directory);
            } catch (DirectoryNotEmptyException _) {
                // It is deleted with its last blob.
            }
        }
    }

    /** A root that is not mounted must neither be created on the local disk, nor look like an empty store. */
    private Path resolveKey(String key) throws IOException {
        if (!Files.isDirectory(root)) {
            throw new IOException(root + " is not a directory");
        }
        return root.resolve(key);
    }
}
