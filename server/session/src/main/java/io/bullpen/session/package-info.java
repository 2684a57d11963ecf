/**
 * Executes SQL statements on the leading coordinator. This package blocks the client's thread; its subpackages never
 * block.
 *
 * <pre>
 * SqlEngine - ClientSession -+- change: catalog transactions - source: the tails of topics
 *                            +- rows: COPY, INSERT, UPDATE, DELETE and SELECT on reference tables
 *                            +- system: pg_catalog and information_schema
 *                            '- status: SHOW, DESCRIBE and EXPLAIN
 * </pre>
 */
package io.bullpen.session;
