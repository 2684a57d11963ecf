/** Tokens of SQL text, and the type names and time literals that statements and queries have in common. */
package io.bullpen.sql.lexer;
