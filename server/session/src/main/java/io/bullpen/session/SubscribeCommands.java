package io.bullpen.session;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.expression.Expression;
import io.bullpen.session.fanout.ResultFeeds;
import io.bullpen.session.fanout.SubscriptionFilter;
import io.bullpen.session.fanout.SubscriptionRows;
import io.bullpen.session.fanout.Subscriptions;
import io.bullpen.session.read.CommittedRows;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.Statement;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.List;
import java.util.Objects;

/** {@code SUBSCRIBE}. */
record SubscribeCommands(ResultFeeds feeds) {
    Execution prepareSubscribe(Statement.Subscribe statement) {
        QueryEntry entry = CatalogLookup.requireQuery(feeds.getControl().getCatalog(), statement.query());
        List<Column> columns = CommittedRows.listColumns(entry.query());
        Expression filter = statement.filter() == null
                ? null
                : QueryTranslator.translateExpression(statement.filter(), statement.query(), columns, SqlType.BOOLEAN);
        String sql = "SUBSCRIBE " + SqlScript.quoteIdentifier(statement.query())
                + (statement.filter() == null
                        ? ""
                        : " WHERE " + statement.filter().text());
        return new Execution(Subscriptions.listColumns(columns), () -> {
            SubscriptionRows rows = new Subscriptions(feeds, entry, SubscriptionFilter.of(columns, filter))
                    .openAtPosition(Objects.requireNonNullElse(statement.position(), "latest"));
            return new Result.Rows(rows, new Result.Subscription(statement.query(), sql, rows.formatPosition()));
        });
    }
}
