package io.bullpen.plan.table;

import java.util.Arrays;
import java.util.List;

/** The names of the options that only some {@link DataFormat formats} have. */
public final class FormatOptions {
    public static final String AVRO_SCHEMA = "avro-schema";

    public static final List<String> ALL = Arrays.stream(DataFormat.values())
            .flatMap(format -> listNames(format).stream())
            .distinct()
            .toList();

    private FormatOptions() {}

    /** Returns the options that a table of {@code format} can have. */
    public static List<String> listNames(DataFormat format) {
        return switch (format) {
            case JSON -> List.of();
            case AVRO -> List.of(AVRO_SCHEMA);
        };
    }
}
