package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.ClockLead;

/**
 * A reader's request to change the {@link ClockLead} from its next record on.
 *
 * @param clockNanos the reader's wall-clock time
 * @param increase true if the reader waits for a higher lead, and false if the open lead is no longer needed
 */
public record LeadRequest(long clockNanos, ClockLead lead, boolean increase) {}
