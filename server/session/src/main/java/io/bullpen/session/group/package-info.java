/** Aggregation without a window, whose partial results the workers compute and the coordinator merges. */
package io.bullpen.session.group;
