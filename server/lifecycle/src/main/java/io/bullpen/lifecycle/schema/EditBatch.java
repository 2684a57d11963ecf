package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.HistoryEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.source.StreamTail;
import io.bullpen.lifecycle.transaction.CatalogChangedException;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.SessionUser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The edits of one reference table that have waited in the statement queue together. Each is computed from the result of its
 * predecessors, and fails or is canceled alone. Consecutive small ones share one hold and one catalog transaction.
 */
public final class EditBatch {
    private static final long MAX_SHARED_BYTES = 1 << 18;

    private final String table;

    /** Completes when the batch has {@link #expectedCount} edits. */
    private final CompletableFuture<Void> gathered = new CompletableFuture<>();

    // Guarded by this, as are the fields of the requests.
    private final Deque<Request> requests = new ArrayDeque<>();
    private boolean started;
    private boolean answered;
    private int addedCount;

    /** The clients of the previous batch that are about to send their next edits, and those that have waited for it. */
    private int expectedCount;

    private @Nullable EditBatch predecessor;
    private Runnable cancelAction = () -> {};

    private final class Request extends CompletableFuture<RowEdit> {
        final Function<TableVersion, RowEdit> editor;
        final SessionUser user;
        boolean committed;
        boolean canceled;

        Request(Function<TableVersion, RowEdit> editor, SessionUser user) {
            this.editor = editor;
            this.user = user;
        }

        @Override
        public boolean cancel(boolean mayInterruptIfRunning) {
            return tryCancel(this) && super.cancel(mayInterruptIfRunning);
        }
    }

    /** What a request yields once its transaction is recorded, because even an error can depend on the edits before it. */
    private record Outcome(
            Request request,
            @Nullable RowEdit edit,
            @Nullable RuntimeException failure) {}

    public EditBatch(String table, @Nullable EditBatch predecessor) {
        this.table = table;
        this.predecessor = predecessor;
        expectedCount = predecessor == null ? 0 : predecessor.getAddedCount();
    }

    /** Returns the result of the added edit, or null if the batch has started. Canceling it succeeds only if it will change nothing. */
    public synchronized @Nullable CompletableFuture<RowEdit> tryAddEdit(
            Function<TableVersion, RowEdit> editor, SessionUser user) {
        if (started) {
            return null;
        }
        requests.add(new Request(editor, user));
        expectedCount += predecessor != null && !predecessor.isAnswered() ? 1 : 0;
        if (++addedCount >= expectedCount) {
            gathered.complete(null);
        }
        return requests.getLast();
    }

    /**
     * Waits for the expected edits, until {@code timeout} runs its task. Otherwise clients that wait for each answer would form two
     * groups that take turns, at half the rate.
     */
    public CompletableFuture<Void> awaitEdits(Executor timeout) {
        if (!gathered.isDone()) {
            timeout.execute(() -> gathered.complete(null));
        }
        return gathered;
    }

    /** Links the batch to {@code statement}, which runs {@link #runAttempt}. */
    public void attachStatement(CompletableFuture<?> statement) {
        synchronized (this) {
            cancelAction = () -> statement.cancel(false);
        }
        var _ = statement.whenComplete((_, failure) -> {
            if (failure != null) {
                listRequests().forEach(request -> request.completeExceptionally(failure));
            }
        });
    }

    /** Records the remaining edits. It fails with a {@link CatalogChangedException} if a further attempt is needed. */
    public CompletableFuture<Void> runAttempt(ChangeContext context, Function<StreamEntry, StreamTail> tails) {
        List<Request> remaining = listRequests();
        // A user who may not change tables does not learn which exist.
        remaining.removeIf(request -> !tryAuthorize(request, context.catalog()));
        if (remaining.isEmpty()) {
            return CompletableFuture.allOf();
        }
        ReferenceEntry entry =
                CatalogLookup.requireReference(context.catalog(), table).requireEditable();
        ReferenceBudget budget =
                new ReferenceBudget(context.catalog(), context.control().getStatus(), entry);
        return CompletableFuture.allOf()
                .thenCompose(_ -> recordFirstEdits(
                        context,
                        remaining,
                        new TableVersion(entry.table(), entry.getNewestVersion(), budget::reserveBytes),
                        tails))
                .whenComplete((_, _) -> budget.close())
                .thenAccept(this::completeRequests);
    }

