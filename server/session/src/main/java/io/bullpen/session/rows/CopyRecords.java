package io.bullpen.session.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records of the data of {@code COPY}, in one of its formats. */
interface CopyRecords {
    /** psql sends this line after data that is embedded in a script. */
    String END_MARKER = "\\.";

    /** Returns the fields of the next record, of which {@link #END_MARKER} has none, or null after the last record. */
    @Nullable
    List<@Nullable String> readRecord();

    /** Returns the number of the line on which the next record starts. */
    long getLineNumber();
}
