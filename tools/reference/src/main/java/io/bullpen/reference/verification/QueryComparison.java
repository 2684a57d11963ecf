package io.bullpen.reference.verification;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.data.Position;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.reference.encoding.RowFormats;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.ReferenceQuery;
import io.bullpen.reference.execution.RowOutput;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the result topic of one query with the reference's rows. */
final class QueryComparison {
    private final QueryVersions query;
    private final TopicComparison topic;
    private final @Nullable KeySample keySample;

    /** By version ID, the failures that left its rows in some partitions, beyond its end. */
    private final Map<Integer, QueryFailure> partialFailures = new HashMap<>();

    /** By version ID, the failures before which some of its rows went to a topic that has been deleted. */
    private final Map<Integer, QueryFailure> deletions = new HashMap<>();

    /** Each version with the interval in which it may have committed rows, in the order of those rows. */
    private final SequencedMap<Integer, QueryEntry> extendedVersions = new LinkedHashMap<>();

    /** By version ID, the time from which its entry of {@link #partialFailures} applies, unless that is its whole output. */
    private final Map<Integer, Long> partialStartTimes = new HashMap<>();

    QueryComparison(VerificationContext context, QueryVersions query, @Nullable KeySample keySample) {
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

        if (keySample != null) {
            topic.retainKeys(keySample);
        }
    }

    private void extendOutput(QueryEntry writer, QueryFailure failure) {
        int id = writer.query().id();
        partialFailures.put(id, failure);
        partialStartTimes.put(id, writer.endNanos());
        extendedVersions.put(
                id,
                writer.withEnd(
                        Math.clamp(failure.plannedEndNanos(), writer.endNanos(), failure.computeEndNanos()), null));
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
                    keySample == null ? null : key -> keySample.test(keyFormatter.apply(key)));
        });
    }

    /** Compares the next rows, which {@code outputById} supplies for each version of the query. */
    void compareRows(IntFunction<RowOutput> outputById) {
        for (QueryEntry entry : extendedVersions.values()) {
            StandingQuery version = entry.query();
            var keyFormatter = RowFormats.createKeyFormatter(version.plan());
            for (EventRow row : outputById.apply(version.id()).rows()) {
                Set<Integer> omittingPartitions = findOmittingPartitions(entry, row);
                topic.expectRow(
                        keyFormatter.apply(row.key()), RowFormats.encodeRow(row.values(), version), omittingPartitions);
            }
        }
        topic.readAhead();
    }

    /** Returns the partitions that lack {@code row} if its key is in them, because a failure stopped each at its own position. */
    private Set<Integer> findOmittingPartitions(QueryEntry entry, EventRow row) {
        QueryFailure partial =
                row.timeNanos() < partialStartTimes.getOrDefault(entry.query().id(), Long.MIN_VALUE)
                        ? null
                        : partialFailures.get(entry.query().id());
        QueryFailure deletion = deletions.get(entry.query().id());
        if (partial == null && deletion == null) {
            return Set.of();
        }
        return IntStream.range(0, entry.query().partitionCount())
                .filter(partition -> (partial != null && !wasCommitted(partial, partition, row))
                        || (deletion != null
                                && row.timeNanos() >= deletion.startNanos()
                                && wasCommitted(deletion, partition, row)))
                .boxed()
                .collect(Collectors.toSet());
    }

    private static boolean wasCommitted(QueryFailure failure, int partition, EventRow row) {
        long sequence = row.isWindowResult() ? Long.MAX_VALUE : Position.toSequence(row.partition(), row.offset());
        return failure.getPosition(partition).isAbove(row.timeNanos(), sequence);
    }
}
