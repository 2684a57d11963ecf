package io.bullpen.dataflow.protocol;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;

/** Makes the loss of records in the log a permanent failure, because no later generation could read them either. */
public final class MissingData {
    private static final String TRUNCATION_MESSAGE = " was truncated at offset ";

    private MissingData() {}

    /** Returns {@code failure} itself unless it reports that {@code records} are missing. */
    public static Throwable translateFailure(String records, Throwable failure) {
        return LogException.isDataMissing(failure)
                ? createFailure(
                        records, String.valueOf(Scope.unwrapFailure(failure).getMessage()))
                : failure;
    }

    public static QueryException createTruncationFailure(LogPartition partition, long offset) {
        return createFailure(
                "source records",
                partition + TRUNCATION_MESSAGE + offset + ", and committed results depend on the removed records");
    }

    /** Returns true if {@code error} includes the message of {@link #createTruncationFailure}. */
    public static boolean reportsTruncation(String error) {
        return error.contains(TRUNCATION_MESSAGE);
    }

    public static QueryException createFailure(String records, String evidence) {
        return new QueryException(SqlState.DATA_CORRUPTED, records + " are no longer available: " + evidence);
    }
}
