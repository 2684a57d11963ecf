/** Reads the state of joins in the checkpoints of formats 1 to 3. */
package io.bullpen.runtime.join.legacy;
