/** Evaluates a {@code SELECT} over stored rows on the coordinator. */
package io.bullpen.session.select;
