package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.TypeKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Reads CSV, in which only an unquoted field can be NULL or {@link #END_MARKER}. */
final class CsvRecords implements CopyRecords {
    private static final Pattern WHITESPACE_LINE = Pattern.compile("[\\p{javaWhitespace}&&[^\\r\\n]]++(?![^\\r\\n])");

    private final String text;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    private final boolean singleTextColumn;

    CsvRecords(String data, CSVFormat format, List<Column> columns) throws IOException {
        text = format.isEscapeCharacterSet() ? replaceEscapes(data, format) : data;
        parser = CSVParser.parse(text, format.builder().setEscape(null).get());
        records = parser.iterator();
        singleTextColumn = columns.size() == 1 && columns.getFirst().type().kind() == TypeKind.VARCHAR;
    }

    @Override
    public @Nullable List<@Nullable String> readRecord() {
        if (!records.hasNext()) {
            return null;
        }
        CSVRecord record = records.next();
        List<@Nullable String> fields = new ArrayList<>(Arrays.asList(record.values()));
        int start = (int) record.getCharacterPosition();
        if (singleTextColumn && fields.size() == 1 && isWhitespaceLine(start)) {
            throw new QueryException(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    "the line has only white space; quote it if it is a value, or remove it");
        }
        return fields.equals(List.of(END_MARKER)) && text.startsWith(END_MARKER, start) ? List.of() : fields;
    }

    @Override
    public long getLineNumber() {
        return parser.getCurrentLineNumber() + 1;
    }

    private boolean isWhitespaceLine(int start) {
        return WHITESPACE_LINE.matcher(text).region(start, text.length()).lookingAt();
    }

    /**
     * Returns {@code data} with doubled quotes in place of escapes. In PostgreSQL, an escape applies only within quotes, to
     * a quote or to itself, whereas the library would also decode {@code \n} and unquoted fields.
     */
    private static String replaceEscapes(String data, CSVFormat format) {
        char quote = format.getQuoteCharacter();
        char escape = format.getEscapeCharacter();
        String separators = format.getDelimiterString() + "\r\n";
        StringBuilder result = new StringBuilder(data.length());
        boolean quoted = false;
        boolean atFieldStart = true;
        for (int index = 0; index < data.length(); index++) {
            char current = data.charAt(index);
            char next = index + 1 < data.length() ? data.charAt(index + 1) : '\0';
            if (quoted && next == quote && (current == escape || current == quote)) {
                result.append(quote).append(quote);
                index++;
            } else if (quoted && current == escape && next == escape) {
                result.append(escape);
                index++;
            } else {
                result.append(current);
                quoted = current == quote ? atFieldStart : quoted;
                atFieldStart = !quoted
                        && (separators.indexOf(current) >= 0 || (atFieldStart && Character.isWhitespace(current)));
            }
        }
        return result.toString();
    }
}
