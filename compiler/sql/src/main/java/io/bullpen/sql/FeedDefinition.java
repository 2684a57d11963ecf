package io.bullpen.sql;

import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.lexer.Token;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The options of a reference table whose rows come from a topic. */
public final class FeedDefinition {
    private static final Map<String, DataFormat> ENVELOPE_FORMATS =
            Map.of("debezium-json", DataFormat.JSON, "debezium-avro-confluent", DataFormat.AVRO_CONFLUENT);

    private static final Set<String> STREAM_OPTION_NAMES = Set.of(
            "partitioned-by",
            "partitioner",
            "idle-timeout",
            "checkpoint-interval",
            "parallelism",
            "replicas",
            "max-future-skew");

    private FeedDefinition() {}

    /** Returns true if the values of {@code source} are Debezium's change events. */
    public static boolean hasEnvelope(StreamTable source) {
        return ENVELOPE_FORMATS.containsKey(getFormatName(source.options()));
    }

    /** Returns the topic, the format and the options, as a table without columns. */
    static StreamTable readSource(Token name, OptionList options) {
        for (String option : options.toMap().keySet()) {
            Token value = options.findToken(option);
            if (value != null && STREAM_OPTION_NAMES.contains(option)) {
                throw ColumnParser.createError(
                        value,
                        "only a stream has the option '%s'; remove it, or replace PRIMARY KEY by a WATERMARK"
                                .formatted(option));
            }
        }
        DataFormat enveloped = ENVELOPE_FORMATS.get(getFormatName(options.toMap()));
        return StreamDefinition.readSource(name, options, enveloped == null ? options.findFormat() : enveloped, 0);
    }

    private static String getFormatName(Map<String, String> options) {
        return options.getOrDefault("format", "").toLowerCase(Locale.ROOT);
    }
}
