package io.bullpen.broker.wal;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogSegment;

/** One file of the write-ahead log: a sequence of {@link WalEntry}. Its name has the version of that format. */
final class WalFile {
    private static final String NAME_PREFIX = "write-ahead-v1-";

    private final Path directory;
    private final long number;
    private final Path path;
    private final FileChannel channel;
    private final OutputStream output;

    /** The position of this file's first entry for each segment. */
    private final Map<LogSegment, Integer> firstPositions = new LinkedHashMap<>();

    private volatile long byteCount;

    /** Kafka ignores unknown files in its log {@code directory}, but refuses unknown subdirectories. */
    WalFile(Path directory, long number) throws IOException {
        this.directory = directory;
        this.number = number;
        path = directory.resolve(String.format(Locale.ROOT, "%s%012d", NAME_PREFIX, number));
        channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        output = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 20);
        Utils.flushDir(directory);
    }

    /** Returns the write-ahead files in {@code directory}, oldest first. */
    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(path -> path.getFileName().toString().startsWith(NAME_PREFIX))
                    .sorted()
                    .toList();
        }
    }

    WalFile createSuccessor() throws IOException {
        return new WalFile(directory, number + 1);
    }

    void writeAndSync(List<Append> appends) throws IOException {
        for (Append append : appends) {
            firstPositions.putIfAbsent(append.segment(), append.position());
            output.write(append.entry());
        }
        output.flush();
        channel.force(/* metaData= */ false);
        byteCount = channel.position();
    }

    long getByteCount() {
        return byteCount;
    }

    /**
     * Makes the entries durable in their segments, whose indexes Kafka's recovery rebuilds. Before each segment, it calls
     * {@code progressListener} with the fraction that is done.
     */
    void syncSegments(DoubleConsumer progressListener) throws IOException {
        int syncedCount = 0;
        for (var entry : firstPositions.entrySet()) {
            progressListener.accept((double) syncedCount++ / firstPositions.size());
            var records = entry.getKey().log();
            try {
                records.channel().force(/* metaData= */ false);
            } catch (ClosedChannelException _) {
                // Retention or the deletion of its topic has removed the segment.
                continue;
            }
            if (entry.getValue() == 0) {
                Utils.flushDirIfExists(records.file().toPath().getParent());
            }
        }
    }

    void deleteFile() throws IOException {
        channel.close();
        Files.delete(path);
        Utils.flushDir(directory);
    }
}
