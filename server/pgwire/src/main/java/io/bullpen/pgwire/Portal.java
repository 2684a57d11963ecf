package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.Execution;
import io.bullpen.session.Result;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One execution of a command. A row limit suspends it, and the next Execute message resumes it. */
final class Portal implements AutoCloseable {
    static final int NO_ROW_LIMIT = 0;

    private final Execution.@Nullable Action action;
    private final RowFormat format;
    private final UnaryOperator<QueryException> errorMapper;
    private final Queue<List<@Nullable Object>> pendingRows = new ArrayDeque<>();
    private @Nullable Result result;
    private boolean suspended;
    private boolean failed;
    private boolean needsDescription;

    /** Creates a portal for {@code action}, which is null for SQL text without a statement. */
    Portal(Execution.@Nullable Action action, RowFormat format, UnaryOperator<QueryException> errorMapper) {
        this.action = action;
        this.format = format;
        this.errorMapper = errorMapper;
    }

    /** Returns a portal without columns, whose execution fails with {@code error}. */
    static Portal ofFailure(QueryException error) {
        Execution.Action action = () -> {
            throw error;
        };
        return new Portal(action, new RowFormat(List.of(), FormatCodes.TEXT, false), UnaryOperator.identity());
    }

    /** Makes an Execute fail unless a Describe precedes it, because the client may have cached other columns. */
    void requireDescription() {
        needsDescription = true;
    }

    /** Returns the format for the answer to a Describe message. */
    RowFormat getFormat() {
        needsDescription = false;
        return format;
    }

    void execute(MessageChannel channel, int rowLimit, Duration timeout, Consumer<Result.Deallocation> deallocator) {
        if (needsDescription) {
            throw new QueryException(SqlState.FEATURE_NOT_SUPPORTED, PreparedCommand.CHANGED_COLUMNS_MESSAGE);
        }
        if (failed) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the portal cannot continue after its error; run the statement again");
        }
        suspended = false;
        failed = true;
        try {
            channel.getCancellation()
                    .runCancellable(timeout, () -> channel.write(transferResult(channel, rowLimit, deallocator)));
            failed = false;
        } catch (QueryException e) {
            close();
            throw errorMapper.apply(e);
        }
    }

    /** Is {@link #execute} if that would not block or suspend. Otherwise it returns false, and has no effect. */
    boolean tryExecute(MessageChannel channel, int rowLimit) {
        List<List<@Nullable Object>> rows =
                action == null || result != null || failed || needsDescription ? null : action.tryReadRows();
        if (rows == null || (rowLimit > NO_ROW_LIMIT && rowLimit <= rows.size())) {
            return false;
        }
        rows.forEach(row -> channel.write(BackendMessage.ofDataRow(format, row)));
        channel.write(complete(new Result.Completion("SELECT " + rows.size())));
        return true;
    }

    /** Returns true if {@link #close} has nothing to release. */
    boolean isIdle() {
        return result == null || result instanceof Result.Completion;
    }

    @Override
    public void close() {
        if (result instanceof Result.Rows rows) {
            if (suspended) {
                rows.cursor().discardRemaining();
            }
            rows.cursor().close();
        } else if (result instanceof Result.CopyOut copy) {
            copy.lines().close();
        } else if (result instanceof Result.CopyFile copy) {
            copy.parts().close();
        }
    }

    /** Returns the message that ends this Execute. */
    private BackendMessage transferResult(
            MessageChannel channel, int rowLimit, Consumer<Result.Deallocation> deallocator)
            throws InterruptedException {
        if (action == null) {
            return BackendMessage.EMPTY_QUERY_RESPONSE;
        }
        if (result == null) {
            // The responses to a script's earlier statements would otherwise accumulate while the client does not read.
            channel.awaitCapacity();
            result = action.execute();
        }
        return switch (result) {
            case Result.Completion completion -> complete(completion);
            case Result.CopyIn copy -> complete(CopyProtocol.receiveData(channel, copy));
            case Result.CopyOut copy -> complete(CopyProtocol.sendData(channel, copy));
            case Result.CopyFile copy -> complete(CopyProtocol.sendFile(channel, copy));
            case Result.Rows rows -> sendRows(channel, rows, rowLimit);
            case Result.Deallocation request -> {
                deallocator.accept(request);
                yield complete(new Result.Completion(request.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE"));
            }
        };
    }

    private BackendMessage sendRows(MessageChannel channel, Result.Rows rows, int rowLimit)
            throws InterruptedException {
        rows.cursor().checkPermitted();
        for (long rowCount = 0; rowLimit <= NO_ROW_LIMIT || rowCount < rowLimit; rowCount++) {
            if (pendingRows.isEmpty()) {
                // The cursor may block indefinitely, so the client first receives the earlier rows.
                channel.flush();
                pendingRows.addAll(
                        rowLimit > NO_ROW_LIMIT
                                ? rows.cursor().readBatch()
                                : rows.cursor()
                                        .readBatch(
                                                channel.createReceiver(row -> BackendMessage.ofDataRow(format, row))));
            }
            if (pendingRows.isEmpty()) {
                return complete(new Result.Completion("SELECT " + rowCount));
            }
            channel.awaitCapacity();
            channel.write(BackendMessage.ofDataRow(format, pendingRows.remove()));
        }
        suspended = true;
        return BackendMessage.PORTAL_SUSPENDED;
    }

    private BackendMessage complete(Result.Completion completion) {
        close();
        result = completion;
        return BackendMessage.ofCommandComplete(completion.tag());
    }
}
