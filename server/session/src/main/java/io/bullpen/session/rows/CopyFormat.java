package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.sql.CopyOptions;
import io.bullpen.sql.ValueText;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** The text and CSV formats of {@code COPY}. */
public final class CopyFormat {
    private final CSVFormat format;
    private final CopyOptions options;

    /** The characters that never need an escape, by their codes. */
    private final boolean[] plainCharacters = new boolean[128];

    public CopyFormat(CopyOptions options) {
        this.options = options;
        for (char character = ' '; character <= '~'; character++) {
            plainCharacters[character] = character != '\\'
                    && character != options.delimiter()
                    && character != options.quote()
                    && character != options.escape();
        }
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
        @Nullable String[] fields = new String[row.size()];
        boolean isPlain = true;
        for (int index = 0; index < fields.length; index++) {
            Object value = row.get(index);
            if (value != null) {
                fields[index] = ValueText.formatValue(value, columns.get(index).type());
            }
            isPlain = isPlain && isPlain(fields[index]);
        }
        return isPlain ? formatPlainLine(fields) : formatLine(fields);
    }

    CSVFormat getCsvFormat() {
        return format;
    }

    private String formatLine(Object[] fields) {
        return format.format(fields) + "\n";
    }

    /** Is {@link #formatLine} for fields without special characters, without the printer and the copy of the format that the library creates for each line. */
    private String formatPlainLine(@Nullable String[] fields) {
        StringBuilder line = new StringBuilder(16 * fields.length);
        for (int index = 0; index < fields.length; index++) {
            if (options.csv()) {
                line.append(options.quote()).append(fields[index]).append(options.quote());
            } else {
                line.append(fields[index]);
            }
            line.append(index + 1 < fields.length ? options.delimiter() : '\n');
        }
        return line.toString();
    }

    private boolean isPlain(@Nullable String field) {
        if (field == null) {
            return false;
        }
        for (int index = 0; index < field.length(); index++) {
            char character = field.charAt(index);
            if (character >= plainCharacters.length || !plainCharacters[character]) {
                return false;
            }
        }
        return true;
    }
}
