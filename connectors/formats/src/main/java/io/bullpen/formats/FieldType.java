package io.bullpen.formats;

import io.bullpen.data.SqlType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** The SQL type that suits a field of a writer schema. */
public sealed interface FieldType {
    /** Bounds the expansion of a schema whose types contain each other. */
    int MAX_DEPTH = 8;

    record Scalar(SqlType type) implements FieldType {}

    record Row(SequencedMap<String, FieldType> fields) implements FieldType {}

    record Array(FieldType element) implements FieldType {}

    /** No column holds every value of the field. */
    record Unsupported() implements FieldType {}

    /** Describes the record type {@code name} inside the types {@code enclosing}, unless it contains itself. */
    static <F> FieldType describeRow(
            String name,
            List<String> enclosing,
            List<F> fields,
            Function<F, String> names,
            BiFunction<F, List<String>, FieldType> types) {
        if (enclosing.contains(name) || enclosing.size() == MAX_DEPTH) {
            return new Unsupported();
        }
        List<String> path = Stream.concat(enclosing.stream(), Stream.of(name)).toList();
        SequencedMap<String, FieldType> described = new LinkedHashMap<>();
        fields.forEach(field -> described.put(names.apply(field), types.apply(field, path)));
        return new Row(described);
    }
}
