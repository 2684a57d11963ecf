package io.bullpen.session.read;

import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogService;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.Step;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The results of a streaming query over recent records, or those of a {@link Replay}. It runs a step only when the client needs
 * more rows, and retains only operator state, the rows above the watermark and the output of one step.
 */
public final class QueryPreview implements ResultCursor<List<@Nullable Object>> {
    public static final int MAX_MEBIBYTES = 96;
    public static final long MAX_RECORD_COUNT = 1 << 24;
    private static final long MIN_SPAN_NANOS = 1_000_000_000;

    private final List<PreviewSource> sources;
    private final LocalDataflow dataflow;
    private final PreviewSteps steps;
    private final LocalOutput output;
    private final int maxMebibytes;
    private final boolean sortsByTime;
    private final LongSupplier fetchPausesMillis;

    /** Locates at most {@code maxRecordCount} recent records, and sends a notice that describes them. */
    public QueryPreview(
            LogService log,
            ClusterControl control,
            Namespace namespace,
            LogicalPlan plan,
            long maxRecordCount,
            long nowNanos,
            Consumer<String> notices)
            throws InterruptedException {
        List<PreviewInput> inputs = new ArrayList<>();
        for (StreamTable table : plan.getStreams()) {
            inputs.add(PreviewInput.createForCurrentTopic(
                    Topic.describeTopic(log, table.topic()), table, control.getCatalog(), nowNanos));
        }
        // Twice the window size contains a whole window, however the windows are aligned.
        List<PreviewRange> ranges = PreviewRange.findRanges(
                inputs,
                OpenEndLimit.listAwaitedStreams(plan),
                Math.max(MIN_SPAN_NANOS, 2 * PreviewSteps.computeSpanNanos(plan)),
                maxRecordCount);
        long startNanos = PreviewRange.seekStart(ranges, control, namespace, maxRecordCount);
        notices.accept(describeRanges(plan, ranges, startNanos));
        steps = new PreviewSteps(plan, startNanos, Long.MAX_VALUE);
        var filtered = new LogicalPlan((ProjectNode) KeyPushdown.pushFilters(plan.root()), plan.columns());
        output = new LocalOutput(plan.columns(), ErrorRecord::failStatement);
        sources = ranges.stream().map(range -> range.openSource(startNanos)).toList();
        try {
            dataflow = new LocalDataflow(
                    OpenEndLimit.limitPlan(filtered, sources, control, notices), startNanos, control.getCatalog());
            sources.forEach(source -> source.delegateRows(control, filtered.root()));
        } catch (InterruptedException | RuntimeException e) {
            sources.forEach(PreviewSource::close);
            throw e;
        }
        maxMebibytes = MAX_MEBIBYTES;
        sortsByTime = false;
        fetchPausesMillis = () -> 0;
    }

    /** Creates a cursor that owns {@code sources}, and orders the results of {@code plan} by their last column. */
    QueryPreview(
            LogicalPlan plan,
            List<PreviewSource> sources,
            LocalDataflow dataflow,
            PreviewSteps steps,
            int maxMebibytes,
            LongSupplier fetchPausesMillis,
            Consumer<ErrorRecord> errorListener) {
        this.sources = sources;
        this.dataflow = dataflow;
        this.steps = steps;
        this.maxMebibytes = maxMebibytes;
        this.fetchPausesMillis = fetchPausesMillis;
        output = new LocalOutput(plan.columns(), errorListener);
        sortsByTime = true;
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        while (output.isEmpty()) {
            sources.forEach(PreviewSource::requireFinalRows);
            List<PendingRows> rows =
                    sources.stream().map(PreviewSource::getRows).toList();
            Optional<PreviewSource> slowest = sources.stream()
                    .filter(source -> !source.isFinished())
                    .min(Comparator.comparingLong(PreviewSource::computeWatermark));
            Optional<Step> step = steps.takeStep(
                    rows.stream().mapToLong(PendingRows::getMinTimeNanos).min().orElseThrow(),
                    slowest.map(PreviewSource::computeWatermark).orElse(Long.MAX_VALUE));
            if (step.isPresent()) {
                dataflow.runWithinLimit(
                                maxMebibytes, countPendingBytes(), () -> dataflow.runPendingRows(step.get(), rows))
                        .forEach(output::addChunk);
                if (sortsByTime) {
                    checkMemory(
                            dataflow.getRetainedBytes() + countPendingBytes() + output.estimateSortBytes(),
                            maxMebibytes);
                    output.sortByTime();
                }
            } else if (slowest.isEmpty()) {
                break;
            } else {
                Thread.sleep(fetchPausesMillis.getAsLong());
                slowest.get().fetchRows();
            }
            checkLimits();
        }
        return output.takeBatch();
    }

    @Override
    public void close() {
        sources.forEach(PreviewSource::close);
    }

    private void checkLimits() throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        checkMemory(dataflow.getRetainedBytes() + countPendingBytes(), maxMebibytes);
    }

    private long countPendingBytes() {
        return sources.stream()
                .mapToLong(source -> source.getRows().getByteCount())
                .sum();
    }

    static void checkMemory(long byteCount, int maxMebibytes) {
        if (byteCount > (long) maxMebibytes << 20) {
            throw createMemoryError(maxMebibytes);
        }
    }

    static QueryException createMemoryError(int maxMebibytes) {
        return new QueryException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the statement needs more than %d MiB; add a filter, shorten its frames or joins, or use CREATE QUERY"
                        .formatted(maxMebibytes));
    }

    private static String describeRanges(LogicalPlan plan, List<PreviewRange> ranges, long startNanos) {
        String description = "the preview reads \"%s\" from %s to its newest record"
                .formatted(
                        plan.getStreams().stream().map(StreamTable::name).collect(Collectors.joining("\" and \"")),
                        ValueText.formatStart(startNanos));
        return ranges.stream().allMatch(PreviewRange::isComplete)
                ? description
                : "%s; it is limited to %d records and omits windows that begin earlier, so use CREATE QUERY for those"
                        .formatted(
                                description,
                                ranges.stream()
                                        .mapToLong(PreviewRange::countRecords)
                                        .sum());
    }
}
