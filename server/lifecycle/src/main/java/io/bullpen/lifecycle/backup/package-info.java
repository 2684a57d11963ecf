/**
 * Copies the catalog and one checkpoint of each dataflow out of a running cluster, and into a new one. Both run in the client, and
 * no node knows of them. To the new cluster, a restore is a recovery whose output positions are those of the checkpoints.
 */
package io.bullpen.lifecycle.backup;
