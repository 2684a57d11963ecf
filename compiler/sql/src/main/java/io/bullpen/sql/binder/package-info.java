/**
 * Binds Calcite's syntax tree to a logical plan.
 *
 * <pre>
 * tokens --DialectRewriter--> text --Calcite--> SqlNode --SelectBinder--> Relation
 *
 * SelectBinder: RelationBinder, WHERE, Grouping, HAVING, OverBinder, QUALIFY
 * </pre>
 *
 * <p>A subquery adds no node. Its columns are expressions that the outer query inlines, which is sound because errors
 * are values. So a plan has one projection, at its root. No expression that could fail is folded or dropped.
 */
package io.bullpen.sql.binder;
