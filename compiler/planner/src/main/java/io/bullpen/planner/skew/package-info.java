/** Chooses the hot keys to split, from the load that recent rows put on each task. */
package io.bullpen.planner.skew;
