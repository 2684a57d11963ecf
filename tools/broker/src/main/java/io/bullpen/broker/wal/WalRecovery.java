package io.bullpen.broker.wal;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadataFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogFileUtils;

/** Restores the bytes that segment files lost with the page cache. An interrupted recovery can run again. */
final class WalRecovery implements Closeable {
    /** The directories of deleted partitions have a suffix after the index. */
    private static final Pattern PARTITION_DIRECTORY = Pattern.compile(".+-(\\d+)");

    private final Map<PartitionId, File> partitionDirectories = new HashMap<>();
    private final Map<File, FileChannel> segments = new HashMap<>();
    private final Set<File> deletedSegments = new HashSet<>();

    private record PartitionId(Uuid topicId, int partition) {}

    private WalRecovery(Path directory, LogDirFailureChannel failureChannel) throws IOException {
        try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
            for (Path child : children) {
                Matcher name = PARTITION_DIRECTORY.matcher(child.getFileName().toString());
                File metadata = PartitionMetadataFile.newFile(child.toFile());
                if (name.matches() && metadata.exists()) {
                    Uuid topicId = new PartitionMetadataFile(metadata, failureChannel)
                            .read()
                            .topicId();
                    partitionDirectories.put(new PartitionId(topicId, Integer.parseInt(name.group(1))), child.toFile());
                }
            }
        }
    }

    /** Replays and deletes the write-ahead files. The caller has locked {@code directory}, and has opened no log. */
    static void recoverDirectory(Path directory, LogDirFailureChannel failureChannel) throws IOException {
        List<Path> files = WalFile.listFiles(directory);
        if (files.isEmpty()) {
            return;
        }
        try (WalRecovery recovery = new WalRecovery(directory, failureChannel)) {
            for (Path file : files) {
                long validBytes = recovery.replayFile(file);
                // Only the last file can end in a write that was never synced.
                if (validBytes < Files.size(file) && !file.equals(files.getLast())) {
                    throw new IOException(
                            "%s is damaged at byte %d; delete it to start anyway, which can lose acknowledged records"
                                    .formatted(file, validBytes));
                }
            }
            recovery.syncSegments();
        }
        for (Path file : files) {
            Files.delete(file);
            Utils.flushDir(directory);
        }
    }

    @Override
    public void close() throws IOException {
        Utils.closeAll(segments.values().toArray(Closeable[]::new));
    }

    /** Returns the length of the valid entries. */
    private long replayFile(Path file) throws IOException {
        long validBytes = 0;
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file), 1 << 20)) {
            for (var entry = WalEntry.readNext(input); entry.isPresent(); entry = WalEntry.readNext(input)) {
                restoreEntry(entry.get());
                validBytes += entry.get().getEncodedLength();
            }
        }
        return validBytes;
    }

    private void restoreEntry(WalEntry entry) throws IOException {
        File directory = partitionDirectories.get(new PartitionId(entry.topicId(), entry.partition()));
        if (directory == null) {
            // Kafka syncs the topic ID before the first append, so the topic was deleted.
            return;
        }
        File file = LogFileUtils.logFile(directory, entry.baseOffset());
        FileChannel segment = segments.get(file);
        if (segment == null) {
            if (deletedSegments.contains(file) || isDeleted(file, entry)) {
                deletedSegments.add(file);
                return;
            }
            segment = FileChannel.open(
                    file.toPath(), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
            segments.put(file, segment);
        }
        // Most entries have reached their segment, and rewriting them would lengthen the sync.
        ByteBuffer stored = ByteBuffer.allocate(entry.records().remaining());
        Utils.readFully(segment, stored, entry.position());
        if (!stored.flip().equals(entry.records())) {
            Utils.writeFully(segment.position(entry.position()), entry.records().duplicate());
        }
    }

    /**
     * Returns true if {@code segment} is missing although its name was durable. A checkpoint has synced the name if
     * {@code firstEntry} is not at its start, and a roll has if a later segment exists. Kafka rolls before it deletes the last one.
     */
    private static boolean isDeleted(File segment, WalEntry firstEntry) throws IOException {
        if (segment.exists()) {
            return false;
        }
        try (Stream<Path> siblings = Files.list(segment.toPath().getParent())) {
            return firstEntry.position() > 0
                    || siblings.map(Path::toFile)
                            .filter(LogFileUtils::isLogFile)
                            .anyMatch(file -> LogFileUtils.offsetFromFile(file) > firstEntry.baseOffset());
        }
    }

    private void syncSegments() throws IOException {
        for (var segment : segments.entrySet()) {
            segment.getValue().force(/* metaData= */ false);
            Utils.flushDir(segment.getKey().toPath().getParent());
        }
    }
}
