package io.bullpen.session;

import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.protocol.WorkerActivity;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.session.index.IndexLookup;
import io.bullpen.session.index.Indexes;
import io.bullpen.session.status.ActivityViews;
import io.bullpen.session.status.ObjectDescription;
import io.bullpen.session.status.StatusViews;
import io.bullpen.session.system.SessionContext;
import io.bullpen.session.system.SystemCatalog;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ResultTable;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import java.util.List;
import java.util.function.Function;

/** The statements that return rows. */
final class ReadCommands {
    private final ClusterControl control;
    private final Namespace namespace;
    private final SessionSettings settings;
    private final SelectCommands selects;
    private final Indexes indexes;
    private final SubscribeCommands subscriptions;

    ReadCommands(
            ClusterControl control,
            Namespace namespace,
            SessionSettings settings,
            SelectCommands selects,
            SubscribeCommands subscriptions,
            Indexes indexes) {
        this.indexes = indexes;
        this.subscriptions = subscriptions;
        this.control = control;
        this.namespace = namespace;
        this.settings = settings;
        this.selects = selects;
    }

    Execution prepareSelect(Statement.Select statement, ReadAccess access) {
        SqlText sql = statement.query();
        IndexLookup lookup = IndexLookup.tryCreate(indexes, sql.text());
        IndexLookup.Bound bound = lookup == null ? null : lookup.bindLiterals(List.of());
        if (lookup != null && bound != null && access.getCatalog().indexes().containsKey(lookup.getIndexName())) {
            access.checkRead(lookup.getIndexName());
            return new Execution(bound.getColumns(), () -> new Result.Rows(bound.openRows()));
        }
        if (!SystemCatalog.isSystemQuery(sql, access.getCatalog())) {
            return selects.prepareSelect(sql, access);
        }
        SessionContext context = settings.createContext(access);
        return new Execution(
                SystemCatalog.describeColumns(sql, context),
                () -> new Result.Rows(selects.openComputedRows(SystemCatalog.readRows(sql, context))));
    }

    SubscribeCommands getSubscriptions() {
        return subscriptions;
    }

    Indexes getIndexes() {
        return indexes;
    }

    SelectCommands getSelects() {
        return selects;
    }

    Execution prepareShow(Statement.Show statement, ReadAccess access) {
        if (statement.subject().equals("steps") || statement.subject().equals("threads")) {
            return prepareActivity(statement.subject().equals("steps"), access);
        }
        if (statement.subject().equals("indexes")) {
            return returnRows(indexes.listIndexes(access));
        }
        return returnRows(new StatusViews(access, control.getStatus())
                .findView(statement.subject())
                .or(() -> settings.findView(statement.subject()))
                .orElseThrow(() -> new QueryException(
                        SqlState.UNDEFINED_OBJECT,
                        "cannot show \"%s\"; use SHOW TABLES, QUERIES, LATENCY, INDEXES, VIEWS, FUNCTIONS, WORKERS, WATERMARKS, TASKS, STEPS, THREADS, USERS, ROLES, GRANTS, HISTORY, or ALL for the settings"
                                .formatted(statement.subject()))));
    }

    Execution prepareDescribe(Statement.Describe statement, ReadAccess access) {
        access.checkDescribe(statement.name());
        return returnRows(
                ObjectDescription.describeObject(access.getCatalog(), control.getStatus(), namespace, statement));
    }

    private Execution prepareActivity(boolean listsSteps, ReadAccess access) {
        Function<List<WorkerActivity>, ResultTable> view = workers -> {
            ActivityViews views = new ActivityViews(control.getCatalog(), workers);
            return listsSteps ? views.listSteps(access::canReadStreams) : views.listThreads();
        };
        return new Execution(
                view.apply(List.of()).columns(),
                () -> new Result.Rows(
                        ResultCursor.of(view.apply(StatementFutures.awaitResult(control.readActivity(listsSteps)))
                                .rows())));
    }

    private static Execution returnRows(ResultTable relation) {
        return new Execution(relation.columns(), () -> new Result.Rows(ResultCursor.of(relation.rows())));
    }
}
