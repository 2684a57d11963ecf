package io.bullpen.dataflow.sink;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import java.util.concurrent.CompletableFuture;

/** Takes what a source reader commits. The futures complete on the thread of the caller. */
public interface ReaderSink {
    /** Adds a late or rejected record. The offsets of one source partition increase. */
    void addSideOutput(SourcePoint source, RecordChunk record);

    void setReadPosition(int sourcePartition, ReadPosition readPosition);

    /** Makes the next flush commit the read positions, even without rows. */
    CompletableFuture<Void> requireReadPositions();

    /** Commits what has been added, as soon as it is due and no commit is in flight. */
    void flush();

    /** Returns true while the task must neither return step credits nor fetch. */
    boolean isFull();
}
