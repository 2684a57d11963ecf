package io.bullpen.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.BlobStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryBlobStoreTest extends BlobStoreContract {
    @TempDir
    Path directory;

    @Override
    BlobStore getStore() {
        return BlobStores.openStore(directory.toUri());
    }

    @Test
    void neitherCreatesAMissingRootNorReportsItsBlobsAsMissing() throws IOException {
        BlobStore store = getStore();
        Files.delete(directory);

        assertThatThrownBy(() -> store.writeBlob("a/b", ByteSlice.ofUtf8("c"))).isExactlyInstanceOf(IOException.class);
        assertThatThrownBy(() -> store.readBlob("a/b")).isExactlyInstanceOf(IOException.class);
        assertThatThrownBy(this::getStore).hasMessageContaining("is not a directory");
        assertThat(directory).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/state", "state", "file:state", "file://mnt/state", "ftp:///state"})
    void refusesAnotherKindOfUrl(String url) {
        assertThatThrownBy(() -> BlobStores.openStore(URI.create(url))).hasMessageContaining("file:///ABSOLUTE");
    }
}
