package io.bullpen.plan.table;

import io.bullpen.data.Stored;

/** The encoding of record values. */
public enum DataFormat {
    @Stored("JSON")
    JSON,
    @Stored("AVRO")
    AVRO
}
