package io.bullpen.sql;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.lexer.Intervals;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code CREATE TABLE} of a stream, with validated options. It becomes a table once its computed columns are bound,
 * and, if it lists no field, once its columns are derived from the writer schema.
 */
public final class StreamDefinition {
    static final List<String> OPTION_NAMES = Stream.concat(
                    Stream.of(
                            "connector",
                            "topic",
                            "format",
                            "partitioned-by",
                            "partitioner",
                            "idle-timeout",
                            "checkpoint-interval",
                            "parallelism",
                            "replicas",
                            "max-future-skew",
                            "timestamp-unit",
                            StreamTable.PROPERTY_PREFIX + "*"),
                    SchemaOptions.NAMES.stream())
            .toList();

    private static final Set<SqlType> PARTITIONING_TYPES = Set.of(SqlType.VARCHAR, SqlType.INT, SqlType.BIGINT);
    private static final long DEFAULT_MAX_FUTURE_SKEW_NANOS =
            Duration.ofMinutes(1).toNanos();

    private final Token name;
    private final List<ColumnDefinition> definitions;
    private final @Nullable Token timeColumn;
    private final OptionList options;
    private final StreamTable source;

    StreamDefinition(
            Token name,
            List<ColumnDefinition> definitions,
            @Nullable Token timeColumn,
            long latenessNanos,
            OptionList options) {
        this.name = name;
        this.definitions = List.copyOf(definitions);
        this.timeColumn = timeColumn;
        this.options = options;
        if (timeColumn == null && listsFields()) {
            throw createMissingTimeError(List.of());
        }
        validateAlterableOptions(options);
        source = readSource(name, options, options.findFormat(), latenessNanos);
    }

    /** Returns a table without columns. */
    static StreamTable readSource(Token name, OptionList options, @Nullable DataFormat format, long latenessNanos) {
        ClientProperties.validateOptions(options);
        options.findValue("connector", text -> text.equalsIgnoreCase("kafka") ? text : null, "'kafka'");
        String topic = options.findTopic();
        if (topic == null || format == null) {
            throw ColumnParser.createError(
                    name,
                    "table \"%1$s\" needs a topic and a format; add WITH ('topic' = '%1$s', 'format' = 'json')"
                            .formatted(name.value()));
        }
        SchemaOptions.validateOptions(options, format);

        return new StreamTable(
                name.value(),
                List.of(),
                -1,
                latenessNanos,
                topic,
                format,
                findMaxFutureSkewNanos(options),
                options.findValue("timestamp-unit", StreamDefinition::findEpochUnitNanos, "'s', 'ms', 'us' or 'ns'"),
                null,
                options.toMap());
    }

    /** Returns the table without its columns. */
    StreamTable getSource() {
        return source;
    }

    public boolean listsFields() {
        return definitions.stream()
                .anyMatch(definition -> definition instanceof ColumnDefinition.Decoded decoded
                        && decoded.source() instanceof ColumnSource.Field);
    }

    /** {@code derivedColumns} has the SQL of the columns that precede the listed ones. */
    public StreamTable buildTable(List<String> derivedColumns, TableColumns.ExpressionTranslator translator) {
        // A negative offset gives the errors in generated text no position in the statement.
        Stream<ColumnDefinition> derived = derivedColumns.stream()
                .flatMap(text -> new ColumnParser(new TokenCursor(text, -text.length() - 1)).readColumn().stream());
        return buildTable(derived, translator);
    }

    /** Returns the table, with the fields of {@code existing} in place of derived ones. */
    public StreamTable rebuildTable(StreamTable existing, TableColumns.ExpressionTranslator translator) {
        return buildTable(
                ColumnDefinition.listDecoded(existing).stream()
                        .filter(column -> !listsFields() && !(column.source() instanceof ColumnSource.Metadata)),
                translator);
    }

    public List<ColumnDefinition> getDefinitions() {
        return definitions;
    }

