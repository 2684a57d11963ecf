package io.bullpen.sql.lexer;

import io.bullpen.data.SqlType;

/** A type name as written in a cast. */
public sealed interface CastTarget {
    record Complete(SqlType type) implements CastTarget {}

    /** {@code VARCHAR(length)}, which keeps the first {@code length} characters. */
    record BoundedVarchar(int length) implements CastTarget {}

    /** {@code DECIMAL} without a precision. As in PostgreSQL, whose drivers send parameters so, it keeps every digit. */
    record UnconstrainedDecimal() implements CastTarget {}
}
