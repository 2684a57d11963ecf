package io.bullpen.plan.table;

import io.bullpen.data.Stored;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored input that decides, with the table's definition, how a record is decoded. It only grows, in ways that
 * change the outcome of no record that had one.
 *
 * @param schemas the writer schemas by their registry ID; that of a descriptor file has {@link #FILE_SCHEMA_ID}
 * @param additions in the order of their statements
 * @param legacyEndOffsets by partition, the end of the records that release 0.1.0 may have read, and which therefore keep its
 *     rules. It is null, and all records keep them, from the upgrade until the coordinator has recorded it.
 * @param lenientEndOffsets the same for release 0.2.0, which resolved writer schemas by <em>lenient</em> rules: it read an
 *     undefined Protobuf type as one without fields, and Avro bytes with an invalid annotation as text. It applies only to a table
 *     that {@link StreamTable#hasWriterSchema has a writer schema}.
 * @param timestampEndOffsets the same for release 0.3.0, which took an unset Kafka timestamp for a time in 1970
 */
public record SchemaHistory(
        @Stored(value = "schemas", defaultJson = "{}") SortedMap<Integer, WriterSchema> schemas,

        @Stored(value = "missingSchemas", defaultJson = "[]")
        List<MissingSchema> missingSchemas,

        @Stored(value = "additions", defaultJson = "[]") List<ColumnAddition> additions,

        @Stored(value = "legacyEndOffsets", defaultJson = "[]") @Nullable
        List<Long> legacyEndOffsets,

        @Stored(value = "lenientEndOffsets", defaultJson = "null") @Nullable
        List<Long> lenientEndOffsets,

        @Stored(value = "checkedRanges", defaultJson = "[]") List<CheckedRange> checkedRanges,

        @Stored(value = "timestampEndOffsets", defaultJson = "null") @Nullable
        List<Long> timestampEndOffsets) {
    /** The history of a stream that release 0.1.0 stored. */
    public static final String LEGACY_JSON = "{\"legacyEndOffsets\":null}";

    public static final SchemaHistory EMPTY = new SchemaHistory(
            Collections.emptySortedMap(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of());
    public static final int FILE_SCHEMA_ID = 0;

    /** The most {@link MissingSchema} entries that {@link #summarizeLookups} lets a partition have. */
    private static final int MAX_MISSING_COUNT = 32;

    /**
     * A schema that includes everything to which it refers.
     *
     * @param type the registry's {@code schemaType}
     * @param text an Avro schema, or a Protobuf {@code FileDescriptorSet} in base64 whose last file is the schema's own
     */
    public record WriterSchema(
            @Stored("type") String type, @Stored("text") String text) {}

    /** The registry had no schema {@code id} when {@code partition} had reached {@code endOffset}. */
    public record MissingSchema(
            @Stored("id") int id,
            @Stored("partition") int partition,
            @Stored("endOffset") long endOffset) {}

    /** The registry had no schema for a record of {@code partition} in {@code [startOffset, endOffset)} whose ID is at least {@code minId}, except those of {@code knownIds}. */
    public record CheckedRange(
            @Stored("partition") int partition,
            @Stored("startOffset") long startOffset,
            @Stored("endOffset") long endOffset,
            @Stored("knownIds") List<Integer> knownIds,
            @Stored(value = "minId", defaultJson = "0") int minId) {
        boolean lacksId(int id) {
            return id >= minId && !knownIds.contains(id);
        }

        CheckedRange withKnownIds(List<Integer> ids) {
            return new CheckedRange(
                    partition,
                    startOffset,
                    endOffset,
                    ids.stream().filter(id -> id >= minId).toList(),
                    minId);
        }
    }

    /** The columns from {@code firstIndex} on reject no record below {@code endOffsets}, which are by partition. */
    public record ColumnAddition(
            @Stored("firstIndex") int firstIndex,
            @Stored("endOffsets") List<Long> endOffsets) {
        public boolean followsRecord(int partition, long offset) {
            return partition < endOffsets.size() && offset < endOffsets.get(partition);
        }
    }

    public static SchemaHistory ofSchema(int id, WriterSchema schema) {
        return new SchemaHistory(
                new TreeMap<>(Map.of(id, schema)), List.of(), List.of(), List.of(), List.of(), List.of(), List.of());
    }

    public static SchemaHistory ofMissingSchema(MissingSchema missing) {
        return new SchemaHistory(
                EMPTY.schemas, List.of(missing), List.of(), List.of(), List.of(), List.of(), List.of());
    }

    public static SchemaHistory ofLookups(
            SortedMap<Integer, WriterSchema> schemas, List<MissingSchema> missing, List<CheckedRange> ranges) {
        return new SchemaHistory(schemas, missing, List.of(), List.of(), List.of(), ranges, List.of());
    }

    public static SchemaHistory ofAddition(ColumnAddition addition) {
        return new SchemaHistory(
                EMPTY.schemas, List.of(), List.of(addition), List.of(), List.of(), List.of(), List.of());
    }

    public static SchemaHistory ofLegacyEnd(List<Long> endOffsets) {
        return new SchemaHistory(EMPTY.schemas, List.of(), List.of(), endOffsets, List.of(), List.of(), List.of());
    }

    /** Null for {@code endOffsets} gives all records the lenient rules. */
    public SchemaHistory withLenientEnd(@Nullable List<Long> endOffsets) {
        return new SchemaHistory(
                schemas, missingSchemas, additions, legacyEndOffsets, endOffsets, checkedRanges, timestampEndOffsets);
    }

    /** Null for {@code endOffsets} requires a Kafka timestamp of all records. */
    public SchemaHistory withTimestampEnd(@Nullable List<Long> endOffsets) {
        return new SchemaHistory(
                schemas, missingSchemas, additions, legacyEndOffsets, lenientEndOffsets, checkedRanges, endOffsets);
    }

    /** Returns true if the Kafka timestamp of the record at {@code offset} counts even if it is unset. */
    public boolean requiresTimestamp(int partition, long offset) {
        return isBelow(timestampEndOffsets, partition, offset);
    }

    /** Returns true if all records have the lenient rules. */
    public boolean isLenient() {
        return lenientEndOffsets == null;
    }

    public boolean isLenientRecord(int partition, long offset) {
        return isBelow(lenientEndOffsets, partition, offset);
    }

    public boolean isLegacyRecord(int partition, long offset) {
        return isBelow(legacyEndOffsets, partition, offset);
    }

    private static boolean isBelow(@Nullable List<Long> endOffsets, int partition, long offset) {
        return endOffsets == null || (partition < endOffsets.size() && offset < endOffsets.get(partition));
    }

    /** Returns true if the table has had the column at {@code index} since its creation. */
    public boolean isOriginalColumn(int index) {
        return additions.isEmpty() || index < additions.getFirst().firstIndex();
    }

    /** Returns true if the record at {@code offset} is rejected for its schema {@code id}, even if that exists now. */
    public boolean isMissing(int id, int partition, long offset) {
        for (MissingSchema missing : missingSchemas) {
            if (missing.id() == id && missing.partition() == partition && offset < missing.endOffset()) {
                return true;
            }
        }
        for (CheckedRange range : checkedRanges) {
            if (range.partition() == partition
                    && range.startOffset() <= offset
                    && offset < range.endOffset()
                    && range.lacksId(id)) {
                return true;
            }
        }
        return false;
    }

    /** Returns, by partition, the end of the records that may be {@link #isMissing missing} a schema which exists now. */
    public Map<Integer, Long> computeLateSchemaEnds() {
        Map<Integer, Long> ends = new HashMap<>();
        missingSchemas.stream()
                .filter(missing -> schemas.containsKey(missing.id()))
                .forEach(missing -> ends.merge(missing.partition(), missing.endOffset(), Math::max));
        checkedRanges.stream()
                .filter(range -> schemas.keySet().stream().anyMatch(range::lacksId))
                .forEach(range -> ends.merge(range.partition(), range.endOffset(), Math::max));
        return ends;
    }

    /**
     * Returns what to add to this history for {@code lookups}, in a size that does not depend on the number of missing IDs. The
     * lookups must cover each undecided ID in {@code [startOffset, endOffset)} of {@code partition}. The first missing IDs keep
     * entries of their own, which also decide the records after that range.
     */
    public SchemaHistory summarizeLookups(SchemaHistory lookups, int partition, long startOffset, long endOffset) {
        Set<Integer> listedIds = missingSchemas.stream()
                .filter(missing -> missing.partition() == partition)
                .map(MissingSchema::id)
                .collect(Collectors.toCollection(HashSet::new));
        List<MissingSchema> listed = new ArrayList<>();
        // Readers accept the records of a schema from the moment that it is stored, whatever a registry answers later.
        List<MissingSchema> unknown = lookups.missingSchemas.stream()
                .filter(missing -> !schemas.containsKey(missing.id()))
                .filter(missing -> lookups.checkedRanges.stream().noneMatch(range -> range.lacksId(missing.id())))
                .toList();
        for (MissingSchema missing : unknown) {
            if (listedIds.size() < MAX_MISSING_COUNT || listedIds.contains(missing.id())) {
                listedIds.add(missing.id());
                listed.add(missing);
            }
        }
        List<Integer> knownIds = Stream.concat(schemas.keySet().stream(), lookups.schemas.keySet().stream())
                .distinct()
                .sorted()
                .toList();
        List<CheckedRange> ranges = new ArrayList<>();
        lookups.checkedRanges.forEach(range -> ranges.add(range.withKnownIds(knownIds)));
        if (listed.size() < unknown.size()) {
            ranges.add(new CheckedRange(partition, startOffset, endOffset, knownIds, 0));
        }
        return ofLookups(lookups.schemas, listed, ranges);
    }

    /** Adds {@code added} to {@code ranges}, and merges it with those that it touches and that have the same IDs. */
    private static void addRange(List<CheckedRange> ranges, CheckedRange added) {
        long startOffset = added.startOffset();
        long endOffset = added.endOffset();
        for (CheckedRange range : List.copyOf(ranges)) {
            if (range.partition() == added.partition()
                    && range.minId() == added.minId()
                    && range.knownIds().equals(added.knownIds())
                    && range.startOffset() <= added.endOffset()
                    && added.startOffset() <= range.endOffset()) {
                startOffset = Math.min(startOffset, range.startOffset());
                endOffset = Math.max(endOffset, range.endOffset());
                ranges.remove(range);
            }
        }
        ranges.add(new CheckedRange(added.partition(), startOffset, endOffset, added.knownIds(), added.minId()));
    }

    public boolean isDecided(int id, int partition, long offset) {
        return schemas.containsKey(id) || isMissing(id, partition, offset);
    }

    /** Returns both histories together. A schema is never replaced. */
    public SchemaHistory plus(SchemaHistory later) {
        SortedMap<Integer, WriterSchema> allSchemas = new TreeMap<>(later.schemas);
        allSchemas.putAll(schemas);
        List<CheckedRange> allRanges = new ArrayList<>(checkedRanges);
        later.checkedRanges.forEach(range -> addRange(allRanges, range));
        return new SchemaHistory(
                allSchemas,
                Stream.concat(
                                missingSchemas.stream()
                                        .filter(missing -> later.missingSchemas.stream()
                                                .noneMatch(next -> next.id() == missing.id()
                                                        && next.partition() == missing.partition()
                                                        && next.endOffset() >= missing.endOffset())),
                                later.missingSchemas.stream())
                        .toList(),
                Stream.concat(additions.stream(), later.additions.stream()).toList(),
                List.of().equals(later.legacyEndOffsets) ? legacyEndOffsets : later.legacyEndOffsets,
                List.of().equals(later.lenientEndOffsets) ? lenientEndOffsets : later.lenientEndOffsets,
                allRanges,
                List.of().equals(later.timestampEndOffsets) ? timestampEndOffsets : later.timestampEndOffsets);
    }

    /** Returns the part that holds for any topic. */
    public SchemaHistory withoutOffsets() {
        return new SchemaHistory(schemas, List.of(), List.of(), List.of(), List.of(), List.of(), List.of());
    }

    /** Returns the part that holds if each partition keeps only its records below {@code endOffset}. */
    public SchemaHistory truncateAt(IntToLongFunction endOffset) {
        return new SchemaHistory(
                schemas,
                missingSchemas.stream()
                        .map(missing -> new MissingSchema(
                                missing.id(),
                                missing.partition(),
                                Math.min(missing.endOffset(), endOffset.applyAsLong(missing.partition()))))
                        .filter(missing -> missing.endOffset() > 0)
                        .toList(),
                additions.stream()
                        .map(addition -> new ColumnAddition(
                                addition.firstIndex(), limitOffsets(addition.endOffsets(), endOffset)))
                        .toList(),
                legacyEndOffsets == null ? null : limitOffsets(legacyEndOffsets, endOffset),
                lenientEndOffsets == null ? null : limitOffsets(lenientEndOffsets, endOffset),
                checkedRanges.stream()
                        .map(range -> new CheckedRange(
                                range.partition(),
                                range.startOffset(),
                                Math.min(range.endOffset(), endOffset.applyAsLong(range.partition())),
                                range.knownIds(),
                                range.minId()))
                        .filter(range -> range.startOffset() < range.endOffset())
                        .toList(),
                timestampEndOffsets == null ? null : limitOffsets(timestampEndOffsets, endOffset));
    }

    private static List<Long> limitOffsets(List<Long> offsets, IntToLongFunction maxOffset) {
        return IntStream.range(0, offsets.size())
                .mapToObj(partition -> Math.min(offsets.get(partition), maxOffset.applyAsLong(partition)))
                .toList();
    }

    /** Omits the missing schemas of the records below {@code startOffsets}, which nobody can read again. */
    public SchemaHistory pruneBelow(List<Long> startOffsets) {
        return new SchemaHistory(
                schemas,
                missingSchemas.stream()
                        .filter(missing -> missing.endOffset() > startOffsets.get(missing.partition()))
                        .toList(),
                additions,
                legacyEndOffsets,
                lenientEndOffsets,
                checkedRanges.stream()
                        .filter(range -> range.endOffset() > startOffsets.get(range.partition()))
                        .toList(),
                timestampEndOffsets);
    }
}
