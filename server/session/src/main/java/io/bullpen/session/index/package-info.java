/**
 * Indexes: the last committed row of each key, in the memory of every coordinator.
 *
 * <pre>
 * result feed - IndexFollower - IndexTable - IndexRows: SELECT, SUBSCRIBE
 *                  ^               |      '- IndexLookup: point lookups, without a plan
 *                  '- snapshots <--' (written by the leader)
 * </pre>
 *
 * The rows are a function of the result topic up to a vector of offsets, so any snapshot is a valid start for any coordinator.
 */
package io.bullpen.session.index;
