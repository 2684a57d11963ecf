package io.bullpen.sql;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.lexer.Intervals;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import io.bullpen.sql.lexer.TypeParser;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses and validates the columns, constraints and options of CREATE TABLE. */
final class TableParser {
    private static final List<String> OPTION_NAMES = Stream.concat(
                    Stream.of(
                            "connector",
                            "topic",
                            "format",
                            "partitioned-by",
                            "partitioner",
                            "idle-timeout",
                            "checkpoint-interval",
                            "max-future-skew",
                            "timestamp-unit",
                            StreamTable.PROPERTY_PREFIX + "*"),
                    SchemaOptions.NAMES.stream())
            .toList();
    private static final Pattern TOPIC_NAME = Pattern.compile("(?!\\.{1,2}$)[a-zA-Z0-9._-]{1,249}");
    private static final Set<SqlType> PARTITIONING_TYPES = Set.of(SqlType.VARCHAR, SqlType.INT, SqlType.BIGINT);
    private static final long DEFAULT_MAX_FUTURE_SKEW_NANOS =
            Duration.ofMinutes(1).toNanos();
    private static final long MAX_LATENESS_NANOS = Duration.ofDays(100).toNanos();
    private static final int MAX_COLUMN_COUNT = 1_000;
    private static final int MAX_COLUMN_NAME_LENGTH = 128;

    private final TokenCursor cursor;
    private final Token name;
    private final List<Column> columns = new ArrayList<>();
    private final List<PathStep.Member> fields = new ArrayList<>();
    private List<Token> primaryKey = List.of();
    private @Nullable Token timeColumn;
    private long latenessNanos;

    TableParser(TokenCursor cursor, Token name) {
        this.cursor = cursor;
        this.name = name;
    }

    Table readTable() {
        cursor.forEachElement(this::readElement);
        OptionList options = new OptionList(cursor, OPTION_NAMES);
        return timeColumn == null && options.toMap().isEmpty() ? buildReferenceTable() : buildStreamTable(options);
    }

    /** Reads the clause of {@code ALTER TABLE ... SET}. */
    static Map<String, String> readChangedOptions(TokenCursor cursor) {
        OptionList options = OptionList.readSetClause(cursor, Statement.SetTableOptions.NAMES);
        validateTiming(options);
        return options.toMap();
    }

    private static void validateTiming(OptionList options) {
        if (!options.hasValue("idle-timeout", "off")) {
            options.findValue(
                    "idle-timeout", Intervals::tryParsePositiveDuration, "'off' or a positive duration such as '30 s'");
        }
        options.findValue(
                "checkpoint-interval", Intervals::tryParsePositiveDuration, "a positive duration such as '5 s'");
    }

    private void readElement() {
        if (cursor.tryConsume("watermark", "for")) {
            readWatermark();
        } else if (cursor.tryConsume("primary", "key")) {
            declarePrimaryKey(cursor.readList(() -> cursor.readIdentifier("a column name")));
        } else {
            readColumn();
        }
    }

    private void readColumn() {
        Token column = cursor.readIdentifier("a column name");
        if (columns.size() == MAX_COLUMN_COUNT) {
            throw column.createError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a table has at most %d columns; declare only those that queries use".formatted(MAX_COLUMN_COUNT));
        }
        if (column.value().length() > MAX_COLUMN_NAME_LENGTH) {
            throw column.createError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a column name has at most %d characters; shorten it".formatted(MAX_COLUMN_NAME_LENGTH));
        }
        if (column.value().startsWith("$")) {
            throw createDefinitionError(column, "column names that start with $ are reserved; rename the column");
        }
        if (findColumnIndex(column.value()) >= 0) {
            throw column.createError(
                    SqlState.DUPLICATE_COLUMN, "column \"%s\" is repeated; declare it once".formatted(column.value()));
        }
        SqlType type = TypeParser.readType(cursor);
        boolean nullable = true;
        while (true) {
            if (cursor.tryConsume("not", "null")) {
                nullable = false;
            } else if (cursor.tryConsume("primary", "key")) {
                declarePrimaryKey(List.of(column));
            } else if (!cursor.tryConsume("null")) {
                break;
            }
        }
        columns.add(new Column(column.value(), type, nullable));
        boolean quoted = column.kind() == Token.Kind.QUOTED_IDENTIFIER;
        fields.add(new PathStep.Member(quoted ? column.value() : cursor.getText(column, column), quoted));
    }

    /** Columns whose names differ only in case match exactly, so that neither takes the field of the other. */
    private ColumnSource createSource(PathStep.Member field) {
        boolean similar = fields.stream()
                        .filter(other -> other.name().equalsIgnoreCase(field.name()))
                        .count()
                > 1;
        return new ColumnSource.Field(List.of(new PathStep.Member(field.name(), field.exact() || similar)));
    }

    private void declarePrimaryKey(List<Token> keyColumns) {
        if (!primaryKey.isEmpty()) {
            throw createDefinitionError(
                    keyColumns.getFirst(),
                    "the table already has a primary key; write PRIMARY KEY (a, b) for two columns");
        }
        cursor.tryConsume("not", "enforced");
        primaryKey = keyColumns;
    }

