package io.bullpen.session;

import io.bullpen.session.value.ResultCursor;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The outcome of a {@link Command}. */
public sealed interface Result {
    /** A statement without rows, with its PostgreSQL command tag. */
    record Completion(String tag) implements Result {}

    /** Rows of boxed values, as {@link io.bullpen.data.TypeKind} defines them. */
    record Rows(
            ResultCursor<List<@Nullable Object>> cursor,
            @Nullable Subscription subscription) implements Result {
        public Rows(ResultCursor<List<@Nullable Object>> cursor) {
            this(cursor, null);
        }
    }

    /** A {@code SUBSCRIBE} to {@code query} without its {@code FROM} clause, and the position before its first row. */
    record Subscription(String query, String sql, String position) {}

    /** The lines of {@code COPY TO STDOUT}, each with its line terminator. */
    record CopyOut(int columnCount, Optional<String> header, ResultCursor<String> lines) implements Result {}

    /** The parts of a binary file for {@code COPY TO STDOUT}. {@code rowCount} is final after the last one. */
    record CopyFile(int columnCount, ResultCursor<byte[]> parts, LongSupplier rowCount) implements Result {}

    /** A request for the data of {@code COPY FROM STDIN}. Nothing changes unless {@code loader} is called. */
    record CopyIn(int columnCount, Loader loader) implements Result {}

    /** A request to release the prepared statement {@code name}, or all of them if it is null. */
    record Deallocation(@Nullable String name) implements Result {}

    /** Completes {@code COPY FROM STDIN}. */
    @FunctionalInterface
    interface Loader {
        Completion loadData(CopyData data) throws InterruptedException;
    }

    /** The data of {@code COPY FROM STDIN}, as it arrives. */
    @FunctionalInterface
    interface CopyData {
        /** Returns the next bytes, or null after the last. */
        byte @Nullable [] readChunk() throws InterruptedException;
    }
}
