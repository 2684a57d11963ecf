package io.bullpen.formats;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Collects what the resolution of a writer schema finds, so that a table that declares the wrong one is refused. */
public final class SchemaCheck {
    private final List<String> problems = new ArrayList<>();
    private boolean usesTimestampUnit;

    /**
     * Returns the parser that {@code resolver} creates for the schema in the option {@code optionName}, and fails on a mismatch. The
     * resolver's second argument selects the lenient rules. A table that was created under them only has to match under them.
     */
    public static RecordParser resolveDeclaredSchema(
            StreamTable table,
            SchemaHistory history,
            String optionName,
            BiFunction<SchemaCheck, Boolean, RecordParser> resolver) {
        SchemaCheck check = new SchemaCheck();
        RecordParser parser = resolver.apply(check, false);
        if (!List.of().equals(history.lenientEndOffsets())) {
            SchemaCheck lenientCheck = new SchemaCheck();
            RecordParser lenientParser = resolver.apply(lenientCheck, true);
            parser = history.isLenient() ? lenientParser : parser;
            check = check.problems.isEmpty() ? check : lenientCheck;
        }
        check.requireMatch(table, optionName);
        return parser;
    }

    /** Returns true if a value of {@code kind} can fill {@code selection}, which will then read one. */
    public boolean acceptsScalar(ScalarKind kind, Selection selection) {
        if (!(selection instanceof Selection.Value(FieldReader reader))) {
            return false;
        }
        SqlType column = reader.getColumn().type();
        usesTimestampUnit |= column.isTimestamp() && kind != ScalarKind.TIMESTAMP;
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
    private void requireMatch(StreamTable table, String optionName) {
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
