package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The topic whose records change a reference table. The catalog records each change together with the progress, so no result depends on that topic.
 *
 * @param source has the columns of the reference table, and no event time
 * @param schemas the writer schemas of the values and keys
 */
public record ReferenceFeed(
        @Stored("source") StreamTable source,
        @Stored("schemas") SchemaHistory schemas,
        @Stored("progress") Progress progress) {
    /**
     * How far the topic has been applied.
     *
     * @param offsets by partition, the next offset to read; a partition without one is read from its start
     * @param loaded true once the end of the topic has been reached
     * @param keysDiffer true once the key of a record has differed from its primary key, so that a tombstone identifies no row
     * @param error why the last attempt to read failed, or null
     */
    public record Progress(
            @Stored("topicId") String topicId,
            @Stored("offsets") List<Long> offsets,
            @Stored("loaded") boolean loaded,
            @Stored("keysDiffer") boolean keysDiffer,
            @Stored("rejectedCount") long rejectedCount,
            @Stored("lastRejection") @Nullable String lastRejection,
            @Stored("error") @Nullable String error) {
        public static Progress createInitial(String topicId) {
            return new Progress(topicId, List.of(), false, false, 0, null, null);
        }

        public Progress withError(@Nullable String newError) {
            return new Progress(topicId, offsets, loaded, keysDiffer, rejectedCount, lastRejection, newError);
        }

        public Progress withPosition(String newTopicId, List<Long> newOffsets) {
            return new Progress(newTopicId, newOffsets, loaded, keysDiffer, rejectedCount, lastRejection, null);
        }
    }

    ReferenceFeed withProgress(Progress newProgress, SchemaHistory addedSchemas) {
        return new ReferenceFeed(source, schemas.plus(addedSchemas), newProgress);
    }
}
