package io.bullpen.reference.audit;

import io.bullpen.catalog.RecordCounts;
import java.util.List;

/**
 * The comparison of one range of the source with the engine's counts and side outputs.
 *
 * @param sourceCounts the reference's classification of the records in the log
 * @param distinctCount the number of those records that are in no earlier range of the audit, and have no uncommitted side output
 * @param followsPeriod true if none of those records precedes the end of the audited period
 */
public record PartitionAudit(
        CountedRange range,
        RecordCounts sourceCounts,
        long distinctCount,
        boolean followsPeriod,
        List<String> problems) {}
