package io.bullpen.formats.json;

import io.bullpen.data.TypeKind;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.Selection;
import io.bullpen.formats.json.JsonScanner.Token;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the JSON value of a {@link Selection}. A syntax error is thrown. A value that does not fit its column is a
 * returned problem, because a later member can replace the value.
 */
final class JsonValueReader {
    private final JsonScanner scanner;
    private final Selection selection;
    private final int depth;
    private final FieldReader[] readers;
    private final FieldReader firstReader;
    private final TypeKind kind;
    private final @Nullable ContainerReader container;

    /** Reads the object or array that starts at the scanner's next token. */
    @FunctionalInterface
    interface ContainerReader {
        @Nullable
        InvalidRecordException readContainer(int row) throws InvalidRecordException;
    }

    /** {@code depth} containers enclose the value. */
    JsonValueReader(JsonScanner scanner, Selection selection, int depth) {
        this.scanner = scanner;
        this.selection = selection;
        this.depth = depth;
        readers = selection.listReaders().toArray(FieldReader[]::new);
        firstReader = readers[0];
        kind = firstReader.getColumn().type().kind();
        container = switch (selection) {
            case Selection.Value _ -> null;
            case Selection.Members members -> new JsonObjectReader(scanner, members, depth + 1);
            case Selection.Elements elements -> JsonArrayReaders.createReader(scanner, elements, depth + 1);
            case Selection.EachElement each -> JsonArrayReaders.createReader(scanner, each, depth + 1);
        };
    }

    @Nullable
    InvalidRecordException readValue(int row) throws InvalidRecordException {
        if (container != null && scanner.peekToken() == (selection instanceof Selection.Members ? '{' : '[')) {
            return container.readContainer(row);
        }
        Token token = scanner.readValue(depth);
        if (token == Token.NULL) {
            return storeNulls(row);
        }
        try {
            return container == null && tryStoreScalar(token, row)
                    ? null
                    : selection.createTypeError("JSON " + token.name().toLowerCase(Locale.ROOT));
        } catch (InvalidRecordException e) {
            return e.addSubject(firstReader.getSubject());
        }
    }

    /**
     * Stores the number or the unescaped ASCII string at {@code start} without the scanner, and returns the index after
     * it. Returns -1 for any other value or a problem, which {@link #readValue} then has to read.
     */
    int tryReadScalar(byte[] source, int start, int end, int row) {
        if (container != null || kind == TypeKind.BOOLEAN || start == end) {
            return -1;
        }
        firstReader.clearNull(row);
        try {
            if (source[start] == '"') {
                int textEnd = JsonScanner.skipAsciiText(source, start + 1, end);
                if (textEnd == end || source[textEnd] != '"') {
                    return -1;
                }
                firstReader.storeText(source, start + 1, textEnd, row);
                return textEnd + 1;
            }
            int next = kind == TypeKind.VARCHAR ? -1 : scanner.number.parsePrefix(source, start, end);
            if (next >= 0) {
                firstReader.storeNumber(scanner.number, source, row);
            }
            return next;
        } catch (InvalidRecordException _) {
            return -1;
        }
    }

    /** Is {@link #readValue} where anything but the selected kind of container is a syntax error. */
    @Nullable
    InvalidRecordException readContainer(int row) throws InvalidRecordException {
        return Objects.requireNonNull(container).readContainer(row);
    }

    @Nullable
    InvalidRecordException storeNulls(int row) {
        try {
            FieldReader.storeNulls(readers, row);
            return null;
        } catch (InvalidRecordException e) {
            return e;
        }
    }

    private boolean tryStoreScalar(Token token, int row) throws InvalidRecordException {
        firstReader.clearNull(row);
        if (kind == TypeKind.BOOLEAN) {
            firstReader.storeWord(token == Token.TRUE ? 1 : 0, row);
            return token == Token.TRUE || token == Token.FALSE;
        }
        if (token == Token.STRING) {
            // An escape may denote an unpaired surrogate, which is valid JSON, but which a VARCHAR rejects.
            firstReader.storeText(scanner.getTextBytes(), scanner.getTextStart(), scanner.getTextEnd(), row);
            return true;
        }
        if (token == Token.NUMBER && kind != TypeKind.VARCHAR) {
            firstReader.storeNumber(scanner.number, scanner.getSource(), row);
            return true;
        }
        return false;
    }
}
