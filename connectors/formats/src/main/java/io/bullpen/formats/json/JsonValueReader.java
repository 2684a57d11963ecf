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

    /** Adds the members of the object at the scanner's position to {@code layout}. Returns false unless it is one whose members are selected. */
    boolean tryDescribeObject(JsonLayout layout) throws InvalidRecordException {
        if (container instanceof JsonObjectReader object && scanner.peekToken() == '{') {
            object.describeMembers(layout);
            return true;
        }
        return false;
    }

    /** Is {@link #readValue} as a {@link io.bullpen.formats.RecordScan.FieldParser}. */
    int parseField(byte[] source, int start, int end, int row) throws InvalidRecordException {
        scanner.openValue(source, start, end);
        InvalidRecordException problem = readValue(row);
        if (problem != null) {
            throw problem;
        }
        return scanner.getIndex();
    }

    /** Is {@link #storeNulls} as a {@link io.bullpen.formats.RecordScan.FieldParser}. */
    int parseMissingField(byte[] source, int start, int end, int row) throws InvalidRecordException {
        FieldReader.storeNulls(readers, row);
        return start;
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
