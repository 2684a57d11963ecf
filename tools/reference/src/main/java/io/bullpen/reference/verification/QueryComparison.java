package io.bullpen.reference.verification;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.reference.encoding.RowFormats;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.ReferenceQuery;
import io.bullpen.reference.execution.RowOutput;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the result topic of one query with the reference's rows. */
final class QueryComparison {
    private final QueryVersions query;
    private final TopicComparison topic;
    private final @Nullable KeySample keySample;

    /** The time below which a failed query can have rows in some partitions, beyond the end of its last version. */
    private final long partialEndNanos;

    QueryComparison(VerificationContext context, QueryVersions query, @Nullable KeySample keySample) {
        this.keySample = keySample;
        this.query = query;
        partialEndNanos = context.catalog().findEarliestEndNanos(query.getTopic());
        StandingQuery newest = query.getNewest().query();
        topic = TopicComparison.ofResults(
                context,
                query.getTopic(),
                value -> RowFormats.describeRow(value, newest.plan().columns(), newest.format()));

        if (keySample != null) {
            topic.retainKeys(keySample);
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
            boolean partial = entry.endNanos() < partialEndNanos && entry.equals(query.getLastWriter());
            return ReferenceQuery.of(
                    partial ? entry.withEnd(partialEndNanos, null) : entry,
                    keySample == null ? null : key -> keySample.test(keyFormatter.apply(key)));
        });
    }

    /** Compares the next rows, which {@code outputById} supplies for each version of the query. */
    void compareRows(IntFunction<RowOutput> outputById) {
        for (QueryEntry entry : query.entries()) {
            StandingQuery version = entry.query();
            var keyFormatter = RowFormats.createKeyFormatter(version.plan());
            for (EventRow row : outputById.apply(version.id()).rows()) {
                topic.expectRow(
                        keyFormatter.apply(row.key()),
                        RowFormats.encodeRow(row.values(), version),
                        row.timeNanos() < entry.endNanos());
            }
        }
        topic.readAhead();
    }
}
