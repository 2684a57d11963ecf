package io.bullpen.session;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.session.fanout.ResultFeeds;
import io.bullpen.session.fanout.SubscriptionFilter;
import io.bullpen.session.fanout.SubscriptionRows;
import io.bullpen.session.fanout.Subscriptions;
import io.bullpen.session.index.IndexSubscription;
import io.bullpen.session.index.Indexes;
import io.bullpen.session.read.CommittedRows;
import io.bullpen.session.read.StartTime;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** {@code SUBSCRIBE}. */
record SubscribeCommands(ResultFeeds feeds, Indexes indexes) {
    /** Returns the query that is called {@code name}, or that of the index with that name. */
    static QueryEntry requireQuery(Catalog catalog, String name) {
        IndexEntry index = catalog.indexes().get(name);
        return CatalogLookup.requireQuery(catalog, index == null ? name : index.query());
    }

    Execution prepareSubscribe(Statement.Subscribe statement, ReadAccess access) {
        Catalog catalog = access.getCatalog();
        access.checkRead(statement.query());
        QueryEntry entry = requireQuery(catalog, statement.query());
        IndexEntry index = catalog.indexes().get(statement.query());
        List<Column> columns = CommittedRows.listColumns(entry.query());
        String position = Objects.requireNonNullElse(statement.position(), "latest");
        boolean hasSnapshot = position.equalsIgnoreCase(Statement.Subscribe.SNAPSHOT);
        if (index == null && (hasSnapshot || statement.conflationNanos() > 0)) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "SNAPSHOT and CONFLATE need a key; run CREATE INDEX name ON \"%s\" (columns), and subscribe to the index"
                            .formatted(statement.query()));
        }
        List<Expression> conditions = new ArrayList<>();
        if (statement.filter() != null) {
            conditions.add(QueryTranslator.translateExpression(
                    statement.filter(), statement.query(), columns, SqlType.BOOLEAN));
            if (index != null) {
                IndexSubscription.checkFilter(index, conditions.getFirst());
            }
        }
        StartTime start = statement.startNanos() == null ? null : StartTime.of(catalog, entry, statement.startNanos());
        if (start != null) {
            conditions.add(QueryTranslator.translateExpression(
                    SqlText.of(start.formatCondition()), statement.query(), columns, SqlType.BOOLEAN));
        }
        Expression predicate = conditions.isEmpty() ? null : Expressions.combineConjuncts(conditions);
        Subscriptions results = new Subscriptions(feeds, entry, SubscriptionFilter.of(columns, predicate));
        String sql = statement.formatWithoutStart();
        if (index == null) {
            return new Execution(Subscriptions.listColumns(columns), () -> {
                SubscriptionRows rows = start == null ? results.openAtPosition(position) : results.openAtTime(start);
                return new Result.Rows(
                        rows, new Result.Subscription(entry.query().name(), sql, rows.formatPosition()));
            });
        }
        var request = new IndexSubscription.Request(indexes, index, results.filter(), statement.conflationNanos());
        return new Execution(IndexSubscription.listColumns(columns), () -> {
            IndexSubscription rows = hasSnapshot
                    ? request.openSnapshot(results, predicate)
                    : request.openUpdates(start == null ? results.openAtPosition(position) : results.openAtTime(start));
            return new Result.Rows(rows, new Result.Subscription(entry.query().name(), sql, rows.getStartPosition()));
        });
    }
}
