package io.bullpen.sql;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;

/** One column of {@code CREATE TABLE} or {@code ADD COLUMN}. A ROW or an ARRAY has one for each of its scalars. */
public sealed interface ColumnDefinition {
    /** Returns the token of the column's whole name, such as {@code data.price}. */
    Token name();

    /** A column whose value the record supplies. */
    record Decoded(Token name, SqlType type, boolean nullable, ColumnSource source) implements ColumnDefinition {}

    record Computed(Token name, SqlText expression) implements ColumnDefinition {}

    /** Returns the columns that the records of {@code table} supply. Their names have no position. */
    static List<Decoded> listDecoded(StreamTable table) {
        List<Decoded> columns = new ArrayList<>();
        for (int index = 0; index < table.columns().size(); index++) {
            Column column = table.columns().get(index);
            ColumnSource source = table.sources().get(index);
            if (!(source instanceof ColumnSource.Computed || source instanceof ColumnSource.RowNumber)) {
                columns.add(new Decoded(
                        new Token(Token.Kind.QUOTED_IDENTIFIER, column.name(), -1, -1),
                        column.type(),
                        column.nullable(),
                        source));
            }
        }
        return columns;
    }
}