    private CompletableFuture<List<Outcome>> recordFirstEdits(
            ChangeContext context,
            List<Request> remaining,
            TableVersion version,
            Function<StreamEntry, StreamTail> tails) {
        List<Outcome> outcomes = new ArrayList<>();
        List<HistoryEntry> history = new ArrayList<>();
        RowEdit largeEdit = null;
        long sharedBytes = 0;
        for (Request request : remaining) {
            Outcome outcome = computeOutcome(request, version);
            RowEdit edit = outcome.edit();
            if (edit != null && !edit.isEmpty()) {
                sharedBytes += edit.usedBytes();
                boolean canShare = !edit.truncate() && sharedBytes <= MAX_SHARED_BYTES;
                if (!canShare && !history.isEmpty()) {
                    break;
                }
                history.add(new HistoryEntry(
                        context.getNowNanos(),
                        request.user.name(),
                        HistoryEntry.Action.UPDATE,
                        "table",
                        table,
                        edit.formatSummary()));
                if (canShare) {
                    version.addPendingEdit(edit);
                } else {
                    largeEdit = edit;
                }
            }
            outcomes.add(outcome);
            if (largeEdit != null) {
                break;
            }
        }
        if (history.isEmpty()) {
            return CompletableFuture.completedFuture(outcomes);
        }
        RowEdit merged = largeEdit != null ? largeEdit : version.mergePendingEdits();
        return new ReferenceChanges(table, history, () -> beginCommit(outcomes), tails)
                .recordEdit(context, merged)
                .thenApply(_ -> outcomes);
    }

    private static Outcome computeOutcome(Request request, TableVersion version) {
        try {
            RowEdit edit = request.editor.apply(version);
            version.reserveBytes(edit.usedBytes());
            return new Outcome(request, edit, null);
        } catch (RuntimeException failure) {
            return new Outcome(request, null, failure);
        }
    }

    private boolean tryAuthorize(Request request, Catalog catalog) {
        try {
            request.user.checkAuthorization(catalog);
            request.user.checkTablePrivilege(catalog);
            return true;
        } catch (RuntimeException refusal) {
            synchronized (this) {
                requests.remove(request);
            }
            request.completeExceptionally(refusal);
            return false;
        }
    }

    /** Later edits may depend on a canceled one, so they are computed again. */
    private synchronized void beginCommit(List<Outcome> outcomes) {
        if (outcomes.stream().anyMatch(outcome -> outcome.request().canceled)) {
            throw new CatalogChangedException();
        }
        outcomes.forEach(outcome -> outcome.request().committed = true);
    }

    private void completeRequests(List<Outcome> outcomes) {
        boolean isFinished;
        synchronized (this) {
            outcomes.forEach(outcome -> requests.remove(outcome.request()));
            isFinished = requests.isEmpty();
            answered = isFinished;
        }
        for (Outcome outcome : outcomes) {
            if (outcome.failure() == null) {
                outcome.request().complete(Objects.requireNonNull(outcome.edit()));
            } else {
                outcome.request().completeExceptionally(outcome.failure());
            }
        }
        if (!isFinished) {
            throw new CatalogChangedException();
        }
    }

    private synchronized int getAddedCount() {
        return addedCount;
    }

    private synchronized boolean isAnswered() {
        return answered;
    }

    private synchronized List<Request> listRequests() {
        started = true;
        predecessor = null;
        return new ArrayList<>(requests);
    }

    private boolean tryCancel(Request request) {
        Runnable action;
        synchronized (this) {
            if (request.committed) {
                return false;
            }
            request.canceled = true;
            requests.remove(request);
            started |= requests.isEmpty();
            action = requests.isEmpty() ? cancelAction : () -> {};
        }
        action.run();
        return true;
    }
}
