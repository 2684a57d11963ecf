package io.bullpen.session.system;

import io.bullpen.catalog.Catalog;
import java.util.Map;
import java.util.function.Predicate;

/** What the system tables show to one statement. {@code settings} has the session's values by name. */
public record SessionContext(
        Catalog catalog, Predicate<String> isReadable, String user, Map<String, String> settings) {}
