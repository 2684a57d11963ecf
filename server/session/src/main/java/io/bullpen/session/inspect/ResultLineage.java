package io.bullpen.session.inspect;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.data.Column;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.SequenceLayout;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.session.read.Replay;
import io.bullpen.session.read.TimeAnalysis;
import io.bullpen.session.read.TimeRange;
import io.bullpen.session.value.ResultCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The source records from which some results of a query derive. One replay per operator, from the last to the scans, turns a set of
 * its results into sets of its input rows. The late records are those that the same procedure lists if they are accepted too.
 */
public final class ResultLineage implements ResultCursor<List<@Nullable Object>> {
    public static final List<Column> COLUMNS = List.of(
            new Column("outcome", SqlType.VARCHAR, false),
            new Column("stream", SqlType.VARCHAR, false),
            new Column("partition", SqlType.INT, false),
            new Column("offset", SqlType.BIGINT, false),
            new Column("event_time", PhysicalOperator.TIME.type(), false),
            new Column("record", SqlType.VARCHAR, false));

    /** The first value of each probe, which identifies the rows of its branch of a union. */
    private static final Expression BRANCH_MARKER = Literal.of(true, SqlType.BOOLEAN);

    private final Consumer<String> notices;
    private final Deque<Pass> pendingPasses = new ArrayDeque<>();
    private ResultCursor<List<@Nullable Object>> records = List::of;
    private final Map<Outcome, Long> resultCounts = new EnumMap<>(Outcome.class);

    private enum Outcome {
        USED,
        LATE
    }

    private record Trace(Replay replay, QueryEntry version, Outcome outcome) {}

    @FunctionalInterface
    private interface Pass {
        void begin() throws InterruptedException;
    }

    /** Explains each selected result by the version of the query that wrote it. */
    public ResultLineage(Replay replay, QueryLineage query, ResultCondition condition, Consumer<String> notices)
            throws InterruptedException {
        this.notices = notices;
        pendingPasses.push(this::reportResultCounts);
        for (QueryEntry version : query.listWriters().reversed()) {
            LogicalNode selected = condition.selectResults(version.query().plan());
            replay.requireVersions(query, selected);
            var written = new FilterNode(
                    selected, new TimeRange(version.outputStartNanos(), version.endNanos() - 1).toPredicate());
            replay.includeLateRecords(written)
                    .ifPresent(lateReplay -> traceResults(new Trace(lateReplay, version, Outcome.LATE), written));
            traceResults(new Trace(replay, version, Outcome.USED), written);
            if (TimeAnalysis.boundOutputTimes(selected).firstNanos() >= version.outputStartNanos()) {
                break;
            }
        }
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        while (true) {
            List<List<@Nullable Object>> batch = records.readBatch();
            if (!batch.isEmpty() || pendingPasses.isEmpty()) {
                return batch;
            }
            close();
            pendingPasses.pop().begin();
        }
    }

    @Override
    public void close() {
        records.close();
        records = List::of;
    }

    private void traceResults(Trace trace, LogicalNode results) {
        resultCounts.put(trace.outcome(), 0L);
        List<Expression> columns = NamedExpression.toReferences(
                trace.version().query().plan().root().columns());
        for (Probe probe : Probe.listProbes(results, ResultLineage::createProbe).reversed()) {
            pendingPasses.push(() -> beginPass(trace, probe, probe.node(), columns, _ -> {
                resultCounts.merge(trace.outcome(), 1L, Long::sum);
                return true;
            }));
        }
    }

    private void traceInput(Trace trace, RowSet rows) {
        List<Expression> keys = rows.getKeys();
        for (Probe probe :
                Probe.listProbes(rows.getInput(), ResultLineage::createProbe).reversed()) {
            var numbered = Derivation.NumberedRows.of(
                    KeyFilters.applyFilter(probe.node(), rows.buildPredicate()), keys, "$row");
            List<Expression> values = new ArrayList<>(keys);
            values.add(numbered.position().peerNumber());
            values.addAll(rows.listArguments());
            pendingPasses.push(() -> beginPass(
                    trace,
                    probe,
                    numbered.node(),
                    values,
                    row -> rows.contains(
                            row.subList(0, keys.size()),
                            new Position(toLong(row.getLast()), toLong(row.get(keys.size()))))));
        }
    }

