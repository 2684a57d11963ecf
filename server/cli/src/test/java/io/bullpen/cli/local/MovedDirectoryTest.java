package io.bullpen.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedDirectoryTest {
    @Test
    void movesOnlyThePathsInsideTheDataDirectory(@TempDir Path parent) throws IOException {
        Path original = Files.createDirectory(parent.resolve("original"));
        Path kafkaConfig = parent.resolve("kafka.properties");
        ClusterAccess access = ClusterAccess.DEFAULT.withOverrides(null, kafkaConfig, original.resolve("my secrets"));
        new LocalCluster(original).writeTopology(ClusterTopology.createDefault().withAccess(access));
        assertThat(new LocalCluster(original).readTopology().access()).isEqualTo(access);

        Path restored = Files.move(original, parent.resolve("restored"));

        assertThat(new LocalCluster(restored).readTopology().access())
                .isEqualTo(access.withOverrides(null, null, restored.resolve("my secrets")));
    }
}
