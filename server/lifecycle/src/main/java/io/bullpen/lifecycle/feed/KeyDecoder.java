package io.bullpen.lifecycle.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.Vector;
import io.bullpen.formats.RowDecoder;
import io.bullpen.formats.confluent.ConfluentFormat;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a primary key from a record's key: a record of the schema registry, a JSON object, or the text of a single column. */
final class KeyDecoder {
    private final StreamTable source;
    private final List<Column> columns;
    private final List<List<PathStep>> paths = new ArrayList<>();
    private final Vector[] vectors;
    private final List<RowDecoder> jsonDecoders;
    private final RowDecoder registryDecoder;

    KeyDecoder(ReferenceTable table, StreamTable source, SchemaHistory schemas) {
        this.source = source;
        columns = table.primaryKeyIndexes().stream().map(table.columns()::get).toList();
        for (int index : table.primaryKeyIndexes()) {
            paths.add(List.of(
                    source.sources().get(index) instanceof ColumnSource.Field field
                                    && field.path().getLast() instanceof PathStep.Member member
                            ? member
                            : new PathStep.Member(table.columns().get(index).name(), false)));
        }
        vectors = columns.stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
        jsonDecoders = List.of(
                createDecoder(DataFormat.JSON, List.of(), schemas),
                createDecoder(DataFormat.JSON, List.of("payload"), schemas));
        registryDecoder = source.format().usesRegistry()
                ? createDecoder(source.format(), List.of(), schemas)
                : jsonDecoders.getFirst();
    }

    /** Returns the ID of the schema that {@code key} names, or a negative number. */
    static int readSchemaId(StreamTable source, byte[] key) {
        return source.format().usesRegistry() ? ConfluentFormat.readSchemaId(key, 0, key.length) : -1;
    }

    Optional<List<Object>> decodeKey(byte[] key) {
        if (readSchemaId(source, key) >= 0) {
            return decodeRecord(registryDecoder, key);
        }
        String text = new String(key, UTF_8);
        if (text.startsWith("{")) {
            return jsonDecoders.stream()
                    .flatMap(decoder -> decodeRecord(decoder, key).stream())
                    .findFirst();
        }
        if (columns.size() > 1) {
            return Optional.empty();
        }
        try {
            String unquoted = text.replaceFirst("^\"([^\"\\\\]*)\"$", "$1");
            return Optional.of(
                    List.of(ValueText.parseValue(unquoted, columns.getFirst().type())));
        } catch (QueryException _) {
            return Optional.empty();
        }
    }

    private Optional<List<Object>> decodeRecord(RowDecoder decoder, byte[] key) {
        for (Vector vector : vectors) {
            vector.reset(1);
        }
        @Nullable String problem = decoder.decodeRow(key, 0, key.length, vectors, 0);
        List<Integer> indexes = IntStream.range(0, vectors.length).boxed().toList();
        return Optional.ofNullable(
                problem == null ? ValueLayout.toKey(ValueLayout.readValues(vectors, indexes)) : null);
    }

    private RowDecoder createDecoder(DataFormat format, List<String> prefix, SchemaHistory schemas) {
        List<ColumnSource> sources = paths.stream()
                .<ColumnSource>map(path -> ValueLayout.createField(prefix, path))
                .toList();
        var keyTable = new StreamTable(
                source.name(),
                columns,
                -1,
                0,
                source.topic(),
                format,
                null,
                source.timestampUnitNanos(),
                null,
                Collections.emptySortedMap(),
                sources);
        return RowDecoder.create(keyTable, schemas);
    }
}
