package io.bullpen.sql;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.PathStep;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import io.bullpen.sql.lexer.TypeParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the definition of a column, and flattens its ROW and ARRAY types. */
final class ColumnParser {
    private static final int MAX_NAME_LENGTH = 128;
    private static final Pattern PATH_STEP = Pattern.compile(
            "\\.(?<plain>[^.\\[\\]\"*]+)|\\.\"(?<quoted>[^\"]*)\"|\\[(?<quote>['\"])(?<bracketed>.*?)\\k<quote>]|\\[(?<index>\\d{1,6})]");

    private final TokenCursor cursor;
    private final Consumer<Token> primaryKeyListener;
    private int depth;

    /** A scalar or the length of an array, with its name and its path relative to the enclosing value. */
    private record Leaf(String nameSuffix, List<PathStep> path, SqlType type, boolean nullable, boolean length) {
        Leaf addPrefix(String namePrefix, List<PathStep> pathPrefix) {
            return new Leaf(
                    namePrefix + nameSuffix,
                    Stream.concat(pathPrefix.stream(), path.stream()).toList(),
                    type,
                    nullable,
                    length);
        }
    }

    /** What follows a type. */
    private record Attributes(
            boolean nullable,
            @Nullable List<PathStep> path,
            @Nullable Token metadataKey) {}

    /** {@code primaryKeyListener} gets a column that is declared as the PRIMARY KEY. */
    ColumnParser(TokenCursor cursor, Consumer<Token> primaryKeyListener) {
        this.cursor = cursor;
        this.primaryKeyListener = primaryKeyListener;
    }

    /** Creates a parser for the columns of a stream. */
    ColumnParser(TokenCursor cursor) {
        this(cursor, column -> {
            throw createError(column, "a stream has no primary key; remove it");
        });
    }

    static QueryException createError(Token token, String message) {
        return token.createError(SqlState.INVALID_TABLE_DEFINITION, message);
    }

    List<ColumnDefinition> readColumn() {
        Token name = readName();
        if (cursor.tryConsume("as")) {
            return List.of(new ColumnDefinition.Computed(name, readExpression()));
        }
        List<Leaf> type = readType();
        Attributes attributes = readAttributes(name);
        if (attributes.metadataKey() != null) {
            return List.of(defineMetadata(name, type.getFirst(), attributes, attributes.metadataKey()));
        }
        return applyAttributes(name, type, attributes).stream()
                .map(leaf -> defineField(name, leaf))
                .toList();
    }

    private Token readName() {
        Token name = cursor.readIdentifier("a column name");
        if (name.value().length() > MAX_NAME_LENGTH) {
            throw name.createError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a column name has at most %d characters; shorten it".formatted(MAX_NAME_LENGTH));
        }
        if (name.value().startsWith("$") && depth == 0) {
            throw createError(name, "column names that start with $ are reserved; rename the column");
        }
        return name;
    }

    private SqlText readExpression() {
        Token first = cursor.peekToken();
        int openCount = 0;
        while (!cursor.isAtEnd()
                && (openCount > 0
                        || !(cursor.peekToken().matches(",")
                                || cursor.peekToken().matches(")")))) {
            Token token = cursor.readToken();
            openCount += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
        }
        if (first.equals(cursor.peekToken())) {
            throw cursor.createSyntaxError("an expression");
        }
        return new SqlText(cursor.getText(first, cursor.peekToken(-1)), first.start());
    }

