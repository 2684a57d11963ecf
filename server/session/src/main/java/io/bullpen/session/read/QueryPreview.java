package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogService;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.Step;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ValueText;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The results of a streaming query over the recent records of its stream. It runs a step only when the client needs
 * more rows, and retains only operator state, the rows above the watermark and the output of one step.
 */
public final class QueryPreview implements ResultCursor<List<@Nullable Object>> {
    public static final int MAX_MEBIBYTES = 96;
    public static final long MAX_RECORD_COUNT = 1 << 24;
    private static final long MIN_SPAN_NANOS = 1_000_000_000;

    private final PreviewSource source;
    private final LocalDataflow dataflow;
    private final PreviewSteps steps;
    private final Consumer<String> notices;
    private final LocalOutput output;
    private boolean errorReported;

    /** Locates at most {@code maxRecordCount} recent records, and sends a notice that describes them. */
    public QueryPreview(
            LogService log,
            Catalog catalog,
            LogicalPlan plan,
            long maxRecordCount,
            long nowNanos,
            Consumer<String> notices)
            throws InterruptedException {
        StreamTable table = plan.findStream();
        PreviewInput input = new PreviewInput(Topic.describeTopic(log, table.topic()), table, catalog, nowNanos);
        // Twice the window size contains a whole window, however the windows are aligned.
        PreviewRange range = PreviewRange.findRange(
                input, Math.max(MIN_SPAN_NANOS, 2 * PreviewSteps.sumWindowSizes(plan)), maxRecordCount);
        long startNanos = range.computeStartNanos();
        notices.accept(describeRange(table, range));
        this.notices = notices;
        steps = new PreviewSteps(plan, startNanos);
        dataflow = new LocalDataflow(plan, startNanos, catalog);
        output = new LocalOutput(plan.columns(), this::reportError);
        source = new PreviewSource(input, range.getOffsets(), startNanos);
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        while (output.isEmpty()) {
            Optional<Step> step = steps.takeStep(source.getRows().getMinTimeNanos(), source.computeWatermark());
            if (step.isPresent()) {
                source.getRows().beginStep(step.get());
                dataflow.runStep(step.get(), source.getRows()).forEach(output::addChunk);
            } else if (source.isFinished()) {
                break;
            } else {
                source.fetchRows();
            }
            checkLimits();
        }
        return output.takeBatch();
    }

    @Override
    public void close() {
        source.close();
    }

    private void reportError(ErrorRecord record) {
        if (!errorReported) {
            errorReported = true;
            notices.accept("evaluation errors remove rows from the result; the first is " + record.text());
        }
    }

    private void checkLimits() throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        if (dataflow.getRetainedBytes() + source.getRows().getByteCount() > (long) MAX_MEBIBYTES << 20) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the preview needs more than %d MiB; add a filter, shorten its frames, or use CREATE QUERY"
                            .formatted(MAX_MEBIBYTES));
        }
    }

    private static String describeRange(StreamTable table, PreviewRange range) {
        long startNanos = range.computeStartNanos();
        String description = "the preview reads \"%s\" from %s to its newest record"
                .formatted(
                        table.name(),
                        startNanos == Long.MIN_VALUE ? "the beginning" : ValueText.formatTimestamp(startNanos));
        return range.isComplete()
                ? description
                : "%s; it is limited to %d records and omits windows that begin earlier, so use CREATE QUERY for those"
                        .formatted(description, range.countRecords());
    }
}
