/** Deletes the catalog records, positions and checkpoints that no recovery needs. */
package io.bullpen.cluster.storage;
