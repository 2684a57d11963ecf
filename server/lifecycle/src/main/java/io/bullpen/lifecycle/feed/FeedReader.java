package io.bullpen.lifecycle.feed;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.ReferenceFeed;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RemoteTopic;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.lifecycle.source.SourceLoss;
import io.bullpen.lifecycle.source.TopicSample;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceWriter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads the topic of one reference table from its recorded progress. It is used by one attempt at a time. */
public final class FeedReader {
    private static final int SAMPLE_RECORD_COUNT = 1000;

    private final LogService log;
    private final Executor executor;

    /** The ends of the topic when the table last had no row whose tombstone can have been compacted. */
    private List<Long> checkedEnds = List.of();

    public FeedReader(LogService log, Executor executor) {
        this.log = log;
        this.executor = executor;
    }

    /** Fails if {@code table} would reject most of the newest records, and sends a notice if it would reject some. */
    public CompletableFuture<Void> checkSample(ReferenceTable table, ReferenceFeed feed, Consumer<String> notices) {
        return log.listOffsets(feed.source().topic())
                .thenComposeAsync(
                        retained -> FeedBatch.readBatch(
                                log,
                                executor,
                                table,
                                feed,
                                TopicSample.selectNewest(retained, Math.ceilDiv(SAMPLE_RECORD_COUNT, retained.size()))),
                        executor)
                .thenAccept(sample -> {
                    String summary = "table \"%s\" rejects %d of %d records sampled from topic \"%s\", such as %s"
                            .formatted(
                                    table.name(),
                                    sample.getRejectedCount(),
                                    sample.getRecordCount(),
                                    getTopicName(feed),
                                    sample.getProgress().lastRejection());
                    if (2 * sample.getRejectedCount() > sample.getRecordCount()) {
                        throw new QueryException(
                                SqlState.INVALID_TABLE_DEFINITION,
                                summary + "; check 'format' and the names and types of the columns");
                    }
                    if (sample.getRejectedCount() > 0) {
                        notices.accept(summary);
                    }
                });
    }

    /** Returns the next changes of {@code entry}, or nothing if its progress is current. Fails if unread records are lost. */
    public CompletableFuture<Optional<FeedBatch>> readChanges(ReferenceEntry entry) {
        ReferenceFeed feed = Objects.requireNonNull(entry.feed());
        ReferenceFeed.Progress progress = feed.progress();
        return log.listOffsets(feed.source().topic()).thenCompose(retained -> {
            if (progress.error() == null && progress.offsets().equals(listEnds(retained))) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            return describeTopic(feed)
                    .thenComposeAsync(topic -> readRanges(entry, feed, topic, retained), executor)
                    .thenApply(Optional::of);
        });
    }

    /** Returns the progress of {@code feed}, with each partition that has lost its next record moved to its first retained one. */
    public CompletableFuture<ReferenceFeed.Progress> skipGap(ReferenceFeed feed) {
        return describeTopic(feed).thenCombine(log.listOffsets(feed.source().topic()), (topic, retained) -> {
            List<Long> offsets = IntStream.range(0, retained.size())
                    .mapToObj(index -> hasGap(feed.progress(), topic, retained, index)
                            ? retained.get(index).start()
                            : getNextOffset(feed.progress(), retained, index))
                    .toList();
            return feed.progress().withPosition(topic.id(), offsets);
        });
    }

