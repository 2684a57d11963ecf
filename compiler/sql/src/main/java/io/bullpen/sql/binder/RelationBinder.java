package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.BoundedQuery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSnapshot;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/** Binds queries and FROM items against the tables and common table expressions that are visible to them. */
final class RelationBinder {
    private static final int MAX_DEPTH = 200;

    private record CommonTable(SqlWithItem item, RelationBinder binder) {}

    private final BindingContext context;
    private final Collection<? extends Table> tables;

    /** Is {@link Definition.View#columnCounts} within a view, and otherwise empty. */
    private final Map<String, Integer> columnCounts;

    /** The innermost common table expression. Its binder holds the earlier ones. */
    private final @Nullable CommonTable commonTable;

    RelationBinder(BindingContext context, Collection<? extends Table> tables) {
        this(context, tables, Map.of(), null);
    }

    private RelationBinder(
            BindingContext context,
            Collection<? extends Table> tables,
            Map<String, Integer> columnCounts,
            @Nullable CommonTable commonTable) {
        this.context = context;
        this.tables = tables;
        this.columnCounts = columnCounts;
        this.commonTable = commonTable;
    }

    /** Binds {@code node}, which lies within {@code depth} other relations. */
    Relation bindRelation(SqlNode node, int depth) {
        return bindRelation(node, null, depth);
    }

    /** {@code where} is the clause that filters the rows of {@code node}. */
    private Relation bindRelation(SqlNode node, @Nullable SqlNode where, int depth) {
        if (depth > MAX_DEPTH) {
            throw context.createError(
                    node,
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "query has more than %d nested subqueries, aliases and joins; flatten it".formatted(MAX_DEPTH));
        }
        return switch (node) {
            case SqlIdentifier name -> bindName(name, depth + 1);
            case SqlSelect select -> bindSelect(select, depth + 1);
            case SqlWith with -> bindWith(with, depth + 1);
            case SqlJoin join -> bindJoin(join, where, depth + 1);
            case SqlCall call
            when UnionBinder.isUnionAll(call) ->
                UnionBinder.bindUnion(context, call, branch -> bindRelation(branch, depth + 1));
            case SqlCall call
            when call.getKind() == SqlKind.AS -> {
                Relation relation = bindRelation(call.operand(0), depth + 1);
                yield relation.withScope(applyAlias(relation.scope(), call));
            }
            case SqlCall call
            when call.getKind() == SqlKind.COLLECTION_TABLE
                    && SqlNodes.getFunctionName(call.operand(0)).equals(LatestBinder.FUNCTION) ->
                LatestBinder.bindLatest(context, call.operand(0), source -> bindRelation(source, depth + 1));
            case SqlCall call
            when call.getKind() == SqlKind.COLLECTION_TABLE ->
                new WindowTableBinder(context, call.operand(0)).bindWindow(source -> bindRelation(source, depth + 1));
            case SqlOrderBy ordered
            when ordered.fetch == null
                    && ordered.offset == null
                    && context.resolveDistinctOn(ordered.query, ordered.orderList) != null ->
                bindRelation(ordered.query, depth + 1);
            case SqlOrderBy ordered
            when context.getStatementTime() != null && !context.getExpander().isExpanding() ->
                SortedQueries.bindSubquery(context, ordered, query -> bindRelation(query, depth + 1));
            case SqlOrderBy ordered ->
                throw context.createUnsupportedError(
                        ordered.orderList.isEmpty()
                                ? Objects.requireNonNullElse(ordered.fetch, node)
                                : ordered.orderList.getFirst(),
                        "a standing query or subquery has no ORDER BY or LIMIT; use ROW_NUMBER for the top rows of each window");
            default ->
                throw context.createUnsupportedError(
                        node, node.getKind() + " is not supported here; combine SELECTs with UNION ALL or a join");
        };
    }

