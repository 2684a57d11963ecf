package io.bullpen.formats;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.List;

/** Collects what the resolution of a writer schema finds, so that a table that declares the wrong one is refused. */
public final class SchemaCheck {
    private final List<String> problems = new ArrayList<>();
    private boolean usesTimestampUnit;

    /** Returns true if a value of {@code kind} can fill {@code selection}, which will then read one. */
    public boolean acceptsScalar(ScalarKind kind, Selection selection) {
        if (!(selection instanceof Selection.Value(FieldReader reader))) {
            return false;
        }
        SqlType column = reader.getColumn().type();
        usesTimestampUnit |= column.kind() == TypeKind.TIMESTAMP && !column.isDate() && kind != ScalarKind.TIMESTAMP;
        return kind.canFill(column.kind());
    }

    /** Records a problem that every value of a field has. */
    public void addProblem(InvalidRecordException problem) {
        problems.add(problem.getMessage());
    }

    /** Records that the schema has no field for {@code member}, but {@code fieldNames}. */
    public void addMissingField(Selection.Member member, List<String> fieldNames) {
        member.selection().listReaders().stream()
                .filter(reader -> !reader.getColumn().nullable())
                .forEach(reader -> problems.add("%s is NOT NULL, but there is no field \"%s\" among %s"
                        .formatted(reader.getSubject(), member.step().name(), String.join(", ", fieldNames))));
    }

    /** Adds the findings for the alternatives of a union, which is wrong only if all of them are. */
    public void addAlternatives(List<SchemaCheck> alternatives) {
        usesTimestampUnit |= alternatives.stream().anyMatch(alternative -> alternative.usesTimestampUnit);
        if (alternatives.stream().noneMatch(alternative -> alternative.problems.isEmpty())) {
            alternatives.forEach(alternative -> problems.addAll(alternative.problems));
        }
    }

    /** Fails unless the schema in the option {@code optionName} suits the columns and options of {@code table}. */
    public void requireMatch(StreamTable table, String optionName) {
        if (table.timestampUnitNanos() != null && !usesTimestampUnit) {
            problems.add("each timestamp field states its unit, so remove 'timestamp-unit'");
        }
        if (!problems.isEmpty()) {
            throw new QueryException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "table \"%s\" does not match its '%s': %s"
                            .formatted(table.name(), optionName, problems.getFirst()));
        }
    }
}
