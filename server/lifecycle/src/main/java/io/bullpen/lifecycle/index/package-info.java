/** The statements that create and drop indexes, and what an index requires of its query. */
package io.bullpen.lifecycle.index;
