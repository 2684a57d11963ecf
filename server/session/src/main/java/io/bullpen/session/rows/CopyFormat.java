package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.sql.CopyOptions;
import io.bullpen.sql.ValueText;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** The text and CSV formats of {@code COPY}. */
public final class CopyFormat {
    private final CSVFormat format;
    private final CopyOptions options;

    /** The characters that never need an escape, by their codes. */
    private final boolean[] plainCharacters = new boolean[128];

    /** True if no exact number or time needs an escape. */
    private final boolean hasPlainNumbers;

    public CopyFormat(CopyOptions options) {
        this.options = options;
        for (char character = ' '; character <= '~'; character++) {
            plainCharacters[character] = character != '\\'
                    && character != options.delimiter()
                    && character != options.quote()
                    && character != options.escape();
        }
        hasPlainNumbers = isPlain("0123456789-.: ");
        CSVFormat.Builder builder = CSVFormat.POSTGRESQL_TEXT.builder();
        if (options.csv()) {
            // In this quote mode, a quoted field is never NULL.
            builder.setQuote(options.quote())
                    .setQuoteMode(QuoteMode.ALL_NON_NULL)
                    .setEscape(options.escape() == options.quote() ? null : Character.valueOf(options.escape()))
                    .setIgnoreSurroundingSpaces(true);
        }
        format = builder.setDelimiter(options.delimiter())
                .setNullString(options.nullText())
                .get();
    }

    public String formatHeader(List<Column> columns) {
        return formatLine(columns.stream().map(Column::name).toArray());
    }

    public String formatRow(List<Column> columns, List<@Nullable Object> row) {
        String line = tryFormatPlainRow(columns, row);
        return line != null
                ? line
                : formatLine(IntStream.range(0, row.size())
                        .mapToObj(index -> row.get(index) == null
                                ? null
                                : ValueText.formatValue(
                                        Objects.requireNonNull(row.get(index)),
                                        columns.get(index).type()))
                        .toArray());
    }

    CSVFormat getCsvFormat() {
        return format;
    }

    private String formatLine(Object[] fields) {
        return format.format(fields) + "\n";
    }

    /** Returns null if a field is NULL or has a special character. It avoids the printer and the copy of the format that the library creates for each line. */
    private @Nullable String tryFormatPlainRow(List<Column> columns, List<@Nullable Object> row) {
        StringBuilder line = new StringBuilder(16 * row.size());
        String quote = options.csv() ? String.valueOf(options.quote()) : "";
        for (int index = 0; index < row.size(); index++) {
            Object value = row.get(index);
            if (value == null) {
                return null;
            }
            SqlType type = columns.get(index).type();
            line.append(quote);
            if (hasPlainNumbers && (value instanceof Long || value instanceof BigDecimal)) {
                ValueText.appendValue(line, value, type);
            } else {
                String field = ValueText.formatValue(value, type);
                if (!isPlain(field)) {
                    return null;
                }
                line.append(field);
            }
            line.append(quote);
            line.append(index + 1 < row.size() ? options.delimiter() : '\n');
        }
        return line.toString();
    }

    private boolean isPlain(String field) {
        for (int index = 0; index < field.length(); index++) {
            char character = field.charAt(index);
            if (character >= plainCharacters.length || !plainCharacters[character]) {
                return false;
            }
        }
        return true;
    }
}
