/** What the operators of one scope share about a tile, which is a batch whose rows are adjacent by key. */
package io.bullpen.runtime.tile;
