package io.bullpen.reference.audit;

import io.bullpen.catalog.RecordCounts;
import java.util.List;

/**
 * The comparison of one range of the source with the engine's counts and side outputs.
 *
 * @param sourceCounts the reference's classification of the records in the log
 */
public record PartitionAudit(CountedRange range, RecordCounts sourceCounts, List<String> problems) {}
