package io.bullpen.broker.wal;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogSegment;

/** Makes a group durable without a write-ahead file, by syncing its segment files in parallel. */
final class WalFile {
    private static final ExecutorService THREADS =
            Executors.newFixedThreadPool(32, Thread.ofPlatform().name("segment-sync").daemon().factory());

    WalFile(Path directory, long number) {}

    static List<Path> listFiles(Path directory) {
        return List.of();
    }

    WalFile createSuccessor() {
        return this;
    }

    void writeAndSync(List<Append> appends) throws IOException {
        Map<LogSegment, Future<Append>> syncs = new HashMap<>();
        for (Append append : appends) {
            var _ = syncs.computeIfAbsent(append.segment(), _ -> THREADS.submit(() -> syncSegment(append)));
        }
        try {
            for (Future<Append> sync : syncs.values()) {
                sync.get();
            }
        } catch (InterruptedException | ExecutionException e) {
            throw new IOException(e);
        }
    }

    private static Append syncSegment(Append append) throws IOException {
        try {
            append.segment().log().channel().force(/* metaData= */ false);
        } catch (ClosedChannelException _) {
            return append;
        }
        if (append.position() == 0) {
            Utils.flushDirIfExists(append.log().dir().toPath());
        }
        return append;
    }

    long getByteCount() {
        return 0;
    }

    void syncSegments() {}

    void deleteFile() {}
}
