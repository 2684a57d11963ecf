/** Rewrites one query into segments. It decides everything that names or places state. */
package io.bullpen.planner.normalization;