    private List<Leaf> readType() {
        Token keyword = cursor.peekToken();
        if (depth++ > PathStep.MAX_COUNT) {
            throw createDepthError(keyword);
        }
        if (keyword.matches("map")) {
            throw keyword.createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "type \"map\" is not supported; declare a column for each key, with PATH '$.map.key' or METADATA FROM 'headers.key'");
        }
        List<Leaf> leaves = cursor.tryConsume("row")
                ? readRowFields()
                : cursor.tryConsume("array")
                        ? readArrayElement(keyword)
                        : List.of(new Leaf(
                                "", List.of(), TypeParser.readType(cursor), /* nullable= */ true, /* length= */ false));
        depth--;
        return leaves;
    }

    private List<Leaf> readRowFields() {
        boolean parenthesized = cursor.tryConsume("(");
        if (!parenthesized) {
            cursor.expectTokens("<");
        }
        List<Leaf> leaves = new ArrayList<>();
        do {
            Token name = readName();
            applyAttributes(name, readType(), readAttributes(name))
                    .forEach(leaf -> leaves.add(leaf.addPrefix(".", List.of())));
        } while (cursor.tryConsume(","));
        cursor.expectTokens(parenthesized ? ")" : ">");
        return leaves;
    }

    private List<Leaf> readArrayElement(Token keyword) {
        cursor.expectTokens("<");
        List<Leaf> element = readType();
        if (element.stream().anyMatch(Leaf::length)) {
            throw keyword.createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "an ARRAY cannot contain another; name the inner elements, as in ARRAY<ROW<price DOUBLE PATH '$[0]'>>");
        }
        if (cursor.peekToken().matches("not") || !element.stream().allMatch(Leaf::nullable)) {
            throw createError(keyword, "NOT NULL is not supported inside an ARRAY; remove it");
        }
        cursor.expectTokens(">");
        return Stream.concat(
                        Stream.of(new Leaf(
                                ColumnSource.ArrayLength.NAME_SUFFIX,
                                List.of(),
                                SqlType.INT,
                                /* nullable= */ true,
                                /* length= */ true)),
                        element.stream()
                                .map(leaf -> leaf.addPrefix(
                                        ColumnSource.ArrayLength.ELEMENT_SUFFIX, List.of(new PathStep.EachElement()))))
                .toList();
    }

    private Attributes readAttributes(Token name) {
        boolean nullable = true;
        List<PathStep> path = null;
        Token metadataKey = null;
        while (true) {
            boolean hasSource = path != null || metadataKey != null;
            if (cursor.tryConsume("not", "null")) {
                nullable = false;
            } else if (depth == 0 && cursor.tryConsume("primary", "key")) {
                primaryKeyListener.accept(name);
            } else if (!hasSource && cursor.tryConsume("path")) {
                path = parsePath(cursor.readToken(Token.Kind.STRING, "a path such as '$.data[0].price'"));
            } else if (!hasSource && depth == 0 && cursor.tryConsume("metadata")) {
                metadataKey = cursor.tryConsume("from")
                        ? cursor.readToken(Token.Kind.STRING, "a metadata key in single quotes")
                        : name;
                cursor.tryConsume("virtual");
            } else if (!cursor.tryConsume("null")) {
                return new Attributes(nullable, path, metadataKey);
            }
        }
    }

    /** Returns the leaves of the field {@code name}, relative to the object that contains it. */
    private List<Leaf> applyAttributes(Token name, List<Leaf> type, Attributes attributes) {
        List<Leaf> leaves = new ArrayList<>(type);
        if (!attributes.nullable()) {
            Leaf first = type.getFirst();
            if (!first.path().isEmpty()) {
                throw createError(name, "a ROW cannot be NOT NULL; declare one of its fields NOT NULL");
            }
            leaves.set(0, new Leaf(first.nameSuffix(), first.path(), first.type(), false, first.length()));
        }
        boolean quoted = name.kind() == Token.Kind.QUOTED_IDENTIFIER;
        List<PathStep> path = Objects.requireNonNullElse(
                attributes.path(),
                List.of(new PathStep.Member(quoted ? name.value() : cursor.getText(name, name), quoted)));
        leaves.replaceAll(leaf -> leaf.addPrefix(name.value(), path));
        return leaves;
    }

    private static ColumnDefinition defineField(Token name, Leaf leaf) {
        if (leaf.path().size() > PathStep.MAX_COUNT) {
            throw createDepthError(name);
        }
        if (leaf.path().isEmpty() && !leaf.length()) {
            throw createError(name, "only a ROW or an ARRAY can be the whole record; add a field to the path");
        }
        return new ColumnDefinition.Decoded(
                new Token(name.kind(), leaf.nameSuffix(), name.start(), name.end()),
                leaf.type(),
                leaf.nullable(),
                leaf.length() ? new ColumnSource.ArrayLength(leaf.path()) : new ColumnSource.Field(leaf.path()));
    }

    private static ColumnDefinition defineMetadata(Token name, Leaf leaf, Attributes attributes, Token key) {
        TypeKind kind = leaf.type().kind();
        boolean header = key.value().startsWith(ColumnSource.Metadata.HEADER_PREFIX);
        boolean suitable = switch (header ? ColumnSource.Metadata.KEY : key.value()) {
            case ColumnSource.Metadata.KEY -> kind != TypeKind.BOOLEAN;
            case ColumnSource.Metadata.TIMESTAMP ->
                kind == TypeKind.TIMESTAMP && !leaf.type().isTime();
            case ColumnSource.Metadata.PARTITION -> kind == TypeKind.INT || kind == TypeKind.BIGINT;
            case ColumnSource.Metadata.OFFSET -> kind == TypeKind.BIGINT;
            default -> false;
        };
        if (!suitable || !leaf.nameSuffix().isEmpty()) {
            throw createError(
                    key,
                    ("column \"%s\" cannot hold the metadata '%s'; use 'timestamp' for a TIMESTAMP, 'partition' for an INT,"
                                    + " 'offset' for a BIGINT, or 'key' or 'headers.NAME' for a VARCHAR")
                            .formatted(name.value(), key.value()));
        }
        return new ColumnDefinition.Decoded(
                name, leaf.type(), attributes.nullable(), new ColumnSource.Metadata(key.value()));
    }

    private static List<PathStep> parsePath(Token literal) {
        String text = literal.value();
        List<PathStep> steps = new ArrayList<>();
        Matcher step = PATH_STEP.matcher(text);
        int index = 1;
        for (; text.startsWith("$") && step.region(index, text.length()).lookingAt(); index = step.end()) {
            steps.add(Stream.of("plain", "quoted", "bracketed")
                    .map(step::group)
                    .filter(Objects::nonNull)
                    .<PathStep>map(name -> new PathStep.Member(name, true))
                    .findFirst()
                    .orElseGet(() -> new PathStep.Element(Integer.parseInt(step.group("index")))));
        }
        if (!text.startsWith("$") || index < text.length()) {
            throw createError(
                    literal, "'%s' is not a path of names and indexes, such as '$.data[0].price'".formatted(text));
        }
        return steps;
    }

    private static QueryException createDepthError(Token token) {
        return token.createError(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "a column has at most %d levels of nesting".formatted(PathStep.MAX_COUNT));
    }
}
