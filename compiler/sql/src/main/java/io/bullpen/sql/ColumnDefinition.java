package io.bullpen.sql;

import io.bullpen.data.SqlType;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.sql.lexer.Token;

/** One column of {@code CREATE TABLE} or {@code ADD COLUMN}. A ROW or an ARRAY has one for each of its scalars. */
public sealed interface ColumnDefinition {
    /** Returns the token of the column's whole name, such as {@code data.price}. */
    Token name();

    /** A column whose value the record supplies. */
    record Decoded(Token name, SqlType type, boolean nullable, ColumnSource source) implements ColumnDefinition {}

    record Computed(Token name, SqlText expression) implements ColumnDefinition {}
}
