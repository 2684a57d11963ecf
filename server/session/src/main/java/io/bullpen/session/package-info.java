/**
 * Executes SQL statements on the leading coordinator. This package blocks the client's thread; its subpackages never
 * block.
 *
 * <pre>
 * SqlEngine - ClientSession -+- the lifecycle module: catalog transactions
 *                            +- project: SQL files, and their difference from the catalog
 *                            +- rows: COPY, INSERT, UPDATE and DELETE on reference tables
 *                            +- select: SELECT over stored rows - read: result topics and previews
 *                            +- system: pg_catalog and information_schema
 *                            '- status: SHOW, DESCRIBE and EXPLAIN
 * </pre>
 */
package io.bullpen.session;
