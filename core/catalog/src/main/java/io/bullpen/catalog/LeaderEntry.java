package io.bullpen.catalog;

/** The coordinator that writes the catalog, with its addresses for nodes and for SQL clients. */
public record LeaderEntry(String nodeId, String address, String sqlAddress) implements CatalogChange {}
