package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.UnionNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.sql.BoundedQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Collects the keys and aggregates of one SELECT, and rewrites its expressions over their results. */
final class Grouping {
    /** Is short for "last observation carried forward". */
    static final String CARRY_FUNCTION = "LOCF";

    private final BindingContext context;
    private final Relation input;
    private final ExpressionBinder inputBinder;
    private final Set<ColumnReference> inputColumns;
    /** The windows of the aggregation, and those that its results describe. They differ if overlapping windows are grouped again. */
    private final WindowColumns window;

    private final WindowColumns resultWindow;
    private final List<NamedExpression> keys = new ArrayList<>();
    private final Map<Expression, Expression> resultsByKey = new HashMap<>();

    /** The named call for each distinct unnamed one. */
    private final Map<AggregateCall, AggregateCall> calls = new LinkedHashMap<>();

    private final boolean hasWindow;
    private final int fillCount;
    private final GroupingSets sets;
    private Expression setIndex = Literals.ofInt(0);

    /** The argument of LOCF by its column. */
    private final Map<ColumnReference, Expression> carriedValues = new LinkedHashMap<>();

    /** Groups {@code input} by each of {@code sets}, which must include the window unless the rows are stored. */
    Grouping(BindingContext context, Relation input, SqlNode clause, GroupingSets sets) {
        this(context, input, clause, sets, null);
    }

    /** With an {@code emitClause}, the groups have no window, and {@link #buildChanges} follows. */
    Grouping(
            BindingContext context,
            Relation input,
            SqlNode clause,
            GroupingSets sets,
            @Nullable EmitClause emitClause) {
        hasWindow = !input.isStored() && emitClause == null;
        List<Expression> terms = sets.listTerms();
        this.sets = sets;
        this.context = context;
        this.input = input;
        inputBinder = new ExpressionBinder(context, input.scope());
        inputColumns = input.scope().collectColumns();
        window = !hasWindow
                ? createWindowColumns(BoundedQuery.WINDOW_OF_STORED_ROWS, SqlType.ofTimestamp(0))
                : bindWindow(clause, terms);
        WindowColumns ungrouped = input.window();
        fillCount = ungrouped == null ? 0 : ungrouped.fillCount();
        resultWindow = ungrouped == null ? window : bindBounds(ungrouped);
        terms.stream()
                .filter(term -> ungrouped == null || !ungrouped.isWindowColumn(term))
                .distinct()
                .forEach(term -> addKey(context.requireComputable(clause, term)));
        if (ungrouped != null
                && terms.stream().anyMatch(term -> ungrouped.isWindowColumn(term) && !sets.isAlwaysGrouped(term))) {
            throw context.createUnsupportedError(
                    clause, "every group needs its window; write GROUP BY window_start, window_end, ROLLUP (keys)");
        }
        if (sets.sets().size() > 1) {
            setIndex = context.createColumn("set", SqlType.INT, false);
            context.locateErrors(clause, () -> {
                sets.sets().stream().skip(1).forEach(_ -> context.countScans(input.node()));
                return clause;
            });
        }
    }

    private WindowColumns bindWindow(SqlNode clause, List<Expression> terms) {
        WindowColumns ungrouped = input.window();
        if (ungrouped == null || terms.stream().noneMatch(ungrouped::identifiesWindow)) {
            throw createUnwindowedError(context, clause);
        }
        if (ungrouped.sessionKeys() != null) {
            requireSessionKeys(clause, terms, ungrouped, ungrouped.sessionKeys());
        }
        Window definition = ungrouped.window();
        // The results of one window are those in its last slide.
        return createWindowColumns(
                ungrouped.grouped()
                        ? new Window(
                                Window.Kind.TUMBLE,
                                definition.slideNanos(),
                                definition.slideNanos(),
                                definition.offsetNanos() % definition.slideNanos(),
                                definition.timeZone())
                        : definition,
                ungrouped.end().type());
    }

    private void requireSessionKeys(
            SqlNode clause, List<Expression> terms, WindowColumns sessions, List<Expression> sessionKeys) {
        if (sessions.grouped()) {
            throw context.createUnsupportedError(
                    clause, "results of sessions cannot be grouped again; apply TUMBLE to their window_time");
        }
        if (!terms.stream()
                .filter(term -> !sessions.isWindowColumn(term))
                .collect(Collectors.toSet())
                .equals(Set.copyOf(sessionKeys))) {
            throw context.createUnsupportedError(
                    clause,
                    "GROUP BY must have the same keys as SESSION; list them in SESSION(TABLE t PARTITION BY (keys), ...)");
        }
    }

