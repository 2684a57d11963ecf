/** Determines the rows that each frame covers. */
package io.bullpen.runtime.over.frame;
