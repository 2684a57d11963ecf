package io.bullpen.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Imitates a power loss: copies the directory of a running broker, and cuts the copy's segments to their synced sizes. */
@Timeout(300)
class WriteAheadRecoveryTest {
    /** Fills more than one segment of each partition. */
    private static final int ROLLING_ROUND_COUNT = 120;

    @TempDir
    private Path directory;

    @Test
    void restoresRolledSegmentsAndIgnoresATornEntry() throws Exception {
        BrokerSettings original = createSettings("original", Map.of("log.cleaner.backoff.ms", "3600000"));
        try (var _ = Broker.start(original)) {
            createProbe(original).writeAndRead(ROLLING_ROUND_COUNT);
            copyFiles(original.dataDirectory(), Map.of());
        }
        List<Path> files = listFiles(getCopyDirectory(), "write-ahead-.*");
        Files.write(files.getLast(), new byte[] {0, 0, 1, 0, 7, 7, 7, 7, 7}, StandardOpenOption.APPEND);
        Files.delete(listFiles(getCopyDirectory().resolve("probe.acks-all-0"), ".*\\.log")
                .getLast());

        assertCopyLosesNothing(ROLLING_ROUND_COUNT);
    }

    @Test
    void replaysNothingIntoACompactedSegment() throws Exception {
        BrokerSettings original = createSettings("original", Map.of("log.cleaner.backoff.ms", "50"));
        try (var _ = Broker.start(original)) {
            createProbe(original).writeAndRead(ROLLING_ROUND_COUNT);
            for (Path segment : listFiles(original.dataDirectory(), "0+\\.log")) {
                while (segment.toString().contains(DurabilityProbe.COMPACTED_TOPIC) && !isCompacted(segment)) {
                    Thread.sleep(10);
                }
            }
            Map<Path, Long> syncedSizes = new HashMap<>();
            listFiles(original.dataDirectory(), ".*\\.log")
                    .forEach(
                            segment -> syncedSizes.put(segment, segment.toFile().length()));
            createProbe(original).writeAndRead(3);
            copyFiles(original.dataDirectory(), syncedSizes);
        }

        assertCopyLosesNothing(ROLLING_ROUND_COUNT + 3);
    }

    @Test
    void restoresNoDeletedSegment() throws Exception {
        BrokerSettings original = createSettings("original", Map.of("log.cleaner.backoff.ms", "3600000"));
        try (var _ = Broker.start(original)) {
            createProbe(original).writeAndRead(ROLLING_ROUND_COUNT);
            copyFiles(original.dataDirectory(), Map.of());
        }
        // Retention deletes the oldest segment, whose records are still in the write-ahead file.
        Path deleted = listFiles(getCopyDirectory().resolve("probe.acks-all-0"), ".*\\.log")
                .getFirst();
        Files.delete(deleted);

        try (var _ = Broker.start(createSettings("copy", Map.of()))) {
            assertThat(deleted).doesNotExist();
        }
    }

    @Test
    void refusesDamageBeforeTheLastFile() throws IOException {
        BrokerSettings settings = createSettings("original", Map.of());
        Files.createDirectories(settings.dataDirectory());
        Path damaged = Files.writeString(settings.dataDirectory().resolve("write-ahead-v1-000000000000"), "damaged");
        Files.createFile(settings.dataDirectory().resolve("write-ahead-v1-000000000001"));

        assertThatThrownBy(() -> Broker.start(settings)).hasMessageContaining(damaged + " is damaged at byte 0");
        assertThat(damaged).exists();
    }

    private void assertCopyLosesNothing(int roundCount) throws IOException {
        BrokerSettings copy = createSettings("copy", Map.of());
        try (var _ = Broker.start(copy)) {
            assertThat(createProbe(copy).readHistory()).hasSize(roundCount / 3 * 2 * 16);
            assertThat(createProbe(copy).countLostRecords()).isEmpty();
        }
        assertThat(listFiles(getCopyDirectory(), "write-ahead-.*"))
                .allMatch(file -> file.toFile().length() == 0);
    }

    private static boolean isCompacted(Path segment) {
        long size = segment.toFile().length();
        return size > 0 && size < 900_000;
    }

    private BrokerSettings createSettings(String name, Map<String, String> overrides) {
        BrokerSettings settings =
                BrokerSettings.forLoopback(directory.resolve(name), 1).getFirst();
        Map<String, String> properties = new HashMap<>(settings.properties());
        properties.put("log.flush.interval.messages", "1");
        // Kafka then stores no recovery point, which would exempt the segments that the test cuts from its recovery.
        properties.put("log.initial.task.delay.ms", "3600000");
        properties.putAll(overrides);
        return settings.withProperties(properties);
    }

    private DurabilityProbe createProbe(BrokerSettings settings) {
        return new DurabilityProbe(settings.getAddress(), directory.resolve("history"));
    }

    private Path getCopyDirectory() {
        return directory.resolve("copy/broker-0");
    }

    /** Keeps the whole metadata log, which the controller syncs itself. */
    private void copyFiles(Path source, Map<Path, Long> syncedSizes) throws IOException {
        for (Path file : listFiles(source, ".*")) {
            Path target = getCopyDirectory().resolve(source.relativize(file));
            Files.createDirectories(target.getParent());
            try {
                Files.copy(file, target);
            } catch (NoSuchFileException _) {
                continue;
            }
            if (file.toString().endsWith(".log") && !file.toString().contains("__cluster_metadata")) {
                try (FileChannel segment = FileChannel.open(target, StandardOpenOption.WRITE)) {
                    segment.truncate(syncedSizes.getOrDefault(file, 0L));
                }
            }
        }
    }

    /** Unlike {@link Files#walk}, tolerates files that the broker renames meanwhile. */
    private static List<Path> listFiles(Path root, String namePattern) {
        String[] names = root.toFile().list();
        if (names == null) {
            return root.getFileName().toString().matches(namePattern) ? List.of(root) : List.of();
        }
        return Stream.of(names)
                .sorted()
                .flatMap(name -> listFiles(root.resolve(name), namePattern).stream())
                .toList();
    }
}
