package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.CatalogEditor;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.lookup.GroupChooser;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.session.rows.RowStatements;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow statement occupies the queue, so that a revocation and a user's statement both wait behind it. */
@Timeout(60)
class QueuedAuthorizationTest extends SessionFixture {
    private static final SessionUser ADMINISTRATOR = SessionUser.ofTrusted("bullpen");

    private final CatalogEditor editor = new CatalogEditor(
            control, log, Namespace.DEFAULT, InstantSource.system(), Thread::startVirtualThread, GroupChooser.DEFAULT);

    @BeforeEach
    void createObjects() throws InterruptedException {
        execute(CREATE_TRADES);
        execute(CREATE_SYMBOLS);
        execute("CREATE USER ann PASSWORD 'first'; ALTER USER ann SUPERUSER");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            DROP USER ann; CREATE QUERY q AS SELECT * FROM trades; INVALID_AUTHORIZATION_SPECIFICATION
            DROP USER ann; CREATE VIEW v AS SELECT 1; INVALID_AUTHORIZATION_SPECIFICATION
            ALTER USER ann PASSWORD 'second'; CREATE VIEW v AS SELECT 1; INVALID_AUTHORIZATION_SPECIFICATION
            ALTER USER ann NOSUPERUSER; CREATE TABLE t (id INT PRIMARY KEY); INSUFFICIENT_PRIVILEGE
            ALTER USER ann NOSUPERUSER; INSERT INTO symbols VALUES ('A', 'B', 1); INSUFFICIENT_PRIVILEGE
            ALTER USER ann NOSUPERUSER; DROP TABLE trades; INSUFFICIENT_PRIVILEGE
            """)
    void refusesStatementQueuedBehindRevocation(String revocation, String sql, SqlState expectedState)
            throws Exception {
        SessionUser user = SessionUser.ofAuthenticated("ann", control.catalog);
        CompletableFuture<RowEdit> slowEdit = new CompletableFuture<>();
        var _ = editor.editRows("symbols", _ -> slowEdit.join(), ADMINISTRATOR, _ -> {});
        CompletableFuture<?> revokedCatalog = submitStatement(revocation, ADMINISTRATOR);
        CompletableFuture<?> result = submitStatement(sql, user);

        slowEdit.complete(RowEdit.of(true, List.of(), List.of()));

        assertThatThrownBy(result::get)
                .cause()
                .isInstanceOfSatisfying(
                        QueryException.class,
                        error -> assertThat(error.getState()).isEqualTo(expectedState));
        assertThat(control.catalog).isEqualTo(revokedCatalog.get());
    }

    @Test
    void refusesPurgeAfterLossOfRole() throws Exception {
        execute("CREATE QUERY q AS SELECT * FROM trades");
        execute("CREATE QUERY other AS SELECT * FROM trades");
        int queryId = getQuery("q").query().id();
        control.earliestCutsByDataflow.put(getDataflow("q").id(), toNanos(1_000));
        control.status = new ClusterStatus(List.of(new ClusterStatus.WorkerStatus(
                "worker", "address", 1, ClusterStatus.State.ACTIVE, false, 0, List.of())));
        WriteCommands writes = new WriteCommands(
                editor, createIndexes(), SessionUser.ofAuthenticated("ann", control.catalog), _ -> {});
        FutureTask<Result> purge =
                new FutureTask<>(() -> writes.dropObject((Statement.Drop) parseStatement("DROP QUERY q PURGE")));
        Thread.startVirtualThread(purge);
        while (CatalogLookup.findQuery(control.catalog, "q").isPresent()) {
            Thread.sleep(10);
        }

        execute("ALTER USER ann NOSUPERUSER");
        control.applyChanges(List.of(new CatalogChange.RemoveQuery(queryId)));

        assertThatThrownBy(purge::get).hasMessageContaining("permission denied");
        assertThat(logCalls).doesNotContain("deleteTopic");
    }

    private CompletableFuture<?> submitStatement(String sql, SessionUser user) {
        return switch (parseStatement(sql)) {
            case Statement.Drop drop
            when drop.kind() == Statement.ObjectKind.USER -> editor.dropUser(drop, user, _ -> {});
            case Statement.Drop drop -> editor.dropTable(drop, user, _ -> {});
            case Statement.AlterUser alter -> editor.alterUser(alter, user, _ -> {});
            case Statement.CreateQuery create -> editor.createQueries(List.of(create), user, _ -> {});
            case Statement.CreateDefinition create -> editor.createDefinition(create, user, _ -> {});
            case Statement.CreateTable create -> editor.createTable(create, user, _ -> {});
            case Statement.Insert insert ->
                editor.editRows(
                        insert.table(),
                        version -> RowStatements.translateInsert(insert, version.getTable())
                                .apply(version),
                        user,
                        _ -> {});
            default -> throw new IllegalArgumentException(sql);
        };
    }

    private static Statement parseStatement(String sql) {
        return StatementParser.parseStatement(SqlScript.splitStatements(sql).getFirst());
    }
}
