/**
 * The SQL front end.
 *
 * <pre>
 * script --SqlScript--> SqlText --StatementParser--> Statement --QueryTranslator--> LogicalPlan
 * </pre>
 *
 * <p>Every user error is a {@code QueryException} whose position refers to the script. Unquoted identifiers are folded
 * to lower case.
 */
package io.bullpen.sql;
