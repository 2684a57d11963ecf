package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Namespace;
import io.bullpen.lifecycle.CatalogEditor;
import io.bullpen.lifecycle.lookup.GroupChooser;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.transaction.SessionUser;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StatementCancellationTest extends SessionFixture {
    private final WriteCommands writes = new WriteCommands(
            new CatalogEditor(
                    control,
                    log,
                    Namespace.DEFAULT,
                    InstantSource.system(),
                    Thread::startVirtualThread,
                    GroupChooser.DEFAULT),
            createIndexes(),
            SessionUser.ofTrusted("bullpen"),
            _ -> {});

    @Test
    void discardsACanceledStatementAndRunsTheNextOnItsTable() throws Exception {
        execute("CREATE TABLE names (name VARCHAR PRIMARY KEY)");
        Cancellation cancellation = new Cancellation();
        CompletableFuture<Thread> statementThread = new CompletableFuture<>();
        CompletableFuture<RowEdit> slowEdit = new CompletableFuture<>();

        assertThatThrownBy(() -> cancellation.runCancellable(
                        Duration.ZERO,
                        () -> writes.editRows("names", _ -> {
                            statementThread.complete(Thread.currentThread());
                            cancellation.cancelStatement();
                            return slowEdit.join();
                        })))
                .hasMessage("canceling statement due to user request");
        assertThat(writes.editRows("names", _ -> RowEdit.of(false, List.of(), List.of())))
                .isZero();
        slowEdit.complete(RowEdit.of(false, List.of(), List.of(List.of("canceled"))));
        statementThread.get().join();

        assertThat(queryRows("SELECT name FROM names")).isEmpty();
    }
}
