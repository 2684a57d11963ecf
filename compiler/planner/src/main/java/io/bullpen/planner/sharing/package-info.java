/** Combines the segments of all queries into one plan, with shared exchanges, filters and panes. */
package io.bullpen.planner.sharing;
