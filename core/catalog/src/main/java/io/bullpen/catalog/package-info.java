/**
 * The stored description of a cluster: tables, queries, dataflows and their generations. The leader appends
 * transactions to one log partition, and every node folds them into an immutable {@link io.bullpen.catalog.Catalog}.
 */
package io.bullpen.catalog;
