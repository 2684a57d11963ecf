package io.bullpen.catalog;

import io.bullpen.data.Stored;
import java.util.List;

/** A named set of rights. Roles and users share one namespace. */
@Stored("RoleEntry")
public record RoleEntry(
        @Stored("name") String name, @Stored("rights") Rights rights) implements CatalogChange {
    /** The role of every user. It has an entry once it has rights. */
    public static final String PUBLIC = "public";

    /** Reads every relation, status and metric. It has no entry. */
    public static final String READ_ALL_DATA = "read_all_data";

    /** Reads the Prometheus metrics. It has no entry. */
    public static final String READ_METRICS = "read_metrics";

    public static final List<String> BUILT_IN_NAMES = List.of(PUBLIC, READ_ALL_DATA, READ_METRICS);
}
