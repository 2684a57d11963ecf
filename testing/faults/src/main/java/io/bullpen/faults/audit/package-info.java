/** Checks a recorded history against the guarantees, and measures what each fault cost. */
package io.bullpen.faults.audit;
