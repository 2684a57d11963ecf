package io.bullpen.sql;

import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.sql.lexer.Intervals;
import io.bullpen.sql.lexer.Timestamps;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The validated {@code WITH} clause of a query. A null component leaves the choice to the engine.
 *
 * @param startNanos null for {@code 'latest'}, and {@code Long.MIN_VALUE} for {@code 'earliest'}
 * @param retentionMillis the retention of the result topic; -1 for {@code 'unlimited'}
 * @param written the clause as written
 */
public record QueryOptions(
        @Nullable DataFormat format,
        @Nullable Long startNanos,
        @Nullable Strategy strategy,
        @Nullable Integer partitionCount,
        @Nullable Long retentionMillis,
        SortedMap<String, String> written) {
    public static final QueryOptions DEFAULT =
            new QueryOptions(null, null, null, null, null, Collections.emptySortedMap());

    private static final List<String> NAMES = List.of("format", "start", "partitioning", "partitions", "retention");
    private static final int MAX_PARTITION_COUNT = 4_096;

    static QueryOptions readOptions(TokenCursor cursor) {
        OptionList options = new OptionList(cursor, NAMES);
        Strategy strategy = options.hasValue("partitioning", "auto")
                ? null
                : options.findConstant(
                        "partitioning", Strategy.class, "'auto', 'key', 'two-phase', 'time' or 'single'");
        Token partitions = options.findToken("partitions");
        return new QueryOptions(
                options.findFormat(),
                findStartNanos(options),
                strategy,
                partitions == null
                        ? null
                        : TokenCursor.parseInteger(partitions, "'partitions'", 1, MAX_PARTITION_COUNT),
                findRetentionMillis(options),
                options.toMap());
    }

    private static @Nullable Long findStartNanos(OptionList options) {
        if (options.hasValue("start", "earliest")) {
            return Long.MIN_VALUE;
        }
        String expected = "'latest', 'earliest' or a timestamp such as '2027-01-08 14:30:00'";
        return options.hasValue("start", "latest")
                ? null
                : options.findValue("start", Timestamps::tryParseTimestamp, expected);
    }

    private static @Nullable Long findRetentionMillis(OptionList options) {
        if (options.hasValue("retention", "unlimited")) {
            return -1L;
        }
        Long nanos = options.findValue(
                "retention", Intervals::tryParsePositiveDuration, "'unlimited' or a positive duration such as '7 d'");
        return nanos == null ? null : Math.ceilDiv(nanos, 1_000_000L);
    }
}
