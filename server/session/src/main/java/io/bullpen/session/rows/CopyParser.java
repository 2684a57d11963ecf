package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.TypeKind;
import io.bullpen.sql.CopyOptions;
import io.bullpen.sql.SqlScript;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/** Splits the text or CSV data of {@code columns} into records while it arrives. An error names {@code subject} and the line. */
final class CopyParser {
    private static final int SLICE_BYTES = 1 << 16;
    private static final int MAX_RECORD_LENGTH = 16 << 20;

    private final CopyOptions options;
    private final List<Column> columns;
    private final String subject;
    private final Predicate<List<@Nullable String>> isRow;
    private final ObjLongConsumer<List<@Nullable String>> visitor;
    private final RecordBlocks blocks;
    private @Nullable CSVFormat format;
    private long lineNumber = 1;

    /** {@code visitor} receives the fields and the line number of each record, except for padding that fails {@code isRow}. */
    CopyParser(
            CopyOptions options,
            List<Column> columns,
            String subject,
            Predicate<List<@Nullable String>> isRow,
            ObjLongConsumer<List<@Nullable String>> visitor) {
        this.options = options;
        this.columns = columns;
        this.subject = subject;
        this.isRow = isRow;
        this.visitor = visitor;
        blocks = new RecordBlocks(options);
    }

    /** Takes the next bytes, which may end anywhere. */
    void addData(byte[] data) {
        for (int offset = 0; offset < data.length; offset += SLICE_BYTES) {
            blocks.addBytes(data, offset, Math.min(SLICE_BYTES, data.length - offset), /* isLast= */ false);
            parseNextBlock(/* isLast= */ false);
            if (blocks.getPendingLength() > MAX_RECORD_LENGTH) {
                throw createError(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        lineNumber,
                        "the record has more than %d characters; check that its quotes are closed"
                                .formatted(MAX_RECORD_LENGTH));
            }
        }
    }

    void finishData() {
        blocks.addBytes(new byte[0], 0, 0, /* isLast= */ true);
        parseNextBlock(/* isLast= */ true);
    }

    private void parseNextBlock(boolean isLast) {
        if (format == null) {
            String firstLine = blocks.findFirstLine(isLast);
            if (firstLine == null) {
                return;
            }
            format = chooseFormat(firstLine);
        }
        String text = blocks.takeBlock(format.getDelimiterString().charAt(0), isLast);
        if (!text.isEmpty()) {
            parseRecords(text, format);
        }
    }

    private void parseRecords(String text, CSVFormat csvFormat) {
        long precedingLineCount = lineNumber - 1;
        if (text.indexOf('\0') >= 0) {
            throw createError(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    precedingLineCount + SqlScript.findLineNumber(text, text.indexOf('\0')),
                    "the data is not UTF-8 text; save the file as CSV in UTF-8");
        }
        try {
            CopyRecords records =
                    options.csv() ? new CsvRecords(text, csvFormat, columns) : new TextRecords(text, options);
            for (List<@Nullable String> fields = records.readRecord(); fields != null; fields = records.readRecord()) {
                if (!isPadding(fields) || isRow.test(fields)) {
                    visitor.accept(fields, lineNumber);
                }
                lineNumber = precedingLineCount + records.getLineNumber();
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

    QueryException createError(SqlState state, long errorLineNumber, String cause) {
        return new QueryException(state, "%s: line %d: %s".formatted(subject, errorLineNumber, cause));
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
    private CSVFormat chooseFormat(String firstLine) {
        CSVFormat.Builder builder = new CopyFormat(options).getCsvFormat().builder();
        if (options.csv() && options.header() && options.delimiter() == ',') {
            CopyLayout.findDelimiter(columns, firstLine).ifPresent(builder::setDelimiter);
        }
        return builder.get();
    }
}
