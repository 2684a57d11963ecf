/** Reads, validates and evaluates the rows of reference tables. */
package io.bullpen.session.rows;
