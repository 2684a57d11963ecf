package io.bullpen.planner;

import io.bullpen.data.KeyGroups;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.logical.RequiredHistory;
import io.bullpen.plan.physical.FilledWindows;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.ResultChanges;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.RunningGroups;
import io.bullpen.plan.physical.SessionGroups;
import io.bullpen.plan.physical.SessionStarts;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.SecondaryIndex;
import io.bullpen.planner.normalization.GroupKeys;
import io.bullpen.planner.normalization.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Formats the operators on one query's path, from the scan onward, with readable labels in place of digests. */
final class OperatorFormatter {
    private static final int MAX_EXPRESSION_LENGTH = 160;
    private static final int MAX_SPLIT_KEYS = 3;

    private final Map<String, String> labelsByColumnName = new HashMap<>();

    /** The calls that the query itself needs. A shared operator also has those of other queries. */
    private final List<String> ownCallNames = new ArrayList<>();

    OperatorFormatter(List<Segment> segments) {
        collectCallNames(segments);
    }

    private void collectCallNames(List<Segment> segments) {
        for (Segment segment : segments) {
            switch (segment) {
                case Segment.Over over ->
                    over.calls()
                            .forEach(call ->
                                    ownCallNames.add(call.call().aggregate().name()));
                case Segment.Aggregate aggregate -> aggregate.calls().forEach(call -> ownCallNames.add(call.name()));
                case Segment.Combination combination ->
                    combination.branches().forEach(branch -> collectCallNames(branch.segments()));
                case Segment.WholeKey keyed ->
                    keyed.operator().listStateParts().forEach(column -> ownCallNames.add(column.name()));
                case Segment.Rank _, Segment.Result _ -> {}
            }
        }
    }

