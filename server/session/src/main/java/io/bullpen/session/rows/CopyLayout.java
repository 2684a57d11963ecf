package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.lifecycle.lookup.ColumnLists;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which field of a {@code COPY} record holds each column.
 *
 * @param fieldIndexes by the index in {@code columns}; -1 for a column without a field
 */
record CopyLayout(List<Column> columns, List<Integer> fieldIndexes, int fieldCount) {
    private static final List<String> COMMON_DELIMITERS = List.of(";", "\t", "|", ",");

    static CopyLayout ofPositions(List<Column> columns) {
        return new CopyLayout(
                columns, IntStream.range(0, columns.size()).boxed().toList(), columns.size());
    }

    /** Matches by name only. {@code unknownFields} receives each name that is not a column's. */
    static CopyLayout ofNames(List<Column> columns, List<@Nullable String> header, Consumer<String> unknownFields) {
        List<String> names = normalizeNames(header);
        List<Integer> indexes =
                columns.stream().map(column -> findField(names, column)).toList();
        IntStream.range(0, names.size())
                .filter(index -> !indexes.contains(index) && !names.get(index).isEmpty())
                .forEach(index -> unknownFields.accept(String.valueOf(header.get(index))));
        return new CopyLayout(columns, indexes, countFields(header));
    }

    /** Matches by name if the header names every column, and else by position unless a name contradicts that. */
    static CopyLayout ofHeader(List<Column> columns, List<@Nullable String> header, Consumer<String> notices) {
        List<String> unknownFields = new ArrayList<>();
        CopyLayout named = ofNames(columns, header, unknownFields::add);
        List<Integer> indexes = named.fieldIndexes();
        if (!indexes.contains(-1) && Set.copyOf(indexes).size() == indexes.size()) {
            unknownFields.forEach(
                    field -> notices.accept("ignoring field \"%s\", which is not a column".formatted(field)));
            return named;
        }
        CopyLayout layout = ofPositions(columns);
        layout.checkFieldCount(header);
        String mismatch = "header %s differs from the columns %s".formatted(header, ColumnLists.formatNames(columns));
        if (IntStream.range(0, indexes.size())
                .anyMatch(index -> indexes.get(index) >= 0 && indexes.get(index) != index)) {
            throw new QueryException(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    mismatch + "; rename the fields, or list the columns after the table name in the file's order");
        }
        notices.accept(mismatch + ", so fields are matched by position");
        return layout;
    }

    /** Returns the delimiter at which {@code headerLine} splits into the names of all {@code columns}, if there is one. */
    static Optional<String> findDelimiter(List<Column> columns, String headerLine) {
        List<String> names =
                columns.stream().map(column -> normalizeName(column.name())).toList();
        return COMMON_DELIMITERS.stream()
                .filter(headerLine::contains)
                .filter(delimiter -> Pattern.compile(delimiter, Pattern.LITERAL)
                        .splitAsStream(headerLine.replace("\"", ""))
                        .map(CopyLayout::normalizeName)
                        .toList()
                        .containsAll(names))
                .findFirst();
    }

    /** Returns the boxed value of each column. */
    List<@Nullable Object> parseRecord(List<@Nullable String> fields) {
        return parseFields(selectFields(fields), columns);
    }

    /** Returns the text of each column. */
    List<@Nullable String> selectFields(List<@Nullable String> fields) {
        if (columns.size() > 1 && hasColumnNames(fields)) {
            throw new QueryException(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    "the line holds the column names; keep them only as the first line, and use the option HEADER");
        }
        return selectAnyFields(fields);
    }

    /** Is {@link #selectFields} for a record whose values may equal the column names. */
    List<@Nullable String> selectAnyFields(List<@Nullable String> fields) {
        checkFieldCount(fields);
        List<@Nullable String> selected = new ArrayList<>();
        fieldIndexes.forEach(index -> selected.add(index < 0 ? null : fields.get(index)));
        return selected;
    }

    static List<@Nullable Object> parseFields(List<@Nullable String> fields, List<Column> columns) {
        List<@Nullable Object> values = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            values.add(parseField(fields.get(index), columns.get(index)));
        }
        return values;
    }

    /** Counts up to the last field that is not blank, because spreadsheets pad rows with empty cells. */
    static int countFields(List<@Nullable String> fields) {
        int count = fields.size();
        while (count > 0
                && Objects.requireNonNullElse(fields.get(count - 1), "").isBlank()) {
            count--;
        }
        return count;
    }

    private boolean hasColumnNames(List<@Nullable String> fields) {
        for (Column column : columns) {
            boolean isNamed = false;
            for (String field : fields) {
                isNamed |= column.name().equalsIgnoreCase(field);
            }
            if (!isNamed) {
                return false;
            }
        }
        return true;
    }

    private void checkFieldCount(List<@Nullable String> fields) {
        if (fields.size() >= fieldCount && countFields(fields) <= fieldCount) {
            return;
        }
        String correction = COMMON_DELIMITERS.stream()
                .filter(Objects.requireNonNullElse(fields.getFirst(), "")::contains)
                .map(delimiter -> "use the options (FORMAT csv, DELIMITER %s)"
                        .formatted(delimiter.equals("\t") ? "E'\\t'" : "'" + delimiter + "'"))
                .findFirst()
                .orElse("add missing fields, remove titles and comments, or quote values that contain the delimiter");
        throw new QueryException(
                SqlState.BAD_COPY_FILE_FORMAT,
                "expected %d fields but found %d for the columns %s; %s"
                        .formatted(fieldCount, fields.size(), ColumnLists.formatNames(columns), correction));
    }

    static @Nullable Object parseField(@Nullable String field, Column column) {
        if (field == null || (field.isBlank() && column.type().kind() != TypeKind.VARCHAR)) {
            return null;
        }
        if (isAmbiguous(field, column)) {
            throw new QueryException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "column \"%s\": the point in \"%s\" may separate thousands; write the integer without it"
                            .formatted(column.name(), field));
        }
        try {
            return ValueText.parseValue(field, column.type());
        } catch (QueryException e) {
            throw new QueryException(e.getState(), "column \"%s\": %s".formatted(column.name(), e.getMessage()));
        }
    }

    private static boolean isAmbiguous(String field, Column column) {
        return field.endsWith(".000")
                && List.of(SqlType.INT, SqlType.BIGINT).contains(column.type())
                && field.matches("[-+]?[1-9]\\d{0,2}\\.000");
    }

    private static int findField(List<String> names, Column column) {
        String name = normalizeName(column.name());
        if (names.indexOf(name) != names.lastIndexOf(name)) {
            throw new QueryException(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    "the header names column \"%s\" more than once".formatted(column.name()));
        }
        return names.indexOf(name);
    }

    private static List<String> normalizeNames(List<@Nullable String> header) {
        return header.stream()
                .map(name -> name == null ? "" : normalizeName(name))
                .toList();
    }

    private static String normalizeName(String name) {
        return name.toLowerCase(Locale.ROOT).replaceAll("[\\h_-]", "");
    }
}
