package io.bullpen.catalog;

import io.bullpen.data.Stored;

/** The coordinator that writes the catalog, with its addresses for nodes and for SQL clients. */
@Stored("LeaderEntry")
public record LeaderEntry(
        @Stored("nodeId") String nodeId,
        @Stored("address") String address,
        @Stored("sqlAddress") String sqlAddress) implements CatalogChange {}
