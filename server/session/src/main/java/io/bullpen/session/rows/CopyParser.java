package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.TypeKind;
import io.bullpen.sql.CopyOptions;
import io.bullpen.sql.SqlScript;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/** Splits the text or CSV data of {@code columns} into records. An error names {@code subject} and the line. */
record CopyParser(CopyOptions options, List<Column> columns, String subject) {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** Passes the fields and the line number of each record that is not padding to {@code visitor}. */
    void parseRecords(byte[] data, ObjLongConsumer<List<@Nullable String>> visitor) {
        parseRecords(data, _ -> false, visitor);
    }

    /** Also passes the records that look like padding and satisfy {@code isRow}. */
    void parseRecords(
            byte[] data, Predicate<List<@Nullable String>> isRow, ObjLongConsumer<List<@Nullable String>> visitor) {
        String text = decodeText(data);
        long lineNumber = 1;
        try {
            CopyRecords records =
                    options.csv() ? new CsvRecords(text, chooseFormat(text), columns) : new TextRecords(text, options);
            for (List<@Nullable String> fields = records.readRecord(); fields != null; fields = records.readRecord()) {
                if (!isPadding(fields) || isRow.test(fields)) {
                    visitor.accept(fields, lineNumber);
                }
                lineNumber = records.getLineNumber();
            }
        } catch (QueryException e) {
            throw createError(e.getState(), lineNumber, String.valueOf(e.getMessage()));
        } catch (IOException | UncheckedIOException _) {
            throw createError(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    lineNumber,
                    "a quote or escape is not closed, or text follows a closing quote; check the quotes and the option DELIMITER");
        }
    }

    QueryException createError(SqlState state, long lineNumber, String cause) {
        return new QueryException(state, "%s: line %d: %s".formatted(subject, lineNumber, cause));
    }

    /** Returns true for a blank line or a spreadsheet's row of empty cells, unless {@code COPY TO} can write a row that way. */
    private boolean isPadding(List<@Nullable String> fields) {
        if (CopyLayout.countFields(fields) > 0) {
            return false;
        }
        if (fields.stream().allMatch(Objects::isNull)) {
            return fields.isEmpty() || options.nullText().isEmpty();
        }
        long textColumnCount = columns.stream()
                .filter(column -> column.type().kind() == TypeKind.VARCHAR)
                .count();
        return fields.size() < columns.size()
                || textColumnCount == 0
                || (textColumnCount < columns.size() && fields.stream().allMatch(""::equals));
    }

    /** Spreadsheets of many regions save CSV with semicolons. A header with the column names leaves no doubt about that. */
    private CSVFormat chooseFormat(String text) {
        CSVFormat.Builder format = new CopyFormat(options).getCsvFormat().builder();
        if (options.csv() && options.header() && options.delimiter() == ',') {
            CopyLayout.findDelimiter(columns, text.lines().findFirst().orElse(""))
                    .ifPresent(format::setDelimiter);
        }
        return format.get();
    }

    private String decodeText(byte[] data) {
        CharBuffer decoded = CharBuffer.allocate(data.length);
        boolean malformed = StandardCharsets.UTF_8
                .newDecoder()
                .decode(ByteBuffer.wrap(data), decoded, true)
                .isError();
        String text = decoded.flip().toString();
        int invalidIndex = malformed ? text.length() : text.indexOf('\0');
        if (invalidIndex >= 0) {
            long lineNumber = SqlScript.findLineNumber(text, invalidIndex);
            throw createError(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    lineNumber,
                    "the data is not UTF-8 text; save the file as CSV in UTF-8");
        }
        return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    }
}
