/** Represents numbers as 64-bit digits whose sums over a frame are exact. */
package io.bullpen.runtime.over.sum;
