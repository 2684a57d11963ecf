/**
 * Every change of a query, from its creation to its removal, as catalog transactions on the leader. Nothing here blocks,
 * starts a thread or reads the system clock, so a deterministic simulation can run it.
 *
 * <pre>
 * a statement - CatalogEditor -+- query: create, replace, resume, drop - source: the tails of topics
 *                              +- schema: tables, views, functions
 *                              '- access: users, roles, grants
 * the leader  - LifecycleSupervisor - supervision: merge, switch versions, suspend, fail, remove
 * </pre>
 */
package io.bullpen.lifecycle;