    private WindowColumns bindBounds(WindowColumns ungrouped) {
        ColumnReference start = ungrouped.window().equals(window.window())
                ? window.start()
                : calls.computeIfAbsent(
                                new AggregateCall(
                                        "",
                                        AggregateFunction.MIN,
                                        ungrouped.start(),
                                        ungrouped.start().type()),
                                this::nameCall)
                        .toReference();
        resultsByKey.put(ungrouped.start(), start);
        resultsByKey.put(ungrouped.end(), window.end());
        return ungrouped.withValues(start, window.end());
    }

    private WindowColumns createWindowColumns(Window definition, SqlType boundType) {
        return new WindowColumns(
                definition,
                context.createColumn("window_start", boundType, false),
                context.createColumn("window_end", boundType, false),
                true);
    }

    static QueryException createUnwindowedError(BindingContext context, SqlNode node) {
        return context.createUnsupportedError(
                node,
                "an aggregation needs a window; add OVER (...), or end the query with EMIT CHANGES EVERY INTERVAL '1' SECOND, or select from TABLE(TUMBLE(TABLE t,"
                        + " DESCRIPTOR(time_column), INTERVAL '1' SECOND)) and GROUP BY window_start, window_end");
    }

    private void addKey(Expression key) {
        ColumnReference result = context.createColumn(
                input.scope().findName(key).orElse("key"),
                key.type(),
                context.isNullable(key) || !sets.isAlwaysGrouped(key));
        keys.add(new NamedExpression(result.name(), Coercions.requireStorable(key)));
        // A literal stays in place, because some functions require one.
        if (!(key instanceof Literal)) {
            resultsByKey.put(key, result);
        }
    }

    Expression bindAggregate(SqlCall call) {
        AggregateSyntax syntax = AggregateSyntax.of(call);
        if (syntax.nullTreatment() == SqlKind.RESPECT_NULLS) {
            throw context.createUnsupportedError(call, "the aggregates of a window skip NULLs; remove RESPECT NULLS");
        }
        return syntax.bindAggregate(
                node -> context.requireComputable(node, inputBinder.bindExpression(node)), this::addCall);
    }

    /** Binds {@code GROUPING(terms)}. */
    Expression bindOmissionMask(SqlCall call, List<Expression> terms) {
        if (terms.isEmpty() || terms.size() >= Integer.SIZE || !sets.listTerms().containsAll(terms)) {
            throw context.createError(
                    call, SqlState.GROUPING_ERROR, "GROUPING takes 1 to 31 terms of GROUP BY; pass those");
        }
        return sets.buildOmissionMask(setIndex, terms);
    }

    boolean fillsGaps() {
        return fillCount > 0;
    }

    /** Returns a column that has the grouped {@code value}, and keeps it in the filled windows that follow. */
    Expression carryValue(Expression value) {
        ColumnReference column = context.createColumn("locf", value.type(), context.isNullable(value));
        carriedValues.put(column, Expressions.substitute(value, carriedValues));
        return column;
    }

    private Expression addCall(AggregateCall unnamed) {
        ColumnReference result = calls.computeIfAbsent(unnamed, this::nameCall).toReference();
        return fillsGaps() && unnamed.function().hasTrait(AggregateDefinition.Trait.COUNTING)
                ? Conditions.buildCoalesce(List.of(result, Literals.ofInt(0)))
                : result;
    }

    private AggregateCall nameCall(AggregateCall unnamed) {
        AggregateCall call = context.nameCall(unnamed);
        if (fillsGaps() || (!hasWindow && keys.isEmpty())) {
            // This group has a result even without rows.
            context.declareColumn(new Column(call.name(), call.type(), true));
        }
        return call;
    }

    /** Rewrites {@code expression}, which was bound from {@code node}, over the results of the aggregation. */
    Expression rewriteExpression(SqlNode node, Expression expression) {
        Expression rewritten = Expressions.substitute(expression, resultsByKey);
        for (ColumnReference column : Expressions.collectColumns(rewritten)) {
            if (inputColumns.contains(column)) {
                String description = input.scope()
                        .findName(column)
                        .map(name -> "column \"" + name + '"')
                        .orElse("expression");
                throw context.createError(
                        node,
                        SqlState.GROUPING_ERROR,
                        description + " is not grouped; add it to GROUP BY, or use it in an aggregate");
            }
        }
        return rewritten;
    }