    /** Follows the rows of {@code node} to the base of {@code probe}, if {@code selector} accepts their {@code values} and time. */
    private void beginPass(
            Trace trace,
            Probe probe,
            LogicalNode node,
            List<Expression> values,
            Predicate<List<@Nullable Object>> selector)
            throws InterruptedException {
        List<Expression> probed = List.copyOf(probe.values().keySet());
        List<Derivation.Span> spans = Derivation.of(probe.base()).spans();
        SortedMap<Integer, RowSet> inputs = new TreeMap<>();
        pendingPasses.push(() -> inputs.reversed().values().forEach(rows -> traceInput(trace, rows)));
        records = trace.replay()
                .openRows(node, Probe.concatenate(probe.values().values(), values), trace.version())
                .mapBatches(batch -> {
                    List<List<@Nullable Object>> found = new ArrayList<>();
                    for (List<@Nullable Object> row : batch) {
                        if (row.getFirst() != null && selector.test(row.subList(probed.size(), row.size()))) {
                            spans.forEach(span -> addSpan(span, probed, row, inputs));
                            if (probe.base() instanceof ScanNode scan) {
                                describeRecord(trace, scan.table(), row).ifPresent(found::add);
                            }
                        }
                    }
                    return found;
                });
    }

    private static Probe createProbe(LogicalNode base) {
        Derivation derivation = Derivation.of(base);
        List<Expression> values = new ArrayList<>(List.of(BRANCH_MARKER));
        derivation.spans().forEach(span -> values.addAll(span.listExpressions()));
        if (base instanceof ScanNode scan) {
            values.add(PhysicalOperator.SEQUENCE);
            scan.table().columns().forEach(column -> values.add(new ColumnReference(column.name(), column.type())));
        }
        return Probe.of(derivation.node(), base, values);
    }

    private static void addSpan(
            Derivation.Span span, List<Expression> probed, List<@Nullable Object> row, Map<Integer, RowSet> inputs) {
        // An outer join without a match has no right row.
        if (row.get(probed.indexOf(span.first().time())) == null) {
            return;
        }
        List<@Nullable Object> key = new ArrayList<>();
        span.key().forEach(expression -> key.add(row.get(probed.indexOf(expression))));
        Function<Derivation.RowPosition, Position> readPosition = position -> new Position(
                toLong(row.get(probed.indexOf(position.time()))),
                toLong(row.get(probed.indexOf(position.peerNumber()))));
        inputs.computeIfAbsent(span.inputIndex(), index -> new RowSet(span.consumer(), index))
                .addInterval(key, readPosition.apply(span.first()), readPosition.apply(span.last()));
    }

    private static Optional<List<@Nullable Object>> describeRecord(
            Trace trace, StreamTable table, List<@Nullable Object> row) {
        SequenceLayout layout = SequenceLayout.of(table);
        long sequence = toLong(row.get(1));
        int partition = layout.getPartition(sequence);
        long offset = layout.getOffset(sequence);
        if (trace.outcome() == Outcome.LATE && !trace.replay().isLate(table.name(), partition, offset)) {
            return Optional.empty();
        }
        String outcome = trace.outcome().name().toLowerCase(Locale.ROOT);
        String json = RowValues.formatJson(table.columns(), row.subList(2, row.size()));
        return Optional.of(
                Arrays.<@Nullable Object>asList(outcome, table.name(), (long) partition, offset, row.getLast(), json));
    }

    private void reportResultCounts() {
        long resultCount = resultCounts.getOrDefault(Outcome.USED, 0L);
        long countWithLate = resultCounts.getOrDefault(Outcome.LATE, resultCount);
        notices.accept("results that satisfy the condition: " + resultCount);
        if (countWithLate < resultCount) {
            notices.accept(
                    "with the late records, only %d would; to list those of the others, select results by their key and a range of times"
                            .formatted(countWithLate));
        }
    }

    private static long toLong(@Nullable Object value) {
        return (Long) Objects.requireNonNull(value);
    }
}
