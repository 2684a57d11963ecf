/** Represents the rows that an OVER operator processes together: their runs of equal keys, and their values. */
package io.bullpen.runtime.over.block;
