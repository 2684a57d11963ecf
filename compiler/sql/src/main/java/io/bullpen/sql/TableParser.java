package io.bullpen.sql;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.lexer.Intervals;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Parses the column list and the options of CREATE TABLE. */
final class TableParser {
    private static final long MAX_LATENESS_NANOS = Duration.ofDays(100).toNanos();

    private final TokenCursor cursor;
    private final Token name;
    private final List<ColumnDefinition> definitions = new ArrayList<>();
    private List<Token> primaryKey = List.of();
    private @Nullable Token timeColumn;
    private long latenessNanos;

    TableParser(TokenCursor cursor, Token name) {
        this.cursor = cursor;
        this.name = name;
    }

    Statement.CreateTable readTable(boolean ifNotExists) {
        if (!cursor.peekToken().matches("with")) {
            cursor.forEachElement(this::readElement);
        }
        OptionList options = new OptionList(cursor, StreamDefinition.OPTION_NAMES);
        if (timeColumn == null && options.toMap().isEmpty()) {
            checkColumns(
                    TableParser::isPlainColumn,
                    "only a table with a topic has nested, computed, PATH or METADATA columns");
            return new Statement.CreateTable(buildReferenceTable(declareColumns()), ifNotExists, null);
        }
        if (timeColumn == null && !primaryKey.isEmpty()) {
            checkColumns(TableParser::isScalarColumn, "only a stream has computed or ARRAY columns");
            TableColumns declared = declareColumns();
            ReferenceTable table = buildReferenceTable(declared);
            StreamTable source =
                    FeedDefinition.readSource(name, options).withColumns(table.columns(), declared.listSources());
            return new Statement.CreateTable(table, ifNotExists, null, source);
        }
        if (!primaryKey.isEmpty()) {
            throw ColumnParser.createError(
                    primaryKey.getFirst(),
                    "a stream has no primary key; remove it, or remove WATERMARK for a reference table");
        }
        StreamDefinition stream = new StreamDefinition(name, definitions, timeColumn, latenessNanos, options);
        return stream.listsFields() && definitions.stream().noneMatch(ColumnDefinition.Computed.class::isInstance)
                ? new Statement.CreateTable(
                        stream.buildTable(List.of(), TableParser::refuseExpression), ifNotExists, null)
                : new Statement.CreateTable(stream.getSource(), ifNotExists, stream);
    }

    private void readElement() {
        if (cursor.tryConsume("watermark", "for")) {
            readWatermark();
        } else if (cursor.tryConsume("primary", "key")) {
            declarePrimaryKey(cursor.readList(() -> cursor.readIdentifier("a column name")));
        } else {
            definitions.addAll(new ColumnParser(cursor, column -> declarePrimaryKey(List.of(column))).readColumn());
        }
    }

    private void declarePrimaryKey(List<Token> keyColumns) {
        if (!primaryKey.isEmpty()) {
            throw ColumnParser.createError(
                    keyColumns.getFirst(),
                    "the table already has a primary key; write PRIMARY KEY (a, b) for two columns");
        }
        cursor.tryConsume("not", "enforced");
        primaryKey = keyColumns;
    }

    private void readWatermark() {
        Token column = readTimeColumn();
        cursor.expectTokens("as");
        if (timeColumn != null || !readTimeColumn().value().equals(column.value())) {
            throw ColumnParser.createError(
                    column,
                    "a stream has one watermark of the form WATERMARK FOR %1$s AS %1$s - INTERVAL '1' SECOND"
                            .formatted(column.value()));
        }
        timeColumn = column;
        if (cursor.tryConsume("-")) {
            Token interval = cursor.peekToken();
            cursor.expectTokens("interval");
            latenessNanos = Intervals.readInterval(cursor);
            if (latenessNanos < 0 || latenessNanos > MAX_LATENESS_NANOS) {
                throw ColumnParser.createError(
                        interval, "the allowed lateness is out of range; use 0 seconds to 100 days");
            }
        }
    }

    private void checkColumns(Predicate<ColumnDefinition> isAllowed, String rule) {
        for (ColumnDefinition definition : definitions) {
            if (!isAllowed.test(definition)) {
                throw ColumnParser.createError(
                        definition.name(),
                        "%s; give \"%s\" a plain type"
                                .formatted(rule, definition.name().value()));
            }
        }
    }

    private TableColumns declareColumns() {
        TableColumns declared = new TableColumns(List.of(), List.of());
        declared.addDefinitions(definitions, TableParser::refuseExpression);
        return declared;
    }

    private ReferenceTable buildReferenceTable(TableColumns declared) {
        if (primaryKey.isEmpty()) {
            throw ColumnParser.createError(
                    name,
                    "table \"%s\" needs a PRIMARY KEY to be a reference table, or a WATERMARK and a 'topic' to be a stream"
                            .formatted(name.value()));
        }
        List<Column> columns = new ArrayList<>(declared.listColumns());
        List<Integer> keyIndexes =
                primaryKey.stream().map(declared::getIndex).distinct().toList();
        for (int index : keyIndexes) {
            columns.set(
                    index,
                    new Column(columns.get(index).name(), columns.get(index).type(), false));
        }
        return new ReferenceTable(name.value(), List.copyOf(columns), keyIndexes);
    }

    /** Reads a name such as {@code ts} or {@code data.ts}. */
    private Token readTimeColumn() {
        Token first = cursor.peekToken();
        StringJoiner text = new StringJoiner(".");
        do {
            text.add(cursor.readIdentifier("the event-time column").value());
        } while (cursor.tryConsume("."));
        return new Token(first.kind(), text.toString(), first.start(), first.end());
    }

    private static boolean isScalarColumn(ColumnDefinition definition) {
        return definition instanceof ColumnDefinition.Decoded decoded
                && !decoded.source().isArrayElement()
                && !(decoded.source() instanceof ColumnSource.ArrayLength);
    }

    private static boolean isPlainColumn(ColumnDefinition definition) {
        return definition instanceof ColumnDefinition.Decoded decoded
                && decoded.source() instanceof ColumnSource.Field field
                && field.path().size() == 1
                && field.path().getFirst() instanceof PathStep.Member member
                && member.name()
                        .toLowerCase(Locale.ROOT)
                        .equals(definition.name().value().toLowerCase(Locale.ROOT));
    }

    private static Expression refuseExpression(SqlText expression, List<Column> columns) {
        throw new IllegalStateException("the parser cannot bind %s to %s".formatted(expression.text(), columns));
    }
}
