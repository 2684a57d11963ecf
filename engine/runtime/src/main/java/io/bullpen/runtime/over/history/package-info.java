/** Retains the latest values of each key in rings, and encodes them for checkpoints. */
package io.bullpen.runtime.over.history;
