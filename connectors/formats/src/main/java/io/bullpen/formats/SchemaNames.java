package io.bullpen.formats;

import io.bullpen.data.Column;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Turns SQL names into the identifiers of Avro and Protobuf schemas. */
public final class SchemaNames {
    private SchemaNames() {}

    /** Replaces each forbidden character with an underscore. */
    public static String toIdentifier(String name) {
        return name.replaceAll("\\W|^(?=\\d|$)", "_");
    }

    /** Returns a distinct identifier for each column. */
    public static List<String> listFieldNames(List<Column> columns) {
        Set<String> names = new LinkedHashSet<>();
        for (Column column : columns) {
            String name = toIdentifier(column.name());
            while (!names.add(name)) {
                name += "_" + names.size();
            }
        }
        return List.copyOf(names);
    }
}
