package io.bullpen.session;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.lookup.ColumnLists;
import io.bullpen.plan.table.Table;
import io.bullpen.session.inspect.ResultCondition;
import io.bullpen.session.read.CommittedRows;
import io.bullpen.sql.InferredParameter;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import io.bullpen.sql.binder.ParameterInference;
import io.bullpen.sql.binder.QueryTranslator;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the queries and expressions of a statement, only so that the types of its parameters are inferred. */
final class StatementParameters {
    private final Catalog catalog;

    private final ReadAccess access;

    StatementParameters(ReadAccess access) {
        this.access = access;
        this.catalog = access.getCatalog();
    }

    List<InferredParameter> inferParameters(String sql) {
        return ParameterInference.inferParameters(
                sql,
                script -> SqlScript.splitStatements(script)
                        .forEach(text -> bindStatement(StatementParser.parseStatement(text))));
    }

    private void bindStatement(Statement statement) {
        switch (statement) {
            case Statement.Select select -> bindQuery(select.query());
            case Statement.CreateQuery create -> bindQuery(create.query());
            case Statement.Explain explain -> bindQuery(explain.query());
            case Statement.ExplainResult explain -> bindResultCondition(explain.query(), explain.condition());
            case Statement.CompareQuery compare -> {
                bindQuery(compare.proposed());
                bindResultCondition(compare.query(), compare.condition());
            }
            case Statement.DeclareCursor declare -> bindStatement(declare.source());
            case Statement.CopyOut copy -> bindStatement(copy.source());
            case Statement.CopyParquet copy -> bindStatement(copy.source());
            case Statement.Subscribe subscribe -> {
                access.checkRead(subscribe.query());
                bindFilter(
                        subscribe.filter(),
                        subscribe.query(),
                        CommittedRows.listColumns(SubscribeCommands.requireQuery(catalog, subscribe.query())
                                .query()));
            }
            case Statement.Insert insert -> {
                Table table = requireTable(insert.table());
                insert.rows().forEach(values -> bindAssignments(table, insert.columns(), values));
            }
            case Statement.Update update -> {
                Table table = requireTable(update.table());
                bindAssignments(
                        table,
                        update.assignments().keySet(),
                        List.copyOf(update.assignments().values()));
                bindFilter(update.filter(), table.name(), table.columns());
            }
            case Statement.Delete delete ->
                bindFilter(
                        delete.filter(),
                        delete.table(),
                        requireTable(delete.table()).columns());
            default -> {
                // In other statements a parameter stands for a string, such as a password.
            }
        }
    }

    private Table requireTable(String name) {
        access.checkRead(name);
        return CatalogLookup.requireTable(catalog, name);
    }

    private void bindQuery(SqlText query) {
        var _ = QueryTranslator.translateSelect(
                query,
                CommittedRows.listRelations(catalog),
                CatalogLookup.collectDefinitions(catalog),
                Instant.EPOCH,
                access::checkRead);
    }

    private void bindResultCondition(String query, SqlText condition) {
        access.checkRead(query);
        var _ = new ResultCondition(query, condition, CatalogLookup.collectDefinitions(catalog), Instant.EPOCH)
                .bindPredicate(
                        CatalogLookup.requireQuery(catalog, query).query().plan());
    }

    private static void bindAssignments(Table table, Collection<String> names, List<SqlText> values) {
        List<Column> targets = ColumnLists.resolveColumns(table, names);
        for (int index = 0; index < Math.min(targets.size(), values.size()); index++) {
            var _ = QueryTranslator.translateExpression(
                    values.get(index),
                    table.name(),
                    table.columns(),
                    targets.get(index).type());
        }
    }

    private static void bindFilter(@Nullable SqlText filter, String relation, List<Column> columns) {
        if (filter != null) {
            var _ = QueryTranslator.translateExpression(filter, relation, columns, SqlType.BOOLEAN);
        }
    }
}
