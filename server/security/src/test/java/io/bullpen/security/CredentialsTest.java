package io.bullpen.security;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
    @Test
    void refusesTheKeyOfAnotherCertificate(@TempDir Path parent) throws Exception {
        Path directory = parent.resolve("first");
        var _ = CredentialsGenerator.createDirectory(directory, List.of());
        Credentials other = CredentialsGenerator.createDirectory(parent.resolve("second"), List.of());
        Files.writeString(directory.resolve(Credentials.KEY_FILE), other.readFile(Credentials.KEY_FILE));

        assertThatThrownBy(() -> Credentials.readDirectory(directory)).hasMessageContaining("node.key is not the key");
    }
}
