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

    public CopyFormat(CopyOptions options) {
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
        Object[] fields = new Object[row.size()];
        for (int index = 0; index < fields.length; index++) {
            Object value = row.get(index);
            if (value != null) {
                fields[index] = ValueText.formatValue(value, columns.get(index).type());
            }
        }
        return formatLine(fields);
    }

    CSVFormat getCsvFormat() {
        return format;
    }

    private String formatLine(Object[] fields) {
        return format.format(fields) + "\n";
    }
}
