/**
 * The coordinator. It is off the data path: it records statements and assigns generations, and output continues
 * without it.
 *
 * <pre>
 * Coordinator --elects--> Leader --+-- CatalogWriter     the fenced writer of catalog and lease
 *                                  +-- Membership        heartbeats and failure reports to usable workers
 *                                  +-- GenerationManager record, fence, read positions, activate
 *                                  +-- HoldProtocol      stops dataflows while a cut is recorded
 *                                  '-- QuerySupervisor   merges, suspends and removes queries
 * </pre>
 */
package io.bullpen.cluster.coordinator;
