package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/** The columns that the expressions of one clause can name. */
record NameScope(List<Field> fields) {
    static final NameScope EMPTY = new NameScope(List.of());

    private static final int MAX_LISTED_NAMES = 30;

    /**
     * A column of a FROM item.
     *
     * @param table the alias of the item, or empty if it has none
     * @param hidden true if only a qualified name finds it, as for the second copy of a USING column
     */
    record Field(String table, String name, Expression expression, boolean hidden) {
        Field(String table, String name, Expression expression) {
            this(table, name, expression, false);
        }
    }

    /** Declares {@code columns} in {@code context}, under their own names. */
    static NameScope declareColumns(BindingContext context, String table, List<Column> columns) {
        return new NameScope(columns.stream()
                .map(column -> new Field(table, column.name(), context.declareColumn(column)))
                .toList());
    }

    NameScope appendFields(List<Field> others) {
        return new NameScope(Stream.concat(fields.stream(), others.stream()).toList());
    }

    /** As in Flink SQL, a repeated name gets the lowest numeric suffix that makes it unique. */
    SequencedMap<String, Expression> assignUniqueNames() {
        SequencedMap<String, Expression> expressions = new LinkedHashMap<>();
        for (Field field : fields) {
            String name = field.name();
            for (int suffix = 0; expressions.containsKey(name); suffix++) {
                name = field.name() + suffix;
            }
            expressions.put(name, field.expression());
        }
        return expressions;
    }

    /** Returns the fields that a column name, {@code *} or {@code table.*} matches. The field of a ROW is the column {@code row.field}. */
    List<Field> findFields(SqlIdentifier identifier) {
        List<String> names = identifier.names;
        for (int qualifierLength = names.size() - 1; ; qualifierLength--) {
            String qualifier = String.join(".", names.subList(0, qualifierLength));
            String name = String.join(".", names.subList(qualifierLength, names.size()));
            List<Field> matches = fields.stream()
                    .filter(field -> qualifier.isEmpty()
                            ? !field.hidden()
                            : field.table().equals(qualifier))
                    .filter(field -> identifier.isStar()
                            ? field.name().startsWith(name)
                            : field.name().equals(name))
                    .toList();
            if (matches.isEmpty()
                    && qualifierLength == 0
                    && names.size() > 2
                    && names.getFirst().equals("public")) {
                return findFields(identifier.getComponent(1, names.size()));
            }
            if (!matches.isEmpty() || qualifierLength == 0) {
                return matches;
            }
        }
    }

    Field resolveField(SqlIdentifier identifier) {
        List<Field> matches = identifier.isStar() ? List.of() : findFields(identifier);
        if (matches.isEmpty()) {
            throw createUndefinedError(identifier);
        }
        if (matches.size() > 1) {
            throw new QueryException(
                    SqlState.AMBIGUOUS_COLUMN,
                    "column \"%s\" is ambiguous; qualify or rename one of %s"
                            .formatted(identifier, listNames(matches)));
        }
        return matches.getFirst();
    }

    QueryException createUndefinedError(SqlIdentifier identifier) {
        String correction =
                fields.isEmpty() ? "only constants are allowed here" : "the columns are " + listNames(fields);
        return new QueryException(
                SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist; %s".formatted(identifier, correction));
    }

    /** Returns the name under which {@code expression} is visible. */
    Optional<String> findName(@Nullable Expression expression) {
        return fields.stream()
                .filter(field -> field.expression().equals(expression))
                .map(Field::name)
                .findFirst();
    }

    Set<ColumnReference> collectColumns() {
        return Expressions.collectColumns(fields.stream().map(Field::expression).toList());
    }

    private static String listNames(List<Field> fields) {
        String names = fields.stream()
                .limit(MAX_LISTED_NAMES)
                .map(field -> field.table().isEmpty() ? field.name() : field.table() + "." + field.name())
                .collect(Collectors.joining(", "));
        return fields.size() > MAX_LISTED_NAMES ? names + ", ..." : names;
    }
}