    /** Formats {@code operator}, and records the labels of its columns for later operators. */
    String formatOperator(PhysicalOperator operator) {
        return switch (operator) {
            case PhysicalOperator.Scan scan -> "Scan stream=" + scan.table().name();
            case PhysicalOperator.Filter filter -> "Filter " + formatExpression(filter.predicate());
            case PhysicalOperator.ErrorFilter filter -> "ErrorFilter " + formatExpressions(filter.expressions());
            case PhysicalOperator.RankFilter filter ->
                "RankFilter limit=%d keys=%s order=%s"
                        .formatted(filter.limit(), formatExpressions(filter.keys()), formatSortKey(filter.sortKey()));
            case PhysicalOperator.TileSort sort ->
                "TileSort keys=" + formatExpressions(sort.keys().columns());
            case PhysicalOperator.LookupJoin join -> formatJoin(join);
            case PhysicalOperator.Exchange exchange ->
                "Exchange routing=" + formatRouting(exchange)
                        + (exchange.order() == null ? "" : " merge=" + formatOrder(exchange.order()));
            case PhysicalOperator.Over over -> formatOver(over);
            case PhysicalOperator.PaneAggregate pane ->
                "PaneAggregate %spane=%s %s%s"
                        .formatted(
                                pane.combining() ? "combining " : "",
                                formatDuration(pane.paneNanos()),
                                formatAggregation(pane.keys(), pane.calls()),
                                pane.owner() == null ? "" : " split_keys_to=" + formatRouting(pane.owner()));
            case PhysicalOperator.WindowMerge merge -> {
                labelBounds(merge.windowStart(), merge.windowEnd());
                yield "WindowMerge window=" + formatWindow(merge.window()) + " "
                        + formatAggregation(merge.keys(), merge.calls());
            }
            case SessionStarts starts -> {
                labelsByColumnName.put(starts.sessionStart().name(), "session_start");
                yield "SessionStarts gap=" + formatDuration(starts.gapNanos()) + " keys="
                        + formatExpressions(starts.keys());
            }
            case SessionGroups sessions -> {
                labelBounds(sessions.windowStart(), sessions.windowEnd());
                yield "SessionGroups gap=" + formatDuration(sessions.gapNanos()) + " "
                        + formatAggregation(sessions.groupKeys(), sessions.calls());
            }
            case FilledWindows filled ->
                "FilledWindows limit=%d keys=%s %s"
                        .formatted(
                                filled.windowCount(),
                                formatExpressions(filled.keys()),
                                formatOwnCalls(filled.carried().stream()
                                        .distinct()
                                        .collect(Collectors.toMap(
                                                NamedExpression::name,
                                                column -> "LOCF(" + formatExpression(column.expression()) + ")"))));
            case LatestRows latest ->
                "LatestRows every=%s keys=%s%s columns=%s"
                        .formatted(
                                formatDuration(latest.intervalNanos()),
                                formatExpressions(latest.keys()),
                                latest.time() == null
                                        ? ""
                                        : " time=" + formatExpression(latest.time()) + " horizon="
                                                + formatDuration(latest.horizonNanos()),
                                formatExpressions(List.copyOf(latest.columns())));
            case RunningGroups groups ->
                "RunningGroups %severy=%s %s%s"
                        .formatted(
                                groups.revised() ? "revised " : "",
                                formatDuration(groups.intervalNanos()),
                                formatAggregation(groups.groupKeys(), groups.calls()),
                                groups.expiry() == null
                                        ? ""
                                        : " freed=%s+%s"
                                                .formatted(
                                                        formatExpression(groups.keys()
                                                                .get(groups.expiry()
                                                                        .keyIndex())),
                                                        formatDuration(
                                                                groups.expiry().delayNanos())));
            case ResultChanges changes -> {
                changes.values()
                        .forEach(value -> labelsByColumnName.put(value.name(), formatExpression(value.expression())));
                labelsByColumnName.put(changes.changeTime().name(), ChangesNode.CHANGE_TIME_NAME);
                labelsByColumnName.put(changes.deleted().name(), ChangesNode.DELETED_NAME);
                List<Expression> having = Expressions.splitConjuncts(changes.condition()).stream()
                        .filter(term ->
                                !term.equals(RunningGroups.HAS_ROWS) && !term.equals(Literal.of(true, SqlType.BOOLEAN)))
                        .toList();
                yield "ResultChanges keys=" + formatExpressions(changes.keys())
                        + (having.isEmpty() ? "" : " having=" + formatExpressions(having));
            }
            case TopRows top -> {
                labelBounds(top.windowStart(), top.windowEnd());
                labelRanks(top.rowNumber());
                yield "TopRows window=%s limit=%s keys=%s order=%s columns=%s"
                        .formatted(
                                formatWindow(top.window()),
                                top.limit() == Integer.MAX_VALUE ? "none" : top.limit(),
                                formatExpressions(top.keys()),
                                top.order().stream().map(this::formatSortKey).toList(),
                                formatExpressions(List.copyOf(top.columns())));
            }
            case PhysicalOperator.RowNumber rowNumber -> {
                labelRanks(rowNumber.rank());
                yield "RowNumber keys=" + formatExpressions(rowNumber.keys());
            }
            case PhysicalOperator.Union union -> {
                union.inputColumns().stream()
                        .flatMap(List::stream)
                        .filter(column -> !column.name().startsWith("$"))
                        .collect(Collectors.groupingBy(NamedExpression::name))
                        .forEach((name, values) -> labelsByColumnName.put(
                                name,
                                values.stream()
                                        .map(value -> formatExpression(value.expression()))
                                        .distinct()
                                        .collect(Collectors.joining("|"))));
                yield "Union";
            }
            case PhysicalOperator.Join join -> formatStreamJoin(join);
            case PhysicalOperator.TableJoin join -> formatTableJoin(join);
            case PhysicalOperator.Output output ->
                "Output keys=" + formatExpressions(output.keys()) + " columns=" + formatExpressions(output.columns());
        };
    }

    /** The lines and indentation of a plan are its structure, which a literal or a quoted name must not change. */
    static String escapeLineBreaks(String line) {
        return line.replace("\r", "\\r").replace("\n", "\\n");
    }

    private void labelRanks(ColumnReference rowNumber) {
        for (RankFunction function : RankFunction.values()) {
            labelsByColumnName.put(
                    function.deriveColumn(rowNumber).name(), function.name().toLowerCase(Locale.ROOT));
        }
    }

    private void labelBounds(ColumnReference windowStart, ColumnReference windowEnd) {
        labelsByColumnName.put(windowStart.name(), "window_start");
        labelsByColumnName.put(windowEnd.name(), "window_end");
    }