    private WindowAggregateNode buildAggregation(List<NamedExpression> groupKeys) {
        return new WindowAggregateNode(
                input.node(),
                window.window(),
                List.copyOf(groupKeys),
                window.start(),
                window.end(),
                List.copyOf(calls.values()));
    }

    private LogicalNode buildSet(int index, ColumnReference indexColumn) {
        Predicate<NamedExpression> isGrouped = key -> sets.sets().get(index).contains(key.expression());
        List<NamedExpression> columns = new ArrayList<>();
        keys.forEach(key -> columns.add(new NamedExpression(
                key.name(),
                isGrouped.test(key)
                        ? key.toReference()
                        : Literal.of(null, key.expression().type()))));
        Stream.concat(
                        Stream.of(window.start(), window.end()),
                        calls.values().stream().map(AggregateCall::toReference))
                .forEach(column -> columns.add(new NamedExpression(column.name(), column)));
        columns.add(new NamedExpression(indexColumn.name(), Literals.ofInt(index)));
        return new ProjectNode(buildAggregation(keys.stream().filter(isGrouped).toList()), List.copyOf(columns));
    }

    /** Builds the changes of the {@code result} of each group that satisfies {@code having}. */
    Relation buildChanges(EmitClause clause, NameScope result, @Nullable Expression having) {
        List<NamedExpression> results = new ArrayList<>();
        List<NameScope.Field> fields = new ArrayList<>();
        for (NameScope.Field field : result.fields()) {
            if (List.of(ChangesNode.CHANGE_TIME_NAME, ChangesNode.DELETED_NAME).contains(field.name())) {
                throw clause.createUnsupportedError(
                        "EMIT CHANGES adds the column \"%s\"; rename the selected one".formatted(field.name()));
            }
            Expression value = field.expression();
            ColumnReference column = context.createColumn(
                    "result", value.type(), !ChangesNode.isKey(keys, value) || context.isNullable(value));
            results.add(new NamedExpression(column.name(), value));
            fields.add(new NameScope.Field("", field.name(), column));
        }
        ColumnReference changeTime = context.createColumn(ChangesNode.CHANGE_TIME_NAME, clause.getTimeType(), false);
        ColumnReference deleted = context.createColumn(ChangesNode.DELETED_NAME, SqlType.BOOLEAN, false);
        fields.add(new NameScope.Field("", ChangesNode.CHANGE_TIME_NAME, changeTime));
        fields.add(new NameScope.Field("", ChangesNode.DELETED_NAME, deleted));
        var node = new ChangesNode(
                input.node(),
                clause.intervalNanos(),
                List.copyOf(keys),
                List.copyOf(calls.values()),
                Objects.requireNonNullElse(having, Literal.of(true, SqlType.BOOLEAN)),
                List.copyOf(results),
                changeTime,
                deleted);
        return new Relation(node, new NameScope(List.copyOf(fields)), changeTime, null);
    }

    /** Builds the aggregation of the calls bound so far. Its scope serves only to name the window's time. */
    Relation buildRelation() {
        LogicalNode node = resultWindow.isSession()
                ? new SessionAggregateNode(
                        input.node(),
                        window.window().sizeNanos(),
                        List.copyOf(keys),
                        window.start(),
                        window.end(),
                        List.copyOf(calls.values()))
                : setIndex instanceof ColumnReference indexColumn
                        ? new UnionNode(IntStream.range(0, sets.sets().size())
                                .mapToObj(index -> buildSet(index, indexColumn))
                                .toList())
                        : buildAggregation(keys);
        if (input.isStored()) {
            return new Relation(node, NameScope.EMPTY, null, null);
        }
        if (fillsGaps()) {
            node = new GapFillNode(
                    node,
                    fillCount,
                    carriedValues.entrySet().stream()
                            .map(entry -> new NamedExpression(entry.getKey().name(), entry.getValue()))
                            .toList());
        }
        Expression time = window.buildTime();
        return new Relation(
                node, new NameScope(List.of(new NameScope.Field("", "window_time", time))), time, resultWindow);
    }
}
