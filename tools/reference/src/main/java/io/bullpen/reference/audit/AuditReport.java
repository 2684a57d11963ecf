package io.bullpen.reference.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;

/** The audited ranges of the sources, and the hash of each query's output by query name. */
public record AuditReport(
        List<PartitionAudit> partitions, List<String> warnings, SortedMap<String, OutputHash> outputs) {
    public List<String> listProblems() {
        List<String> problems = partitions.stream()
                .flatMap(audit -> audit.problems().stream()
                        .map(problem -> "partition %d of %s: %s"
                                .formatted(
                                        audit.range().partition(), audit.range().table(), problem)))
                .toList();
        return problems.isEmpty() && countSourceRecords() == 0
                ? List.of(
                        "no checkpoint covers a retained record of this time range; widen the range, or wait for a checkpoint")
                : problems;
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
                    range.dataflowId(),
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
        return partitions.stream()
                .mapToLong(audit -> audit.sourceCounts().getTotal())
                .sum();
    }

    private static String formatPartitionRow(Object... cells) {
        return "%-16s %8s %9s %13s %13s %13s %13s %9s %9s".formatted(cells);
    }

    private static String formatOutputRow(Object... cells) {
        return "%-32s %12s  %s".formatted(cells);
    }
}