    String formatRouting(PhysicalOperator.Exchange exchange) {
        String routing = exchange.routing() == null ? "local" : formatRouting(exchange.routing());
        Slicing slicing = exchange.slicing();
        if (slicing == null) {
            return routing;
        }
        if (slicing.column() == null) {
            return "time" + formatWeights(slicing.taskWeights());
        }
        List<String> terms = new ArrayList<>();
        for (KeySplit.SplitKey key :
                slicing.keys().stream().limit(MAX_SPLIT_KEYS).toList()) {
            terms.add(String.format(
                    Locale.ROOT,
                    "%s %.1f%%",
                    formatExpression(new Literal(key.text(), slicing.column().type())),
                    100 * key.share()));
        }
        if (slicing.keys().size() > MAX_SPLIT_KEYS) {
            terms.add((slicing.keys().size() - MAX_SPLIT_KEYS) + " more");
        }
        return routing + " split_by_time=" + terms + formatWeights(slicing.taskWeights());
    }

    private static String formatWeights(List<Double> weights) {
        return weights.isEmpty()
                ? ""
                : String.format(
                        Locale.ROOT, " task_weights=%.2f..%.2f", Collections.min(weights), Collections.max(weights));
    }

    String formatRouting(Routing routing) {
        return switch (routing) {
            case Routing.ByHash hash ->
                "hash" + formatExpressions(routing.keys())
                        + (hash.keyGroupCount() < KeyGroups.COUNT ? " on " + hash.keyGroupCount() + " tasks" : "")
                        + (hash.keyGroupOffset() == 0
                                ? ""
                                : " offset=" + (double) hash.keyGroupOffset() / KeyGroups.COUNT);
            case Routing.BySourcePartition _ -> "source-partition" + formatExpressions(routing.keys());
            case Routing.ToSingle _ -> "single";
        };
    }

    String formatExpressions(List<Expression> expressions) {
        return expressions.stream().map(this::formatExpression).toList().toString();
    }

