package io.bullpen.catalog;

import io.bullpen.data.Stored;

/**
 * The coordinator that writes the catalog, with its addresses for nodes and for SQL clients.
 *
 * @param incarnation distinguishes the processes, of any cluster, that have had these addresses
 */
@Stored("LeaderEntry")
public record LeaderEntry(
        @Stored("nodeId") String nodeId,
        @Stored("address") String address,
        @Stored("sqlAddress") String sqlAddress,
        @Stored(value = "incarnation", defaultJson = "0") long incarnation)
        implements CatalogChange {
    /** Returns true if {@code other} differs at most in its incarnation. */
    public boolean isSameNode(LeaderEntry other) {
        return nodeId.equals(other.nodeId) && address.equals(other.address) && sqlAddress.equals(other.sqlAddress);
    }

    /** Returns a text that identifies this process. */
    public String formatToken() {
        return sqlAddress + "/" + incarnation;
    }
}
