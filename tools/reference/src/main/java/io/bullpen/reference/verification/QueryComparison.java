package io.bullpen.reference.verification;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.QueryState.Event;
import io.bullpen.data.Position;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.reference.encoding.ResultPartitioner;
import io.bullpen.reference.encoding.RowFormats;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.KeyedNode;
import io.bullpen.reference.execution.ReferenceQuery;
import io.bullpen.reference.execution.RowOutput;
import io.bullpen.reference.source.RecordedGaps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the result topic of one query with the reference's rows. */
final class QueryComparison {
    /** The estimated heap of an unmatched row, apart from its value. */
    private static final long ROW_BYTES = 400;

    private static final long MEMORY_CHECK_INTERVAL_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private final QueryVersions query;
    private final TopicComparison topic;
    private final @Nullable KeySample keySample;
    private final @Nullable KeyShard keyShard;
    private final Map<Integer, ResultPartitioner> partitionersById = new HashMap<>();
    private boolean abandoned;

    /** By version ID, the failures that left its rows in some partitions, beyond its end. */
    private final Map<Integer, QueryFailure> partialFailures = new HashMap<>();

    /** By version ID, the failures before which some of its rows went to a topic that has been deleted. */
    private final Map<Integer, QueryFailure> deletions = new HashMap<>();

    /** Each version with the interval in which it may have committed rows, in the order of those rows. */
    private final SequencedMap<Integer, QueryEntry> extendedVersions = new LinkedHashMap<>();

    /** By version ID, the time from which its entry of {@link #partialFailures} applies, unless that is its whole output. */
    private final Map<Integer, Long> partialStartTimes = new HashMap<>();

    QueryComparison(
            VerificationContext context,
            QueryVersions query,
            @Nullable KeySample keySample,
            @Nullable KeyShard keyShard) {
        this.keyShard = keyShard;
        this.keySample = keySample;
        this.query = query;
        var failures = new FailureIntervals(context.catalog());
        for (QueryEntry entry : query.entries()) {
            int id = entry.query().id();
            extendedVersions.putIfAbsent(id, entry);
            failures.findPartialFailure(query, entry).ifPresent(failure -> extendOutput(entry, failure));
            failures.findDeletion(entry).ifPresent(failure -> deletions.put(id, failure));
        }
        StandingQuery newest = query.getNewest().query();
        topic = TopicComparison.ofResults(
                context,
                query.getTopic(),
                value -> RowFormats.describeRow(value, newest.plan().columns(), newest.format()));

        topic.retainKeys(key -> (keyShard == null || keyShard.test(key)) && (keySample == null || keySample.test(key)));
    }

    private void extendOutput(QueryEntry writer, QueryFailure failure) {
        int id = writer.query().id();
        partialFailures.put(id, failure);
        partialStartTimes.put(id, writer.endNanos());
        extendedVersions.put(
                id,
                writer.applyEvent(new Event.End(
                        Math.clamp(failure.plannedEndNanos(), writer.endNanos(), failure.computeEndNanos()))));
        for (QueryEntry version : FailureIntervals.listInterruptedVersions(query, failure, writer.endNanos())) {
            partialFailures.put(version.query().id(), failure);
            extendedVersions.putLast(version.query().id(), version);
        }
    }

    QueryVersions getQuery() {
        return query;
    }

    TopicComparison getTopic() {
        return topic;
    }

    /** Returns what the reference must run for each version of the query. */
    Stream<ReferenceQuery> streamReferenceQueries() {
        return query.entries().stream().map(entry -> {
            var keyFormatter = RowFormats.createKeyFormatter(entry.query().plan());
            return ReferenceQuery.of(
                            extendedVersions.getOrDefault(entry.query().id(), entry),
                            keySample == null ? null : key -> keySample.test(keyFormatter.apply(key)))
                    .withShardFilter(keyShard == null ? null : key -> keyShard.test(keyFormatter.apply(key)));
        });
    }

    /** Returns true if passes over fewer keys would need less memory. */
    boolean isDivisible() {
        return keyShard == null
                ? query.entries().stream()
                        .allMatch(entry ->
                                KeyedNode.hasIndependentKeys(entry.query().plan()))
                : keyShard.isDivisible();
    }

    /** Returns true if {@link #compareRows} has skipped rows for lack of memory, so that another pass must compare the query. */
    boolean isAbandoned() {
        return abandoned;
    }

    /**
     * Returns true if the removed records of the topic may precede the query. Only a topic that {@code 'topic'} names can
     * be older than its query, and only a comparison of all keys shows that no expected row was removed.
     */
    boolean mayFollowRemovedRecords(VerificationContext context) {
        return keySample == null
                && !query.getTopic().equals(context.namespace().getResultTopic(query.getName()))
                && !new RecordedGaps(context.catalog())
                        .followsGap(query.entries().getFirst());
    }

    /** Compares the next rows, which {@code outputById} supplies for each version. One window can have a row for every key. */
    void compareRows(IntFunction<RowOutput> outputById, BooleanSupplier shouldAbandon) {
        long uncheckedBytes = 0;
        for (QueryEntry entry : extendedVersions.values()) {
            StandingQuery version = entry.query();
            var keyFormatter = RowFormats.createKeyFormatter(version.plan());
            for (EventRow row : outputById.apply(version.id()).rows()) {
                if (isOmitted(entry, row)) {
                    continue;
                }
                byte[] value = RowFormats.encodeRow(row.values(), version);
                topic.expectRow(keyFormatter.apply(row.key()), value);
                uncheckedBytes += ROW_BYTES + Math.min(value.length, Abbreviations.MAX_LENGTH);
                if (uncheckedBytes > MEMORY_CHECK_INTERVAL_BYTES) {
                    uncheckedBytes = 0;
                    if (shouldAbandon.getAsBoolean()) {
                        abandoned = true;
                        return;
                    }
                }
            }
        }
        topic.readAhead();
    }

    /** Returns true if the topic lacks {@code row}, because a failure stopped each partition at its own position. */
    private boolean isOmitted(QueryEntry entry, EventRow row) {
        QueryFailure partial =
                row.timeNanos() < partialStartTimes.getOrDefault(entry.query().id(), Long.MIN_VALUE)
                        ? null
                        : partialFailures.get(entry.query().id());
        QueryFailure deletion = deletions.get(entry.query().id());
        if (partial == null && deletion == null) {
            return false;
        }
        int partition = partitionersById
                .computeIfAbsent(entry.query().id(), _ -> new ResultPartitioner(entry.query()))
                .computePartition(row.key());
        return (partial != null && !wasCommitted(partial, partition, row))
                || (deletion != null
                        && row.timeNanos() >= deletion.startNanos()
                        && wasCommitted(deletion, partition, row));
    }

    private static boolean wasCommitted(QueryFailure failure, int partition, EventRow row) {
        long sequence = row.isWindowResult() ? Long.MAX_VALUE : Position.toSequence(row.partition(), row.offset());
        return failure.getPosition(partition).isAbove(row.timeNanos(), sequence);
    }
}
