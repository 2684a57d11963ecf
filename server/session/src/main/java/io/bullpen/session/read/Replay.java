package io.bullpen.session.read;

import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.SourceGap;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.Position;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.QuotaBackoff;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs plans over the past event times that their predicates select, with the input that a standing query has for those times. */
public final class Replay {
    private static final int BOUND_TIMEOUT_SECONDS = 5;

    private final ClusterControl control;
    private final LogService log;
    private final Namespace namespace;
    private final long nowNanos;
    private final int maxMebibytes;
    private final Consumer<String> notices;
    private final Map<String, NavigableSet<Long>> lateRecordsByStream = new HashMap<>();

    /** Creates a replay for one statement, which sends each distinct notice once. {@code maxMebibytes} limits each cursor. */
    public Replay(
            ClusterControl control,
            LogService log,
            Namespace namespace,
            long nowNanos,
            int maxMebibytes,
            Consumer<String> notices) {
        this.control = control;
        this.log = log;
        this.namespace = namespace;
        this.nowNanos = nowNanos;
        this.maxMebibytes = maxMebibytes;
        Set<String> sentNotices = new HashSet<>();
        this.notices = notice -> {
            if (sentNotices.add(notice)) {
                notices.accept(notice);
            }
        };
    }

    /** Returns a replay that also accepts the late records that could affect {@code node}, unless there are none. */
    public Optional<Replay> includeLateRecords(LogicalNode node) throws InterruptedException {
        Replay replay = new Replay(control, log, namespace, nowNanos, maxMebibytes, notices);
        for (Map.Entry<String, TimeRange> source :
                TimeAnalysis.boundSourceTimes(node).entrySet()) {
            StreamTable table = CatalogLookup.requireStream(control.getCatalog(), source.getKey())
                    .table();
            Topic lateTopic = Topic.describeTopic(
                    log, namespace.getLatePartition(table.name()).topic());
            replay.lateRecordsByStream.put(
                    table.name(), LateIndex.findRecords(lateTopic, table, source.getValue(), notices));
        }
        return replay.lateRecordsByStream.values().stream().allMatch(Set::isEmpty)
                ? Optional.empty()
                : Optional.of(replay);
    }

