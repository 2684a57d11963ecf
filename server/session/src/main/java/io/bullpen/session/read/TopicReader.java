package io.bullpen.session.read;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordCursor;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one offset range of each partition of a topic. Calls block, and an interrupt cancels them. */
final class TopicReader implements AutoCloseable {
    private static final int FETCH_BYTES = 1 << 20;
    private static final int FETCH_WAIT_MILLIS = 200;

    private final LogReader reader;
    private final Topic topic;
    private final long[] offsets;
    private final long[] endOffsets;
    private final long[] highWatermarks;
    private final Queue<Response> responses = new ArrayDeque<>();

    /** True if the cursor of the first response is at a record that {@link #readRecord} has not returned. */
    private boolean hasUnreadRecord;

    private boolean requiresAllRecords;

    private record Response(int partition, FetchedRecords fetched) {}

    TopicReader(Topic topic, List<OffsetRange> ranges) {
        this.reader = topic.log().openReader();
        this.topic = topic;
        this.highWatermarks = new long[ranges.size()];
        this.offsets = ranges.stream().mapToLong(OffsetRange::start).toArray();
        this.endOffsets = ranges.stream().mapToLong(OffsetRange::end).toArray();
    }

    /** Makes a fetch fail if compaction has removed one of its records. */
    void requireAllRecords() {
        requiresAllRecords = true;
    }

    boolean isFinished(int partition) {
        return offsets[partition] >= endOffsets[partition];
    }

    boolean isFinished() {
        return IntStream.range(0, offsets.length).allMatch(this::isFinished);
    }

    /** Fetches from the {@code selected} partitions, once {@link #readRecord} has returned null. Returns false if no offset advances. */
    boolean fetchRecords(IntPredicate selected) throws InterruptedException {
        List<PartitionFetch> requests = IntStream.range(0, offsets.length)
                .filter(partition -> !isFinished(partition) && selected.test(partition))
                .mapToObj(partition -> new PartitionFetch(
                        new LogPartition(topic.name(), partition),
                        topic.id(),
                        offsets[partition],
                        FETCH_BYTES / offsets.length,
                        ReadPosition.UNKNOWN_EPOCH,
                        requiresAllRecords,
                        /* includesUncommitted= */ false,
                        ReadPosition.UNKNOWN_FINGERPRINT))
                .toList();
        List<FetchedRecords> results = Topic.awaitResponse(reader.fetch(requests, FETCH_WAIT_MILLIS));
        for (int index = 0; index < requests.size(); index++) {
            int partition = requests.get(index).partition().index();
            responses.add(new Response(partition, results.get(index)));
            highWatermarks[partition] = results.get(index).endOffset();
        }
        return responses.stream().anyMatch(response -> response.fetched().nextOffset() > offsets[response.partition()]);
    }

    /** Returns a cursor at the next fetched record, or null if another fetch is needed. */
    @Nullable
    RecordCursor readRecord() {
        skipToNextRecord();
        if (!hasUnreadRecord) {
            return null;
        }
        hasUnreadRecord = false;
        offsets[getPartition()]++;
        return responses.element().fetched().records();
    }

    /** Leaves the current record, and moves the offsets past the fetched markers and aborted records before the next. */
    void skipToNextRecord() {
        while (!hasUnreadRecord && !responses.isEmpty()) {
            Response response = responses.element();
            RecordCursor records = response.fetched().records();
            hasUnreadRecord = advanceCursor(records) && records.getOffset() < endOffsets[response.partition()];
            offsets[response.partition()] = hasUnreadRecord
                    ? records.getOffset()
                    : responses.remove().fetched().nextOffset();
        }
    }

    private boolean advanceCursor(RecordCursor records) {
        try {
            return records.advance();
        } catch (LogException refusal) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "cannot read partition %d of %s: %s".formatted(getPartition(), topic.name(), refusal.getMessage()));
        }
    }

    /** Returns true if the last fetch, of which no record has been read, left no offset in an open transaction or beyond. */
    boolean hasFetchedToLogEnd() {
        return responses.stream()
                .allMatch(response ->
                        response.fetched().nextOffset() >= response.fetched().endOffset());
    }

    Topic getTopic() {
        return topic;
    }

    /** Continues {@code partition} at {@code offset}, once {@link #readRecord} has returned null. */
    void seekPartition(int partition, long offset) {
        offsets[partition] = offset;
    }

    /** Discards the fetched records, and continues with {@code ranges}. */
    void resetRanges(List<OffsetRange> ranges) {
        responses.clear();
        hasUnreadRecord = false;
        Arrays.setAll(offsets, partition -> ranges.get(partition).start());
        Arrays.setAll(endOffsets, partition -> ranges.get(partition).end());
    }

    /** Returns true if {@link #skipToNextRecord} has found a record in {@code partition}. */
    boolean hasNextRecord(int partition) {
        return hasUnreadRecord && getPartition() == partition;
    }

    /** Returns the offset below which all records of the range of {@code partition} have been read. */
    long getReadOffset(int partition) {
        return Math.min(offsets[partition], endOffsets[partition]);
    }

    /** Returns the high watermark of {@code partition} at its last fetch. */
    long getHighWatermark(int partition) {
        return highWatermarks[partition];
    }

    /** Returns the partition of the current record. */
    int getPartition() {
        return responses.element().partition();
    }

    /** Returns the offset of the first unread record in each partition. The caller must not change the array. */
    long[] getNextOffsets() {
        return offsets;
    }

    @Override
    public void close() {
        reader.close();
    }
}
