/**
 * The tables of {@code pg_catalog} and {@code information_schema}, and the session information functions. Clients query
 * them with joins, unions and correlated subqueries, which the streaming engine lacks, so H2 evaluates these queries.
 *
 * <pre>
 * SystemCatalog -+- SyntaxNode - SelectRewriter, ExpressionRewriter, SqlFunctions: PostgreSQL text to H2 text
 *                '- SystemEvaluator - SystemDatabase: a database per statement, from SystemSchema and SystemRows
 * </pre>
 *
 * <p>Two independent measures keep clients from files and Java code. The rewriters emit only listed keywords and
 * functions, and the query runs as an H2 user whose only privilege is SELECT. It runs in a child process, which bounds its
 * memory and time.
 */
package io.bullpen.session.system;