    private StreamTable buildTable(
            Stream<? extends ColumnDefinition> derived, TableColumns.ExpressionTranslator translator) {
        TableColumns columns = new TableColumns(List.of(), List.of());
        columns.addDefinitions(Stream.concat(derived, definitions.stream()).toList(), translator);
        return new StreamTable(
                source.name(),
                columns.listColumns(),
                getTimeColumnIndex(columns),
                source.latenessNanos(),
                source.topic(),
                source.format(),
                source.maxFutureSkewNanos(),
                source.timestampUnitNanos(),
                findPartitioning(columns),
                source.options(),
                columns.listSources());
    }

    /** Reads the clause of {@code ALTER TABLE ... SET}. */
    static Map<String, String> readChangedOptions(TokenCursor cursor) {
        OptionList options = OptionList.readSetClause(cursor, Statement.SetTableOptions.NAMES);
        validateAlterableOptions(options);
        return options.toMap();
    }

    private static void validateAlterableOptions(OptionList options) {
        if (!options.hasValue("idle-timeout", "off")) {
            options.findValue(
                    "idle-timeout", Intervals::tryParsePositiveDuration, "'off' or a positive duration such as '30 s'");
        }
        options.findValue(
                "checkpoint-interval", Intervals::tryParsePositiveDuration, "a positive duration such as '5 s'");
        for (String name : List.of("parallelism", "replicas")) {
            if (!options.hasValue(name, "auto")) {
                options.findValue(name, StreamDefinition::tryParseCount, "'auto' or an integer from 1 to 9999");
            }
        }
    }

    /** Returns the value of {@code 'parallelism'} or {@code 'replicas'}, or null if {@code text} is no valid number. */
    public static @Nullable Integer tryParseCount(String text) {
        return text.matches("[1-9][0-9]{0,3}") ? Integer.valueOf(text) : null;
    }

    private int getTimeColumnIndex(TableColumns columns) {
        if (timeColumn == null) {
            throw createMissingTimeError(columns.listColumns());
        }
        int index = columns.getIndex(timeColumn);
        SqlType type = columns.listColumns().get(index).type();
        if (!type.isTimestamp()) {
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

    private @Nullable SourcePartitioning findPartitioning(TableColumns columns) {
        Integer columnIndex = options.findValue(
                "partitioned-by",
                text -> findPartitioningColumn(columns, text),
                "the name of a VARCHAR, INT or BIGINT column");
        SourcePartitioning.Partitioner partitioner =
                options.findConstant("partitioner", SourcePartitioning.Partitioner.class, "'murmur2' or 'crc32'");
        if (columnIndex != null) {
            return new SourcePartitioning(
                    columnIndex, Objects.requireNonNullElse(partitioner, SourcePartitioning.Partitioner.MURMUR2), 0);
        }
        Token unused = options.findToken("partitioner");
        if (unused != null) {
            throw ColumnParser.createError(unused, "'partitioner' has no column; add 'partitioned-by'");
        }
        return null;
    }

    private static @Nullable Integer findPartitioningColumn(TableColumns columns, String text) {
        int exactIndex = columns.findIndex(text);
        int index = exactIndex >= 0 ? exactIndex : columns.findIndex(text.toLowerCase(Locale.ROOT));
        return index >= 0
                        && PARTITIONING_TYPES.contains(
                                columns.listColumns().get(index).type())
                ? index
                : null;
    }

    private QueryException createMissingTimeError(List<Column> derivedColumns) {
        return ColumnParser.createError(
                name,
                "stream \"%s\" has no event time; add WATERMARK FOR t AS t - INTERVAL '1' SECOND for a TIMESTAMP column t%s"
                        .formatted(
                                name.value(),
                                derivedColumns.isEmpty()
                                        ? ""
                                        : derivedColumns.stream()
                                                .map(column -> column.name() + " " + column.type())
                                                .collect(Collectors.joining(
                                                        ", ",
                                                        ", in parentheses after the name; the columns are ",
                                                        ""))));
    }
}