    private CompletableFuture<FeedBatch> readRanges(
            ReferenceEntry entry, ReferenceFeed feed, TopicDescription topic, List<OffsetRange> retained) {
        for (int index = 0; index < retained.size(); index++) {
            if (hasGap(feed.progress(), topic, retained, index)) {
                throw new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        ("partition %d of topic \"%s\" was replaced, or lost records that table \"%s\" had yet to apply;"
                                        + " continue without them with ALTER TABLE %3$s RESUME AFTER GAP")
                                .formatted(
                                        index, getTopicName(feed), entry.table().name()));
            }
        }
        List<OffsetRange> ranges = IntStream.range(0, retained.size())
                .mapToObj(index -> new OffsetRange(
                        getNextOffset(feed.progress(), retained, index),
                        retained.get(index).end()))
                .toList();
        if (entry.getNewestVersion().getRowCount() == 0) {
            checkedEnds = listEnds(retained);
        }
        return FeedBatch.readBatch(log, executor, entry.table(), feed, ranges)
                .thenCompose(batch -> topic.compacted()
                        ? deleteCompactedKeys(entry, feed, batch, ranges, retained)
                        : CompletableFuture.completedFuture(batch));
    }

    /** Compaction removes a tombstone after {@code delete.retention.ms}. If it has passed unread records, the rows without a record are deleted. */
    private CompletableFuture<FeedBatch> deleteCompactedKeys(
            ReferenceEntry entry,
            ReferenceFeed feed,
            FeedBatch batch,
            List<OffsetRange> ranges,
            List<OffsetRange> retained) {
        List<OffsetRange> unchecked = IntStream.range(0, ranges.size())
                .mapToObj(index -> {
                    OffsetRange range = ranges.get(index);
                    long checkedEnd = index < checkedEnds.size() ? checkedEnds.get(index) : 0;
                    return new OffsetRange(Math.clamp(checkedEnd, range.start(), range.end()), range.end());
                })
                .toList();
        return new SourceLoss(log, executor, batch.getStream())
                .findCompleteStarts(unchecked)
                .thenCompose(starts -> starts.equals(
                                unchecked.stream().map(OffsetRange::start).toList())
                        ? CompletableFuture.completedFuture(batch)
                        : collectKeys(entry.table(), feed, retained, new ReferenceWriter(entry.table()))
                                .thenApply(keys -> {
                                    entry.getNewestVersion()
                                            .streamRows()
                                            .filter(row -> !keys.containsKey(row))
                                            .map(entry.table()::extractKey)
                                            .forEach(key -> batch.getRowsByKey().putIfAbsent(key, null));
                                    return batch;
                                }))
                .thenApply(checked -> {
                    checked.setCheckedEnds(listEnds(retained));
                    return checked;
                });
    }

    /** Is called when {@code batch} has been recorded. */
    public void confirmBatch(FeedBatch batch) {
        checkedEnds = batch.getCheckedEnds();
    }

    private CompletableFuture<ReferenceWriter> collectKeys(
            ReferenceTable table, ReferenceFeed feed, List<OffsetRange> ranges, ReferenceWriter keys) {
        return FeedBatch.readBatch(log, executor, table, feed, ranges).thenCompose(batch -> {
            batch.getRowsByKey().keySet().forEach(key -> keys.upsertRow(table.expandKey(key)));
            List<Long> offsets = batch.getProgress().offsets();
            List<OffsetRange> remaining = IntStream.range(0, ranges.size())
                    .mapToObj(index -> new OffsetRange(
                            offsets.get(index), ranges.get(index).end()))
                    .toList();
            return batch.isComplete()
                    ? CompletableFuture.completedFuture(keys)
                    : collectKeys(table, feed, remaining, keys);
        });
    }

    private CompletableFuture<TopicDescription> describeTopic(ReferenceFeed feed) {
        return log.describeTopic(feed.source().topic())
                .thenApply(topic -> topic.orElseThrow(() -> new QueryException(
                        SqlState.UNDEFINED_OBJECT, "topic \"%s\" does not exist".formatted(getTopicName(feed)))));
    }

    private static boolean hasGap(
            ReferenceFeed.Progress progress, TopicDescription topic, List<OffsetRange> retained, int partition) {
        long offset = getNextOffset(progress, retained, partition);
        return !topic.id().equals(progress.topicId())
                || offset < retained.get(partition).start()
                || offset > retained.get(partition).end();
    }

    /** A partition that was added after the first read begins at offset 0. */
    private static long getNextOffset(ReferenceFeed.Progress progress, List<OffsetRange> retained, int partition) {
        if (progress.offsets().isEmpty()) {
            return retained.get(partition).start();
        }
        return partition < progress.offsets().size() ? progress.offsets().get(partition) : 0;
    }

    private static List<Long> listEnds(List<OffsetRange> ranges) {
        return ranges.stream().map(OffsetRange::end).toList();
    }

    private static String getTopicName(ReferenceFeed feed) {
        return RemoteTopic.extractName(feed.source().topic());
    }
}
