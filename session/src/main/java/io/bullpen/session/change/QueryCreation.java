package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.source.StreamTail;
import io.bullpen.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** {@code CREATE QUERY}: creates the result topic, then chooses the start time and the dataflow. */
final class QueryCreation {
    private final ChangeContext context;
    private final QueryDraft draft;
    private final String owner;
    private final StreamEntry stream;
    private final int queryId;
    private final String topic;

    private QueryCreation(ChangeContext context, QueryDraft draft, String owner) {
        this.context = context;
        this.draft = draft;
        this.owner = owner;
        this.stream = context.catalog().getStream(draft.plan().findStream().name());
        this.queryId = context.catalog().nextId();
        this.topic = chooseTopic(context, context.namespace().getResultTopic(draft.name()));
    }

    static CompletableFuture<Catalog> createQuery(
            ChangeContext context,
            Statement.CreateQuery statement,
            String owner,
            Function<StreamEntry, StreamTail> tails) {
        Optional<QueryEntry> existing = CatalogLookup.findQuery(context.catalog(), statement.name());
        if (existing.isPresent() && statement.ifNotExists()) {
            return context.skipStatement("query \"%s\" already exists".formatted(statement.name()));
        }
        QueryDraft draft =
                QueryDraft.planQuery(context.catalog(), statement.name(), statement.query(), statement.options());
        if (existing.isPresent() && statement.orReplace()) {
            return QueryReplacement.replaceQuery(context, existing.get(), draft);
        }
        TableChanges.checkNameIsFree(context.catalog(), statement.name());
        QueryCreation creation = new QueryCreation(context, draft, owner);
        return creation.startQuery(tails.apply(creation.stream));
    }

    /** A dropped query can write its topic for as long as it is in the catalog, so that topic cannot be emptied. */
    private static String chooseTopic(ChangeContext context, String topic) {
        if (context.catalog().queries().values().stream()
                .noneMatch(entry -> entry.topic().equals(topic))) {
            return topic;
        }
        String alternative =
                chooseTopic(context, topic + "-" + context.catalog().nextId());
        context.notices()
                .accept("results go to topic \"%s\", because an earlier query can still write to \"%s\""
                        .formatted(alternative, topic));
        return alternative;
    }

    private CompletableFuture<Catalog> startQuery(StreamTail tail) {
        Long startNanos = draft.options().startNanos();
        Optional<DataflowEntry> primary =
                Dataflows.findPrimary(context.catalog(), stream.table().name());
        primary.ifPresent(Dataflows::checkHealthy);
        if (startNanos == null && primary.isPresent()) {
            // Scripts take this path hundreds of times, so its two slow steps overlap.
            return tail.boundLatestNanos(stream, context.getNowNanos())
                    .thenCombine(createResultTopic(), (latestNanos, _) -> latestNanos)
                    .thenCompose(latestNanos -> joinAtNextCut(primary.get(), latestNanos));
        }
        return context.log()
                .describeTopic(stream.table().topic())
                .thenAccept(this::checkSourceTopic)
                .thenCompose(_ -> createResultTopic())
                .thenCompose(_ -> startNanos == null ? startFromTail(tail) : startAtTime(startNanos));
    }

    private CompletableFuture<Void> createResultTopic() {
        return OutputTopics.createEmptyTopic(
                context, topic, draft.partitionCount(), draft.options().retentionMillis());
    }

    private void checkSourceTopic(Optional<TopicDescription> description) {
        if (description.isEmpty() || !description.get().id().equals(stream.topicId())) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "topic \"%s\" was deleted after table \"%s\" was created; drop the table and create it again"
                            .formatted(stream.table().topic(), stream.table().name()));
        }
    }

    private CompletableFuture<Catalog> startFromTail(StreamTail tail) {
        return tail.scanLatestNanos(stream, context.getNowNanos())
                .thenApply(CutTimes::roundUpToSecond)
                .thenCompose(startNanos -> startNanos == Long.MIN_VALUE
                        ? startFromLogStart(startNanos)
                        : startDataflow(startNanos, tail.listStartPoints(startNanos)));
    }

    private CompletableFuture<Catalog> joinAtNextCut(DataflowEntry dataflow, long latestNanos) {
        return context.recordAtCut(dataflow.id(), (_, earliestCutNanos) -> {
            long startNanos = Math.max(latestNanos, Math.max(earliestCutNanos, dataflow.startNanos()));
            return List.of(createEntry(dataflow.id(), CutTimes.roundUpToSecond(startNanos)));
        });
    }

    /** Tries the dataflows one by one, because a hold on several reports only the cut of the most advanced. */
    private CompletableFuture<Catalog> startAtTime(long startNanos) {
        CompletableFuture<Catalog> attempt = CompletableFuture.completedFuture(context.catalog());
        for (DataflowEntry dataflow :
                CatalogLookup.listDataflows(context.catalog(), stream.table().name())) {
            if (dataflow.error() == null && dataflow.startNanos() <= startNanos) {
                attempt = continueUnlessRecorded(attempt, () -> tryJoinAt(dataflow, startNanos));
            }
        }
        return continueUnlessRecorded(attempt, () -> startFromLogStart(startNanos));
    }

    private CompletableFuture<Catalog> continueUnlessRecorded(
            CompletableFuture<Catalog> attempt, Supplier<CompletableFuture<Catalog>> nextAttempt) {
        return attempt.thenCompose(catalog -> catalog.queries().containsKey(queryId) ? attempt : nextAttempt.get());
    }

    private CompletableFuture<Catalog> tryJoinAt(DataflowEntry dataflow, long startNanos) {
        return context.recordAtCut(
                dataflow.id(),
                (_, earliestCutNanos) ->
                        earliestCutNanos <= startNanos ? List.of(createEntry(dataflow.id(), startNanos)) : List.of());
    }

    private CompletableFuture<Catalog> startFromLogStart(long startNanos) {
        return context.log().listOffsets(stream.table().topic()).thenCompose(offsets -> {
            List<SourcePoint> points = IntStream.range(0, offsets.size())
                    .mapToObj(index -> new SourcePoint(index, offsets.get(index).start(), Long.MIN_VALUE))
                    .toList();
            return startDataflow(startNanos, points);
        });
    }

    private CompletableFuture<Catalog> startDataflow(long startNanos, List<SourcePoint> points) {
        DataflowEntry dataflow = Dataflows.createDataflow(
                context.catalog(), queryId + 1, stream.table().name(), startNanos, points);
        return context.recordChanges(List.of(dataflow, createEntry(dataflow.id(), startNanos)));
    }

    private QueryEntry createEntry(int dataflowId, long startNanos) {
        return new QueryEntry(
                draft.toQuery(queryId, startNanos),
                dataflowId,
                QueryEntry.NO_END,
                topic,
                draft.sql(),
                owner,
                draft.options().written());
    }
}
