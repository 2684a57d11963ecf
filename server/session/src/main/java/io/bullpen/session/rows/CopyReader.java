package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.sql.CopyOptions;
import io.bullpen.sql.Statement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Converts the data of {@code COPY FROM STDIN} to one edit, or names the first line that is invalid. */
public final class CopyReader {
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    /** psql sends this line after data that is embedded in a script. */
    private static final List<String> END_MARKER = List.of("\\.");

    /**
     * Stands for an escaped backslash during parsing, because the library tests for the NULL marker only after it has
     * unescaped a field. Valid data never contains it.
     */
    private static final String BACKSLASH_SUBSTITUTE = "\0";

    private final Statement.CopyIn statement;
    private final List<Column> columns;
    private final RowEditBuilder edit;
    private final Consumer<String> notices;
    private final TotalsDetector totals = new TotalsDetector();
    private @Nullable CopyLayout layout;

    public CopyReader(Statement.CopyIn statement, TableVersion version, Consumer<String> notices) {
        this.statement = statement;
        this.columns = ColumnLists.resolveColumns(version.table(), statement.columns());
        this.edit = new RowEditBuilder(version);
        this.notices = notices;
        this.layout = statement.options().header() ? null : CopyLayout.ofPositions(columns);
    }

    public RowEdit readEdit(byte[] data) {
        if (statement.options().replace()) {
            edit.deleteAllRows();
        }
        String text =
                statement.options().csv() ? decodeText(data) : decodeText(data).replace("\\\\", BACKSLASH_SUBSTITUTE);
        long lineNumber = 1;
        try (CSVParser parser = CSVParser.parse(text, chooseFormat(text))) {
            for (CSVRecord record : parser) {
                addRecord(record.stream()
                        .map(field -> field == null ? null : field.replace(BACKSLASH_SUBSTITUTE, "\\"))
                        .toList());
                lineNumber = parser.getCurrentLineNumber() + 1;
            }
        } catch (QueryException e) {
            throw createError(e.getState(), lineNumber, String.valueOf(e.getMessage()));
        } catch (IOException | UncheckedIOException _) {
            throw createError(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    lineNumber,
                    "a quote or escape is not closed, or text follows a closing quote; check the quotes and the option DELIMITER");
        }
        RowEdit result = edit.build();
        if (result.truncate() && result.getRowCount() == 0) {
            throw createError(
                    SqlState.BAD_COPY_FILE_FORMAT, lineNumber, "the data has no rows; use TRUNCATE to empty the table");
        }
        return result;
    }

    /** Spreadsheets of many regions save CSV with semicolons. A header with the column names leaves no doubt about that. */
    private CSVFormat chooseFormat(String text) {
        CopyOptions options = statement.options();
        CSVFormat.Builder format = new CopyFormat(options).getCsvFormat().builder();
        if (options.csv() && options.header() && options.delimiter() == ',') {
            CopyLayout.findDelimiter(columns, text.lines().findFirst().orElse(""))
                    .ifPresent(format::setDelimiter);
        }
        return format.get();
    }

    private void addRecord(List<@Nullable String> fields) {
        if (CopyLayout.countFields(fields) == 0 || fields.equals(END_MARKER)) {
            return;
        }
        if (layout == null) {
            layout = CopyLayout.ofHeader(columns, fields, notices);
        } else {
            List<@Nullable Object> row = layout.parseRecord(fields);
            totals.checkRow(row);
            edit.insertRow(columns, row);
        }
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
            long lineNumber = 1
                    + text.chars()
                            .limit(invalidIndex)
                            .filter(character -> character == '\n')
                            .count();
            throw createError(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    lineNumber,
                    "the data is not UTF-8 text; save the file as CSV in UTF-8");
        }
        return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    }

    private QueryException createError(SqlState state, long lineNumber, String cause) {
        return new QueryException(
                state, "COPY %s loaded nothing: line %d: %s".formatted(statement.table(), lineNumber, cause));
    }
}
