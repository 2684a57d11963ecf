package io.bullpen.runtime.stateless;

import java.util.List;
import java.util.stream.Stream;

/** The rows that an inner join has removed because the table lacks their keys, with the keys of some recent ones. */
public record DroppedRows(String table, long rowCount, List<String> sampleKeys) {
    static final int MAX_SAMPLE_COUNT = 3;

    /** Returns the total of two joins with the same table. */
    public DroppedRows add(DroppedRows other) {
        return new DroppedRows(
                table,
                rowCount + other.rowCount,
                Stream.concat(sampleKeys.stream(), other.sampleKeys.stream())
                        .distinct()
                        .limit(MAX_SAMPLE_COUNT)
                        .toList());
    }
}