    private String formatExpression(Expression expression) {
        String text = Expressions.formatExpression(
                expression, column -> labelsByColumnName.getOrDefault(column.name(), column.name()));
        return text.codePointCount(0, text.length()) <= MAX_EXPRESSION_LENGTH
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MAX_EXPRESSION_LENGTH)) + "...";
    }

    private String formatJoin(PhysicalOperator.LookupJoin join) {
        ReferenceTable table = join.table();
        for (int i = 0; i < table.columns().size(); i++) {
            labelsByColumnName.put(
                    join.columnNames().get(i),
                    table.name() + "." + table.columns().get(i).name());
        }
        return "LookupJoin %s table=%s keys=%s"
                .formatted(join.outer() ? "left" : "inner", table.name(), formatExpressions(join.keys()));
    }

    private String formatTableJoin(PhysicalOperator.TableJoin join) {
        labelColumns(join.inputColumns().getFirst(), "");
        ReferenceTable table = join.search().table();
        for (int i = 0; i < table.columns().size(); i++) {
            labelsByColumnName.put(
                    join.columns().get(i).name(),
                    table.name() + "." + table.columns().get(i).name());
        }
        labelsByColumnName.put(join.matched().name(), "matches(" + table.name() + ")");
        SecondaryIndex.Columns index = join.search().index();
        return "TableJoin %s table=%s index=%s keys=%s%s condition=%s"
                .formatted(
                        join.kind().name().toLowerCase(Locale.ROOT),
                        table.name(),
                        index.keyColumns().stream()
                                .map(column -> table.columns().get(column).name())
                                .toList(),
                        formatExpressions(join.search().keys()),
                        index.rangeColumn() == SecondaryIndex.Columns.NO_RANGE
                                ? ""
                                : " range="
                                        + table.columns()
                                                .get(index.rangeColumn())
                                                .name(),
                        formatExpression(join.condition()));
    }

    private String formatStreamJoin(PhysicalOperator.Join join) {
        labelColumns(join.inputColumns().getLast(), "right.");
        labelColumns(join.inputColumns().getFirst(), "");
        JoinRange range = join.range();
        return "%s keys=%s right_time=[%s, %s]%s%s"
                .formatted(
                        range.asOf() ? "AsOfJoin" : "IntervalJoin " + (join.outer() ? "left" : "inner"),
                        formatExpressions(join.keys()),
                        range.lowerNanos() == JoinRange.UNBOUNDED ? "unbounded" : formatDuration(range.lowerNanos()),
                        range.upperNanos() == JoinRange.UNBOUNDED_FOLLOWING
                                ? "unbounded"
                                : formatDuration(range.upperNanos()),
                        join.condition() instanceof Literal ? "" : " condition=" + formatExpression(join.condition()),
                        join.rangeCalls().isEmpty()
                                ? ""
                                : " per_left_row="
                                        + join.rangeCalls().stream()
                                                .map(this::labelRangeCall)
                                                .toList());
    }

    private String labelRangeCall(AggregateCall call) {
        Expression condition = Objects.requireNonNull(call.secondArgument());
        String label = "%s(%s%s)"
                .formatted(
                        call.function(),
                        call.argument() == null ? "*" : formatExpression(call.argument()),
                        condition instanceof Literal ? "" : " WHERE " + formatExpression(condition));
        labelsByColumnName.put(call.name(), label);
        return label;
    }

    private void labelColumns(List<NamedExpression> columns, String prefix) {
        columns.stream()
                .filter(column -> !column.name().startsWith("$"))
                .forEach(column ->
                        labelsByColumnName.put(column.name(), prefix + formatExpression(column.expression())));
    }

    private String formatOrder(PhysicalOperator.MergeOrder order) {
        List<String> terms = new ArrayList<>(
                order.keys().stream().map(this::formatExpression).toList());
        terms.add(order.tieBreakers().isEmpty() ? "event order" : "event time");
        order.tieBreakers().forEach(key -> terms.add(formatSortKey(key)));
        return terms
                + (order.clusters() == null
                        ? ""
                        : " cluster=" + formatExpressions(order.clusters().columns()));
    }

    private String formatSortKey(SortKey key) {
        return formatExpression(key.expression()) + (key.descending() ? " DESC" : "");
    }

    private String formatOver(PhysicalOperator.Over over) {
        Map<String, String> labels = new HashMap<>();
        for (PhysicalOperator.StartedCall started : over.calls()) {
            OverCall call = started.call();
            labels.put(
                    call.aggregate().name(),
                    formatCall(call.aggregate()) + " OVER (" + formatFrame(call.frame()) + ")");
        }
        return "Over keys=" + formatExpressions(over.keys())
                + (over.keyTimeoutNanos() == RequiredHistory.UNBOUNDED
                        ? ""
                        : " key_timeout=" + formatDuration(over.keyTimeoutNanos()))
                + " " + formatOwnCalls(labels);
    }

    private String formatAggregation(List<NamedExpression> keys, List<AggregateCall> calls) {
        keys.forEach(key -> labelsByColumnName.put(key.name(), formatExpression(key.expression())));
        return "keys=" + formatExpressions(new GroupKeys(keys).listColumns()) + " "
                + formatOwnCalls(calls.stream().collect(Collectors.toMap(AggregateCall::name, this::formatCall)));
    }

    private String formatOwnCalls(Map<String, String> labels) {
        labelsByColumnName.putAll(labels);
        List<String> own = ownCallNames.stream()
                .distinct()
                .map(labels::get)
                .filter(Objects::nonNull)
                .toList();
        return "calls=" + own + (own.size() < labels.size() ? " other_calls=" + (labels.size() - own.size()) : "");
    }

    private String formatCall(AggregateCall call) {
        String arguments =
                call.listArguments().stream().map(this::formatExpression).collect(Collectors.joining(", "));
        return call.function() + "(" + (arguments.isEmpty() ? "*" : arguments) + ")";
    }

    private static String formatFrame(Frame frame) {
        String distance =
                frame.unit() == Frame.Unit.ROWS ? Long.toString(frame.preceding()) : formatDuration(frame.preceding());
        if (frame.startRange() != null) {
            distance = formatDuration(frame.startRange().precedingNanos()) + " OF window_start";
        }
        return frame.unit() + " " + (frame.preceding() == Frame.UNBOUNDED ? "UNBOUNDED" : distance) + " PRECEDING"
                + (frame.excludesLaterPeers() ? " EXCLUDE LATER PEERS" : "");
    }

    private static String formatWindow(Window window) {
        return window.kind() + "(" + formatDuration(window.sizeNanos())
                + (window.kind() == Window.Kind.TUMBLE ? "" : " every " + formatDuration(window.slideNanos()))
                + (window.offsetNanos() == 0 ? "" : " offset " + formatDuration(window.offsetNanos()))
                + (window.timeZone() == null ? "" : " in " + window.timeZone()) + ")";
    }

    private static String formatDuration(long nanos) {
        return Duration.ofNanos(nanos).toString().substring("PT".length()).toLowerCase(Locale.ROOT);
    }
}