    /** Fails if {@code selected} may have results from before a gap of {@code query}, whose versions have left the catalog. */
    public void requireVersions(QueryLineage query, LogicalNode selected) {
        long firstNanos = TimeAnalysis.boundOutputTimes(selected).firstNanos();
        for (SourceGap gap : control.getCatalog().gaps()) {
            if (firstNanos < gap.endNanos()
                    && query.versions().stream()
                            .anyMatch(version -> gap.resultOffsets()
                                    .containsKey(version.query().id()))) {
                throw new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the query was resumed after a gap, so its results before %s cannot be computed again; select later ones"
                                .formatted(ValueText.formatTimestamp(gap.endNanos())));
            }
        }
    }

    /** Returns true if this replay accepts a record although it was late. */
    public boolean isLate(String stream, int partition, long offset) {
        return getLateRecords(stream).contains(Position.toSequence(partition, offset));
    }

    /**
     * Returns {@code values} and then the event time for each row of {@code node}, in the order of those times.
     *
     * @param origin the query before whose start no row counts, or null to count all rows
     */
    public ResultCursor<List<@Nullable Object>> openRows(
            LogicalNode node, List<Expression> values, @Nullable QueryEntry origin) throws InterruptedException {
        AtomicBoolean errorReported = new AtomicBoolean();
        return runPlan(new HistorySearch(this, origin).limitHistory(node, TimeRange.ALL), values, origin, record -> {
            if (!errorReported.getAndSet(true)) {
                notices.accept("evaluation errors remove rows from the result; the first is " + record.text());
            }
        });
    }

    /** Is {@link #openRows} for a {@code SELECT}, which fails if an evaluation error would remove a row. */
    public ResultCursor<List<@Nullable Object>> openAllRows(ProjectNode root) throws InterruptedException {
        LogicalNode limited = new HistorySearch(this, null).limitHistory(KeyPushdown.pushFilters(root), TimeRange.ALL);
        return new RangeCursor(this, limited, NamedExpression.toReferences(root.columns()));
    }

    /** Returns the partial results of {@code groups}, whose input is a {@link BatchPipeline}. */
    public ResultCursor<ByteSlice> openPartials(WindowAggregateNode groups) throws InterruptedException {
        TimeRange times = TimeAnalysis.boundOutputTimes(groups.input());
        if (times.isEmpty()) {
            return List::of;
        }
        reportOpenEnd(times);
        return new RangePartials(
                openSource(groups.findStream(), times, null),
                control,
                (WindowAggregateNode) KeyPushdown.pushFilters(groups),
                new QuotaBackoff(log));
    }

    /** Returns the time of the last evaluation error of {@code node} before {@code endNanos}, or {@code Long.MIN_VALUE}. */
    long findLastErrorNanos(LogicalNode node, long endNanos) throws InterruptedException {
        AtomicLong lastNanos = new AtomicLong(Long.MIN_VALUE);
        try (var rows = runPlan(TimeAnalysis.restrictInputTimes(node, TimeRange.ALL), List.of(), null, error -> {
            if (error.timeNanos() < endNanos) {
                lastNanos.accumulateAndGet(error.timeNanos(), Math::max);
            }
        })) {
            // The caller selects no row before endNanos, so the first batch follows all earlier errors.
            rows.readBatch();
        }
        return lastNanos.get();
    }

    long getMaxBytes() {
        return (long) maxMebibytes << 20;
    }

    boolean hasRows(LogicalNode node, @Nullable QueryEntry origin) throws InterruptedException {
        try (var rows = runPlan(node, List.of(), origin, _ -> {})) {
            return !rows.readBatch().isEmpty();
        }
    }

    /** Returns true if the rows of {@code node} from {@code timeNanos} on need fewer source records than all of its rows. */
    boolean skipsRecords(LogicalNode node, long timeNanos, @Nullable QueryEntry origin) throws InterruptedException {
        if (timeNanos <= TimeAnalysis.boundOutputTimes(node).firstNanos()
                || (origin != null && timeNanos <= origin.query().startNanos())) {
            return false;
        }
        for (String name : TimeAnalysis.boundSourceTimes(node).keySet()) {
            PreviewInput input = describeInput(
                    CatalogLookup.requireStream(control.getCatalog(), name).table());
            List<SourcePoint> originPoints = listOriginPoints(input, origin);
            if (new RangeSeek(input, timeNanos, control.getRecentOffsets())
                    .findPoints(originPoints, control.getStatus()).stream()
                            .anyMatch(point -> point.offset()
                                    > SourcePoint.selectPoint(originPoints, point.partition())
                                            .offset())) {
                return true;
            }
        }
        return false;
    }

    ResultCursor<List<@Nullable Object>> runPlan(
            LogicalNode node, List<Expression> values, @Nullable QueryEntry origin, Consumer<ErrorRecord> errorListener)
            throws InterruptedException {
        TimeRange outputTimes = TimeAnalysis.boundOutputTimes(node);
        if (outputTimes.isEmpty()) {
            return List::of;
        }
        reportOpenEnd(outputTimes);
        LogicalPlan plan = buildPlan(node, values);
        long startNanos = origin == null ? Long.MIN_VALUE : origin.query().startNanos();
        Map<String, TimeRange> timesByStream = TimeAnalysis.boundSourceTimes(node);
        timesByStream.replaceAll((_, times) -> times.intersect(TimeRange.startingAt(startNanos)));
        long firstNanos = timesByStream.values().stream()
                .reduce(TimeRange.EMPTY, TimeRange::span)
                .firstNanos();
        List<PreviewSource> sources = new ArrayList<>();
        try {
            for (StreamTable table : plan.getStreams()) {
                sources.add(openSource(table, Objects.requireNonNull(timesByStream.get(table.name())), origin));
                sources.getLast().delegateRows(control, plan.root());
                sources.getLast().acceptLateRecords(getLateRecords(table.name()), maxMebibytes);
            }
            LocalDataflow dataflow = LocalDataflow.createForReplay(
                    outputTimes.hasEnd() ? plan : OpenEndLimit.limitPlan(plan, sources, control, notices),
                    startNanos,
                    control.getCatalog(),
                    firstNanos);
            long endNanos = outputTimes.hasEnd() ? outputTimes.lastNanos() + 1 : Long.MAX_VALUE;
            return new QueryPreview(
                    plan,
                    sources,
                    dataflow,
                    new PreviewSteps(plan, startNanos, endNanos),
                    maxMebibytes,
                    new QuotaBackoff(log)::computePauseMillis,
                    errorListener);
        } catch (InterruptedException | RuntimeException e) {
            sources.forEach(PreviewSource::close);
            throw e;
        }
    }

    private void reportOpenEnd(TimeRange outputTimes) {
        if (!outputTimes.hasEnd()) {
            notices.accept(
                    "the range has no end, so the statement reads to the newest record, and its last rows are not final");
        }
    }

    private PreviewInput describeInput(StreamTable table) throws InterruptedException {
        Topic topic = Topic.describeTopic(log, table.topic());
        awaitDeferredBounds(table);
        // A catalog that is read after the end offsets has the advances below them.
        return new PreviewInput(topic, table, control.getCatalog(), nowNanos);
    }

    /** A future record is rejected only once it has a bound. If none is recorded in time, a range behind that record fails. */
    private void awaitDeferredBounds(StreamTable table) throws InterruptedException {
        try {
            control.getRecentOffsets().recordDeferredBounds(table.name()).get(BOUND_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException _) {
            // The scan shows whether the range depends on such a record.
        }
    }

    private static List<SourcePoint> listOriginPoints(PreviewInput input, @Nullable QueryEntry origin) {
        return origin == null
                ? List.of()
                : DataflowInput.listInputs(origin.query().plan()).stream()
                        .filter(stream -> stream.table().equals(input.table().name()))
                        .flatMap(stream -> stream.selectPoints(input.catalog().listStartPoints(origin)).stream())
                        .toList();
    }

    private PreviewSource openSource(StreamTable table, TimeRange times, @Nullable QueryEntry origin)
            throws InterruptedException {
        PreviewInput input = describeInput(table);
        List<SourcePoint> points = times.isEmpty()
                ? List.of()
                : new RangeSeek(input, times.firstNanos(), control.getRecentOffsets())
                        .findPoints(listOriginPoints(input, origin), control.getStatus());
        List<OffsetRange> ranges = points.stream()
                .map(point -> new OffsetRange(
                        point.offset(),
                        input.topic().offsets().get(point.partition()).end()))
                .toList();
        return new PreviewSource(input, ranges, points, times, /* requiresAllRecords= */ true);
    }

    private NavigableSet<Long> getLateRecords(String stream) {
        return lateRecordsByStream.getOrDefault(stream, Collections.emptyNavigableSet());
    }

    private static LogicalPlan buildPlan(LogicalNode node, List<Expression> values) {
        List<NamedExpression> columns = new ArrayList<>();
        values.forEach(value -> columns.add(new NamedExpression("column" + (columns.size() + 1), value)));
        columns.add(new NamedExpression("event_time", PhysicalOperator.TIME));
        return new LogicalPlan(
                new ProjectNode(node, columns),
                columns.stream()
                        .map(column ->
                                new Column(column.name(), column.expression().type(), true))
                        .toList());
    }
}
