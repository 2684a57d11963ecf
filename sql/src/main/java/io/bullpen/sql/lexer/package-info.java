/** Tokens of SQL text, and the values of time literals. */
package io.bullpen.sql.lexer;
