/** Reads the snapshots of OVER operators in checkpoints of formats 1 to 3. */
package io.bullpen.runtime.over.legacy;
