package io.bullpen.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.BlobStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What checkpoints require of every store. */
abstract class BlobStoreContract {
    abstract BlobStore getStore();

    @Test
    void returnsTheBytesOfTheLastWrite() throws IOException {
        byte[] bytes = new byte[5 << 20];
        new Random(1).nextBytes(bytes);
        ByteSlice slice = new ByteSlice(bytes, 7, 4 << 20);
        getStore().writeBlob("a.-_B/1/file.0", ByteSlice.of(bytes));
        getStore().writeBlob("a.-_B/1/file.0", slice);

        assertThat(getStore().readBlob("a.-_B/1/file.0").copyBytes()).isEqualTo(slice.copyBytes());
    }

    @Test
    void reportsAMissingBlob() {
        assertThatThrownBy(() -> getStore().readBlob("missing/1/file.0")).isInstanceOf(NoSuchFileException.class);
    }

    /** S3 lists and deletes 1,000 keys per request. */
    @Test
    void listsAndDeletesManyKeys() throws IOException {
        List<String> keys =
                IntStream.range(0, 1100).mapToObj(index -> "many/1/" + index).toList();
        for (String key : keys) {
            getStore().writeBlob(key, ByteSlice.ofUtf8(key));
        }
        getStore().writeBlob("many/10/0", ByteSlice.ofUtf8("other"));
        assertThat(getStore().listKeys("many/1/")).containsExactlyInAnyOrderElementsOf(keys);

        getStore().deleteBlobs(keys);
        getStore().deleteBlobs(keys.subList(0, 2));
        assertThat(getStore().listKeys("many/1/")).isEmpty();
        assertThat(getStore().listKeys("many/")).containsExactly("many/10/0");
    }
}
