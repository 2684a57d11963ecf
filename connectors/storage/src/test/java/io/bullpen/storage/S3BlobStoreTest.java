package io.bullpen.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.BlobStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

class S3BlobStoreTest extends BlobStoreContract {
    private static SeaweedServer server;
    private static BlobStore store;

    @BeforeAll
    static void startServer(@TempDir Path directory) throws IOException, InterruptedException {
        server = SeaweedServer.start(directory);
        store = openStore(SeaweedServer.SECRET_KEY);
    }

    @AfterAll
    static void stopServer() {
        server.close();
    }

    @Override
    BlobStore getStore() {
        return store;
    }

    @Test
    void reportsARefusalAsAFailureThatCanBeRetried() {
        BlobStore refused = openStore("wrong");

        assertThatThrownBy(() -> refused.writeBlob("a/b", ByteSlice.ofUtf8("c")))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("403");
        assertThatThrownBy(() -> refused.readBlob("a/b")).isExactlyInstanceOf(IOException.class);
    }

    private static BlobStore openStore(String secretKey) {
        return new S3BlobStore(
                S3Location.parseUrl(server.getUrl()),
                StaticCredentialsProvider.create(AwsBasicCredentials.create(SeaweedServer.ACCESS_KEY, secretKey)));
    }
}
