/** Boxed values and rows as clients see them. */
package io.bullpen.session.value;
