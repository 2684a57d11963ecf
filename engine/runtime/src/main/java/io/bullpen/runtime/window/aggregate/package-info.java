/**
 * The aggregate functions of windows, over numbered groups. It knows nothing of keys or panes. Each accumulator can
 * turn its state into <em>partial</em> columns and add such columns to its state, and that one pair of operations
 * serves exchanges and stored groups.
 */
package io.bullpen.runtime.window.aggregate;
