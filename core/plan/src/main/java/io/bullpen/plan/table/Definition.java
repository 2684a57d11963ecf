package io.bullpen.plan.table;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;
import io.bullpen.usercode.JavaRoutine;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Named SQL text, which the binder expands wherever a query uses the name. A plan has no trace of it. */
public sealed interface Definition {
    String name();

    String owner();

    String sql();

    /**
     * A SELECT.
     *
     * @param columnCounts by stream, the number of record columns that {@code sql} sees, which hides those added later
     */
    @Stored("View")
    record View(
            @Stored("name") String name,
            @Stored("owner") String owner,
            @Stored("sql") String sql,
            @Stored("columns") List<Column> columns,
            @Stored("columnCounts") SortedMap<String, Integer> columnCounts)
            implements Definition {
        /** Marks the {@code columnCounts} of a standing query, which are never stored. No stream has an empty name. */
        private static final String QUERY_MARKER = "";

        /** Describes a standing query, whose SQL sees all columns. */
        public View(String name, String owner, String sql, List<Column> columns) {
            this(name, owner, sql, columns, new TreeMap<>());
        }

        /** Describes a standing query, whose SQL sees all columns of the streams that {@code columnCounts} omits. */
        public static View ofQuery(
                String name, String owner, String sql, List<Column> columns, SortedMap<String, Integer> columnCounts) {
            SortedMap<String, Integer> marked = new TreeMap<>(columnCounts);
            if (!marked.isEmpty()) {
                marked.put(QUERY_MARKER, 0);
            }
            return new View(name, owner, sql, columns, marked);
        }

        /** Returns false for a standing query, whose {@code *} can select other columns than {@code columns}. */
        public boolean hasFixedColumns() {
            return !columnCounts.isEmpty() && !columnCounts.containsKey(QUERY_MARKER);
        }
    }

    /** A scalar expression over {@code parameters}, or else a Java {@code routine}, of which {@code sql} is the clause. */
    @Stored("SqlFunction")
    record SqlFunction(
            @Stored("name") String name,
            @Stored("owner") String owner,
            @Stored("sql") String sql,
            @Stored("parameters") List<Column> parameters,
            @Stored("resultType") SqlType resultType,

            @Stored(value = "routine", defaultJson = "null") @Nullable
            JavaRoutine routine)
            implements Definition {
        public String formatParameters(Function<SqlType, String> typeFormatter) {
            return parameters.stream()
                    .map(parameter -> parameter.name() + " " + typeFormatter.apply(parameter.type()))
                    .collect(Collectors.joining(", "));
        }
    }
}
