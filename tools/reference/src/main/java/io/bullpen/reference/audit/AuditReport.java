package io.bullpen.reference.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;

/**
 * The audited ranges of the sources, and the hash of each query's output by query name.
 *
 * @param otherProblems those of side-output records outside {@code partitions}
 * @param unauditedOffsetCount the retained source offsets of the time range that are outside {@code partitions}
 */
public record AuditReport(
        List<PartitionAudit> partitions,
        List<String> otherProblems,
        long unauditedOffsetCount,
        List<String> warnings,
        SortedMap<String, OutputHash> outputs) {
    public List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        for (PartitionAudit audit : partitions) {
            audit.problems()
                    .forEach(problem -> problems.add(
                            formatProblem(audit.range().table(), audit.range().partition(), problem)));
        }
        problems.addAll(otherProblems);
        return problems.isEmpty() && partitions.stream().allMatch(PartitionAudit::followsPeriod)
                ? List.of(
                        "no checkpoint covers a retained record of this time range; widen the range, or wait for a checkpoint")
                : problems;
    }

    static String formatProblem(String table, int partition, String problem) {
        return "partition %d of %s: %s".formatted(partition, table, problem);
    }

    public String formatText() {
        List<String> lines = new ArrayList<>();
        lines.add(formatPartitionRow(
                "table",
                "dataflow",
                "partition",
                "start_offset",
                "end_offset",
                "source",
                "accepted",
                "late",
                "rejected"));
        for (PartitionAudit audit : partitions) {
            CountedRange range = audit.range();
            lines.add(formatPartitionRow(
                    range.table(),
                    range.dataflowId() == CountedRange.NO_DATAFLOW ? "-" : Integer.toString(range.dataflowId()),
                    range.partition(),
                    range.offsets().start(),
                    range.offsets().end(),
                    audit.sourceCounts().getTotal(),
                    range.counts().accepted(),
                    range.counts().late(),
                    range.counts().rejected()));
        }
        lines.add("");
        lines.add(formatOutputRow("query", "rows", "hash"));
        outputs.forEach((query, hash) -> lines.add(formatOutputRow(query, hash.getRowCount(), hash.formatHex())));
        lines.add("");
        if (unauditedOffsetCount > 0) {
            lines.add(
                    "NOTE: %d source offsets are not audited, because no query has needed them or no checkpoint covers them"
                            .formatted(unauditedOffsetCount));
        }
        warnings.forEach(warning -> lines.add("WARNING: " + warning));
        List<String> problems = listProblems();
        problems.forEach(problem -> lines.add("FAILED: " + problem));
        if (problems.isEmpty()) {
            lines.add("OK: each of %d source records was accepted, or is in a side output exactly once"
                    .formatted(countSourceRecords()));
        }
        return String.join("\n", lines);
    }

    private long countSourceRecords() {
        return partitions.stream().mapToLong(PartitionAudit::distinctCount).sum();
    }

    private static String formatPartitionRow(Object... cells) {
        return "%-16s %8s %9s %13s %13s %13s %13s %9s %9s".formatted(cells);
    }

    private static String formatOutputRow(Object... cells) {
        return "%-32s %12s  %s".formatted(cells);
    }
}
