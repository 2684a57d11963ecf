package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.sql.CopyOptions;
import io.bullpen.sql.SqlScript;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Splits the text or CSV data of {@code columns} into records. An error names {@code subject} and the line. */
record CopyParser(CopyOptions options, List<Column> columns, String subject) {
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    /** psql sends this line after data that is embedded in a script. */
    private static final List<String> END_MARKER = List.of("\\.");

    /**
     * Stands for an escaped backslash during parsing, because the library tests for the NULL marker only after it has
     * unescaped a field. Valid data never contains it.
     */
    private static final String BACKSLASH_SUBSTITUTE = "\0";

    /** Passes the fields and the line number of each record that is not blank to {@code visitor}. */
    void parseRecords(byte[] data, ObjLongConsumer<List<@Nullable String>> visitor) {
        String text = options.csv() ? decodeText(data) : decodeText(data).replace("\\\\", BACKSLASH_SUBSTITUTE);
        long lineNumber = 1;
        try (CSVParser parser = CSVParser.parse(text, chooseFormat(text))) {
            for (CSVRecord record : parser) {
                List<@Nullable String> fields = record.stream()
                        .<@Nullable String>map(
                                field -> field == null ? null : field.replace(BACKSLASH_SUBSTITUTE, "\\"))
                        .toList();
                if (CopyLayout.countFields(fields) > 0 && !fields.equals(END_MARKER)) {
                    visitor.accept(fields, lineNumber);
                }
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
    }

    QueryException createError(SqlState state, long lineNumber, String cause) {
        return new QueryException(state, "%s: line %d: %s".formatted(subject, lineNumber, cause));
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