    private void readWatermark() {
        Token column = cursor.readIdentifier("the event-time column");
        cursor.expectTokens("as");
        if (timeColumn != null
                || !cursor.readIdentifier("the event-time column").value().equals(column.value())) {
            throw createDefinitionError(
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
                throw createDefinitionError(
                        interval, "the allowed lateness is out of range; use 0 seconds to 100 days");
            }
        }
    }

    private ReferenceTable buildReferenceTable() {
        if (primaryKey.isEmpty()) {
            throw createDefinitionError(
                    name,
                    "table \"%s\" needs a PRIMARY KEY to be a reference table, or a WATERMARK and a 'topic' to be a stream"
                            .formatted(name.value()));
        }
        List<Integer> keyIndexes =
                primaryKey.stream().map(this::getColumnIndex).distinct().toList();
        for (int index : keyIndexes) {
            columns.set(
                    index,
                    new Column(columns.get(index).name(), columns.get(index).type(), false));
        }
        return new ReferenceTable(name.value(), List.copyOf(columns), keyIndexes);
    }

    private StreamTable buildStreamTable(OptionList options) {
        if (!primaryKey.isEmpty()) {
            throw createDefinitionError(
                    primaryKey.getFirst(),
                    "a stream has no primary key; remove it, or remove WATERMARK and WITH for a reference table");
        }
        int timeColumnIndex = getTimeColumnIndex();
        ClientProperties.validateOptions(options);
        options.findValue("connector", text -> text.equalsIgnoreCase("kafka") ? text : null, "'kafka'");
        validateTiming(options);
        String topic = options.findValue(
                "topic", text -> TOPIC_NAME.matcher(text).matches() ? text : null, "the name of one Kafka topic");
        DataFormat format = options.findFormat();
        if (topic == null || format == null) {
            throw createDefinitionError(
                    name,
                    "stream \"%1$s\" needs a topic and a format; add WITH ('topic' = '%1$s', 'format' = 'json')"
                            .formatted(name.value()));
        }
        SchemaOptions.validateOptions(options, format);
        return new StreamTable(
                name.value(),
                List.copyOf(columns),
                timeColumnIndex,
                latenessNanos,
                topic,
                format,
                findMaxFutureSkewNanos(options),
                options.findValue("timestamp-unit", TableParser::findEpochUnitNanos, "'s', 'ms', 'us' or 'ns'"),
                findPartitioning(options),
                options.toMap(),
                fields.stream().map(this::createSource).toList());
    }

    private int getTimeColumnIndex() {
        if (timeColumn == null) {
            throw createDefinitionError(
                    name,
                    "stream \"%s\" has no event time; add WATERMARK FOR t AS t - INTERVAL '1' SECOND for a TIMESTAMP column t"
                            .formatted(name.value()));
        }
        int index = getColumnIndex(timeColumn);
        SqlType type = columns.get(index).type();
        if (type.kind() != TypeKind.TIMESTAMP) {
            throw timeColumn.createError(
                    SqlState.DATATYPE_MISMATCH,
                    "event-time column \"%s\" is %s; declare it as TIMESTAMP".formatted(timeColumn.value(), type));
        }
        return index;
    }

    private static @Nullable Long findMaxFutureSkewNanos(OptionList options) {
        if (options.hasValue("max-future-skew", "off")) {
            return null;
        }
        Long nanos = options.findValue(
                "max-future-skew", Intervals::tryParseDuration, "'off' or a duration such as '1 min'");
        return Objects.requireNonNullElse(nanos, DEFAULT_MAX_FUTURE_SKEW_NANOS);
    }

    private static @Nullable Long findEpochUnitNanos(String unit) {
        Long nanos = Intervals.findUnitNanos(unit);
        return nanos != null && nanos <= 1_000_000_000L ? nanos : null;
    }

    private @Nullable SourcePartitioning findPartitioning(OptionList options) {
        Integer columnIndex = options.findValue(
                "partitioned-by", this::findPartitioningColumn, "the name of a VARCHAR, INT or BIGINT column");
        SourcePartitioning.Partitioner partitioner =
                options.findConstant("partitioner", SourcePartitioning.Partitioner.class, "'murmur2' or 'crc32'");
        if (columnIndex != null) {
            return new SourcePartitioning(
                    columnIndex, Objects.requireNonNullElse(partitioner, SourcePartitioning.Partitioner.MURMUR2), 0);
        }
        Token unused = options.findToken("partitioner");
        if (unused != null) {
            throw createDefinitionError(unused, "'partitioner' has no column; add 'partitioned-by'");
        }
        return null;
    }

    private @Nullable Integer findPartitioningColumn(String text) {
        int exactIndex = findColumnIndex(text);
        int index = exactIndex >= 0 ? exactIndex : findColumnIndex(text.toLowerCase(Locale.ROOT));
        return index >= 0 && PARTITIONING_TYPES.contains(columns.get(index).type()) ? index : null;
    }

    private int getColumnIndex(Token column) {
        int index = findColumnIndex(column.value());
        if (index < 0) {
            throw column.createError(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" does not exist; add it to the table".formatted(column.value()));
        }
        return index;
    }

    private int findColumnIndex(String columnName) {
        return columns.stream().map(Column::name).toList().indexOf(columnName);
    }

    private static QueryException createDefinitionError(Token token, String message) {
        return token.createError(SqlState.INVALID_TABLE_DEFINITION, message);
    }
}
