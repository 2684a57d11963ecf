package io.bullpen.plan.table;

/** The encoding of record values. */
public enum DataFormat {
    JSON,
    AVRO
}