    private Relation bindSelect(SqlSelect select, int depth) {
        SqlNode from = select.getFrom();
        Relation input = from == null
                ? buildScan(BoundedQuery.describeStoredRows(BoundedQuery.NO_TABLE, List.of()))
                : bindRelation(from, select.getWhere(), depth);
        Relation joined = TableSubqueries.joinTables(
                context, select.getWhere(), joinSubqueries(select.getWhere(), input, depth), this::findTableColumns);
        EmitClause clause = context.findEmitClause(select);
        return context.locateErrors(
                select,
                () -> clause == null
                        ? new SelectBinder(context, select, joined).bindSelect()
                        : new SelectBinder(context, select, joined, clause).bindChanges(clause));
    }

    /** Makes the value of each scalar subquery in {@code where} a column of {@code input}. A subquery cannot name the outer columns. */
    private Relation joinSubqueries(@Nullable SqlNode where, Relation input, int depth) {
        Relation joined = input;
        List<SqlNode> subqueries = context.canStoreRows(input) ? SqlNodes.listScalarSubqueries(where) : List.of();
        for (SqlNode subquery : subqueries) {
            Relation outer = joined;
            Relation rows = bindRelation(subquery, depth);
            WindowTableBinder.requireGrouped(context, subquery, rows);
            joined = context.locateErrors(subquery, () -> StoredJoinBinder.joinScalar(context, outer, rows));
        }
        List<NameScope.Field> fields = joined.scope().fields();
        for (int index = 0; index < subqueries.size(); index++) {
            context.recordSubquery(
                    subqueries.get(index),
                    fields.get(fields.size() - subqueries.size() + index).expression());
        }
        return joined;
    }

    private Relation bindWith(SqlWith with, int depth) {
        RelationBinder binder = this;
        Set<String> names = new HashSet<>();
        for (SqlNode item : with.withList) {
            SqlIdentifier name = ((SqlWithItem) item).name;
            if (!names.add(name.getSimple())) {
                throw context.createError(
                        name, SqlState.SYNTAX_ERROR, "WITH defines \"%s\" twice; rename one of them".formatted(name));
            }
            binder = new RelationBinder(context, tables, columnCounts, new CommonTable((SqlWithItem) item, binder));
        }
        return binder.bindRelation(with.body, depth);
    }

    private Relation bindName(SqlIdentifier name, int depth) {
        CommonTable definition = findCommonTable(name);
        if (definition != null) {
            SqlWithItem item = definition.item();
            Relation relation = definition.binder().bindRelation(item.query, depth);
            List<SqlNode> columnNames = Objects.requireNonNullElse(item.columnList, SqlNodeList.EMPTY);
            return relation.withScope(renameFields(relation.scope(), item.name, columnNames));
        }
        Definition.View view = findView(name);
        if (view != null) {
            return context.getExpander().expandDefinition(name, view, syntax -> bindView(view, syntax, depth));
        }
        context.countScan(name);
        return buildScan(
                switch (resolveTable(name)) {
                    case StreamTable stream -> stream;
                    case ReferenceTable table -> BoundedQuery.describeStoredRows(table.name(), table.columns());
                });
    }

