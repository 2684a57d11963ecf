package io.bullpen.catalog;

import io.bullpen.data.Position;
import io.bullpen.data.Stored;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A complete checkpoint: the state after exactly the rows below {@code position}, all of whose output is committed.
 * Every worker reads this record, so it lists the state files of the first row of tasks only.
 *
 * @param replayPoints for each source partition, a point no later than its first accepted row at {@code position}
 * @param taskStates the state files of the first tasks, by task index, oldest first
 * @param indexFiles list the state files of the remaining tasks, in the order of those tasks
 */
public record Checkpoint(
        @Stored("position") Position position,
        @Stored("replayPoints") List<SourcePoint> replayPoints,
        @Stored("taskStates") List<List<StateFile>> taskStates,
        @Stored("indexFiles") List<IndexFile> indexFiles) {
    /**
     * The records with key {@code name} within {@code offsets} of one partition of the checkpoint topic, or else one blob for each of {@code offsets}.
     *
     * @param manifest lists the page files that this file names. Only the last state file of a task has one.
     */
    public record StateFile(
            @Stored("name") String name,
            @Stored("partition") int partition,
            @Stored("offsets") OffsetRange offsets,
            @Stored("byteCount") long byteCount,

            @Stored(value = "manifest", defaultJson = "null") @Nullable
            StateFile manifest) {
        private static final int BLOB_PARTITION = -1;

        public StateFile(String name, int partition, OffsetRange offsets, long byteCount) {
            this(name, partition, offsets, byteCount, null);
        }

        public static StateFile ofBlobs(String name, OffsetRange parts, long byteCount) {
            return new StateFile(name, BLOB_PARTITION, parts, byteCount);
        }

        public boolean isInBlobStore() {
            return partition == BLOB_PARTITION;
        }

        public String formatBlobKey(long part) {
            return name + "." + part;
        }

        public List<String> listBlobKeys() {
            return LongStream.range(offsets.start(), offsets.end())
                    .mapToObj(this::formatBlobKey)
                    .toList();
        }

        /** Returns this file with the later parts {@code tail}. */
        public StateFile appendFile(StateFile tail) {
            return new StateFile(
                    name, partition, new OffsetRange(offsets.start(), tail.offsets.end()), byteCount + tail.byteCount);
        }

        public StateFile withManifest(@Nullable StateFile newManifest) {
            return new StateFile(name, partition, offsets, byteCount, newManifest);
        }
    }

    /** A file that lists the state files of {@code taskCount} consecutive tasks. */
    public record IndexFile(
            @Stored("taskCount") int taskCount,
            @Stored("file") StateFile file) {}

    /** Returns the start of a dataflow, which has no state. */
    public static Checkpoint createInitial(Position position, List<SourcePoint> replayPoints) {
        return new Checkpoint(position, replayPoints, List.of(), List.of());
    }

    public int countTasks() {
        return taskStates.size()
                + indexFiles.stream().mapToInt(IndexFile::taskCount).sum();
    }
}
