package io.bullpen.reference.verification;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.RemovedRow;
import io.bullpen.reference.expression.TimeValues;
import io.bullpen.reference.source.PartitionClassifier;
import io.bullpen.reference.source.RecordOutcome;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The canonical JSON text of late, rejected and error records: their defined fields, in a fixed order. */
final class SideRecords {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final List<String> EXCLUDED_FIELDS =
            List.of("partition", "offset", "reason", "watermark", "key", "value");
    private static final List<String> ERROR_FIELDS =
            List.of("query_id", "query", "reason", "event_time", "partition", "offset", "table");

    private SideRecords() {}

    static String formatExcluded(RecordOutcome.Excluded excluded) {
        long watermarkNanos = excluded.watermarkNanos();
        return MAPPER.createObjectNode()
                .put("partition", excluded.partition())
                .put("offset", excluded.record().offset())
                .put("reason", excluded.reason().name().toLowerCase(Locale.ROOT).replace('_', '-'))
                .put(
                        "watermark",
                        watermarkNanos == Long.MIN_VALUE
                                ? null
                                : TimeValues.toInstant(watermarkNanos).toString())
                .put("key", truncateBytes(excluded.record().key()))
                .put("value", truncateBytes(excluded.record().value()))
                .toString();
    }

    static String formatError(StandingQuery query, RemovedRow removed) {
        EventRow row = removed.row();
        ObjectNode error = MAPPER.createObjectNode()
                .put("query_id", query.id())
                .put("query", query.name())
                .put("reason", removed.error().getReason())
                .put("event_time", TimeValues.toInstant(row.timeNanos()).toString())
                .put("partition", row.isWindowResult() ? null : row.partition())
                .put("offset", row.isWindowResult() ? null : row.offset());
        if (!row.isWindowResult() && query.plan().getStreams().size() > 1) {
            error.put("table", row.table());
        }
        return error.toString();
    }

    static String normalizeExcluded(byte[] json) {
        return normalizeRecord(json, EXCLUDED_FIELDS);
    }

    static String normalizeError(byte[] json) {
        return normalizeRecord(json, ERROR_FIELDS);
    }

    /** Returns the source position and watermark that a late or rejected record states. A malformed one has partition -1. */
    static SourcePoint parseSourcePoint(byte @Nullable [] json) {
        JsonNode record = json == null ? MAPPER.missingNode() : parseJson(json);
        Long watermarkNanos = TimeValues.parseTimestamp(record.path("watermark").asText());
        return new SourcePoint(
                record.path("partition").asInt(-1),
                record.path("offset").asLong(-1),
                watermarkNanos == null ? Long.MIN_VALUE : watermarkNanos);
    }

    /** Returns a filter for canonical late and rejected records that applies {@code filter} to their partition and offset. */
    static Predicate<@Nullable String> createSourceFilter(BiPredicate<Integer, Long> filter) {
        return text -> {
            JsonNode record = parseJson(String.valueOf(text).getBytes(StandardCharsets.UTF_8));
            return filter.test(
                    record.path("partition").asInt(-1), record.path("offset").asLong(-1));
        };
    }

    /** Returns a filter for canonical error records that omits those of queries other than {@code queryIds}. */
    static Predicate<@Nullable String> createErrorFilter(Set<Integer> queryIds, FailureIntervals failures) {
        return text -> {
            JsonNode error = parseJson(String.valueOf(text).getBytes(StandardCharsets.UTF_8));
            JsonNode queryId = error.path("query_id");
            Long timeNanos = TimeValues.parseTimestamp(error.path("event_time").asText());
            boolean ambiguous = timeNanos != null
                    && failures.hasAmbiguousVersion(error.path("query").asText(), TimeValues.toInstant(timeNanos));
            return !queryId.isInt() || (queryIds.contains(queryId.intValue()) && !ambiguous);
        };
    }

    private static byte @Nullable [] truncateBytes(byte @Nullable [] bytes) {
        return bytes == null ? null : Arrays.copyOf(bytes, Math.min(bytes.length, PartitionClassifier.MAX_VALUE_BYTES));
    }

    private static String normalizeRecord(byte[] json, List<String> fields) {
        JsonNode record = parseJson(json);
        ObjectNode normalized = MAPPER.createObjectNode();
        fields.stream().filter(record::has).forEach(field -> normalized.set(field, record.get(field)));
        return (normalized.isEmpty() ? record : normalized).toString();
    }

    /** Returns malformed JSON as a string node, which equals no expected record. */
    private static JsonNode parseJson(byte[] json) {
        try {
            return MAPPER.readTree(json);
        } catch (IOException _) {
            return MAPPER.getNodeFactory().textNode(new String(json, StandardCharsets.UTF_8));
        }
    }
}