    private Relation bindView(Definition.View view, QuerySyntax syntax, int depth) {
        Relation relation = bindViewText(view, syntax, depth);
        Map<String, Expression> selected = relation.scope().assignUniqueNames();
        // Only the * of a standing query can come to select more.
        boolean hasDeclaredColumns = selected.size() == view.columns().size();
        if (!hasDeclaredColumns && view.hasFixedColumns()) {
            throw new QueryException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "the view has %d columns, but now selects %d; replace it"
                            .formatted(view.columns().size(), selected.size()));
        }
        // An unnamed column keeps its published name, although a longer * changes its index.
        List<String> selectedNames = filterGeneratedNames(selected.keySet());
        List<String> publishedNames =
                filterGeneratedNames(view.columns().stream().map(Column::name).toList());
        Map<String, String> renamed = new HashMap<>();
        if (selectedNames.size() == publishedNames.size()) {
            selectedNames.forEach(name -> renamed.put(name, publishedNames.get(renamed.size())));
        }
        List<NameScope.Field> fields = new ArrayList<>();
        selected.forEach((name, expression) -> fields.add(new NameScope.Field(
                view.name(),
                hasDeclaredColumns ? view.columns().get(fields.size()).name() : renamed.getOrDefault(name, name),
                expression)));
        return relation.withScope(new NameScope(fields));
    }

    private static List<String> filterGeneratedNames(Collection<String> names) {
        return names.stream().filter(name -> name.matches("expr_[0-9]+")).toList();
    }

    /** A standing query within a view sees the columns of that view, unless it names a later one. */
    private Relation bindViewText(Definition.View view, QuerySyntax syntax, int depth) {
        RelationBinder ownBinder = new RelationBinder(context, tables, view.columnCounts(), null);
        if (view.hasFixedColumns() || !hidesColumns()) {
            return ownBinder.bindRelation(context.parseDefinition(syntax), depth);
        }
        Map<String, Integer> visibleCounts = new HashMap<>(columnCounts);
        view.columnCounts().forEach((stream, count) -> visibleCounts.merge(stream, count, Math::min));
        try {
            return new RelationBinder(context, tables, visibleCounts, null)
                    .bindRelation(context.parseDefinition(syntax), depth);
        } catch (QueryException _) {
            return ownBinder.bindRelation(context.parseDefinition(syntax), depth);
        }
    }

    private boolean hidesColumns() {
        return tables.stream()
                .anyMatch(table -> table instanceof StreamTable stream
                        && columnCounts.getOrDefault(stream.name(), Integer.MAX_VALUE)
                                < stream.listRecordColumns().size());
    }

    private Relation buildScan(StreamTable table) {
        List<Column> columns = table.listRecordColumns();
        NameScope scope = NameScope.declareColumns(
                context, table.name(), columns.subList(0, columnCounts.getOrDefault(table.name(), columns.size())));
        Expression eventTime = table.timeColumnIndex() < 0
                ? null
                : context.declareColumn(table.columns().get(table.timeColumnIndex()));
        return new Relation(ArrayBinder.buildRecordScan(table), scope, eventTime, null);
    }

    private Relation bindJoin(SqlJoin join, @Nullable SqlNode where, int depth) {
        Relation input = bindRelation(join.getLeft(), where, depth);
        // Binding the right input once, also if that fails, keeps nested joins from taking exponential time.
        List<Relation> boundRight = new ArrayList<>();
        List<QueryException> rightErrors = new ArrayList<>();
        Supplier<Relation> rightBinder = () -> {
            try {
                if (boundRight.isEmpty()) {
                    boundRight.add(bindRelation(join.getRight(), depth));
                }
                return boundRight.getFirst();
            } catch (QueryException error) {
                rightErrors.add(error);
                throw error;
            }
        };
        try {
            return bindStreamingJoin(join, input, rightBinder, where);
        } catch (QueryException refusal) {
            SqlKind rightKind = SqlNodes.unwrapCall(join.getRight(), SqlKind.AS).getKind();
            if (refusal.getState() != SqlState.FEATURE_NOT_SUPPORTED
                    || !rightErrors.isEmpty()
                    || !context.canStoreRows(input)
                    || rightKind == SqlKind.UNNEST
                    || rightKind == SqlKind.SNAPSHOT) {
                throw refusal;
            }
            return StoredJoinBinder.bindJoin(context, join, input, rightBinder.get(), refusal);
        }
    }

    /** Binds the joins that a standing query can have. */
    private Relation bindStreamingJoin(
            SqlJoin join, Relation input, Supplier<Relation> rightBinder, @Nullable SqlNode where) {
        SqlNode right = SqlNodes.unwrapCall(join.getRight(), SqlKind.AS);
        if (right.getKind() == SqlKind.UNNEST) {
            return ArrayBinder.bindUnnest(
                    context, join, (SqlCall) right, input, elements -> applyRightAlias(elements, join));
        }
        if (right instanceof SqlSnapshot snapshot
                && !new ExpressionBinder(context, input.scope())
                        .bindExpression(snapshot.getPeriod())
                        .equals(input.eventTime())) {
            throw context.createUnsupportedError(
                    snapshot.getPeriod(),
                    "FOR SYSTEM_TIME AS OF must name the event time; " + input.describeEventTime());
        }
        ReferenceTable table = findReferenceTable(SqlNodes.unwrapCall(right, SqlKind.SNAPSHOT));
        if (table == null) {
            if (right instanceof SqlSnapshot) {
                throw context.createUnsupportedError(
                        right, "FOR SYSTEM_TIME AS OF applies to a reference table; use ASOF JOIN for a stream");
            }
            return StreamJoinBinder.bindJoin(context, join, input, rightBinder, where);
        }
        if (context.isAsOfJoin(join)) {
            throw context.createUnsupportedError(
                    join.getJoinTypeNode(),
                    "a reference table is always joined as of the event time; use JOIN or LEFT JOIN");
        }
        NameScope scope = createTableScope(table, join.getJoinType() == JoinType.LEFT);
        return new JoinBinder(context, input, table, applyRightAlias(scope, join)).bindJoin(join);
    }

    private @Nullable ReferenceTable findReferenceTable(SqlNode node) {
        return node instanceof SqlIdentifier name
                        && findCommonTable(name) == null
                        && findView(name) == null
                        && resolveTable(name) instanceof ReferenceTable table
                ? table
                : null;
    }

    private TableSubqueries.@Nullable TableColumns findTableColumns(SqlNode item) {
        ReferenceTable table = findReferenceTable(SqlNodes.unwrapCall(item, SqlKind.AS));
        if (table == null) {
            return null;
        }
        NameScope scope = createTableScope(table, false);
        return new TableSubqueries.TableColumns(
                table, item.getKind() == SqlKind.AS ? applyAlias(scope, (SqlCall) item) : scope);
    }

    private NameScope createTableScope(ReferenceTable table, boolean outer) {
        return new NameScope(table.columns().stream()
                .map(column -> new NameScope.Field(
                        table.name(),
                        column.name(),
                        context.createColumn(column.name(), column.type(), outer || column.nullable())))
                .toList());
    }

    private NameScope applyRightAlias(NameScope scope, SqlJoin join) {
        return join.getRight().getKind() == SqlKind.AS ? applyAlias(scope, (SqlCall) join.getRight()) : scope;
    }

    private NameScope applyAlias(NameScope scope, SqlCall alias) {
        return renameFields(scope, alias.operand(1), alias.getOperandList().subList(2, alias.operandCount()));
    }

    private NameScope renameFields(NameScope scope, SqlIdentifier table, List<SqlNode> columnNames) {
        List<NameScope.Field> fields = scope.findFields(SqlIdentifier.STAR);
        if (!columnNames.isEmpty() && columnNames.size() != fields.size()) {
            throw context.createError(
                    table,
                    SqlState.SYNTAX_ERROR,
                    "\"%s\" lists %d column names; list all %d".formatted(table, columnNames.size(), fields.size()));
        }
        return new NameScope(IntStream.range(0, fields.size())
                .mapToObj(index -> new NameScope.Field(
                        table.getSimple(),
                        columnNames.isEmpty()
                                ? fields.get(index).name()
                                : columnNames.get(index).toString(),
                        fields.get(index).expression()))
                .toList());
    }

    private @Nullable CommonTable findCommonTable(SqlIdentifier name) {
        CommonTable candidate = commonTable;
        while (candidate != null && !candidate.item().name.names.equals(name.names)) {
            candidate = candidate.binder().commonTable;
        }
        return candidate;
    }

    /** In a SELECT that runs once, the table of a query's committed rows hides its definition, except from a view. */
    private Definition.@Nullable View findView(SqlIdentifier name) {
        DefinitionExpander expander = context.getExpander();
        if (expander.findDefinition(name) instanceof Definition.View view
                && (expander.isExpanding()
                        || tables.stream().noneMatch(table -> SqlNodes.hasName(name, table.name())))) {
            expander.checkRelation(name, view.name());
            return view;
        }
        return null;
    }

    private Table resolveTable(SqlIdentifier name) {
        for (Table table : tables) {
            if (SqlNodes.hasName(name, table.name())) {
                context.getExpander().checkRelation(name, table.name());
                return table;
            }
        }
        throw context.createError(
                name,
                SqlState.UNDEFINED_TABLE,
                "table \"%s\" does not exist; see SHOW TABLES, or use CREATE TABLE".formatted(name));
    }
}
