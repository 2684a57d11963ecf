package io.bullpen.reference.audit;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.reference.source.SourceSnapshot;
import io.bullpen.reference.store.RecordStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The entry point of an audit. */
public final class Auditor {
    private Auditor() {}

    /**
     * Audits up to the checkpoints of {@code snapshot}. The side outputs below them are committed, but their markers
     * may be delayed, so this relies on {@link RecordStore#scanRange} to wait for open transactions.
     */
    public static AuditReport auditRecords(
            RecordStore store, Namespace namespace, AuditSnapshot snapshot, AuditPeriod period) {
        Catalog catalog = snapshot.catalog();
        List<ReplayMark> checkpoints = snapshot.checkpoints();
        List<PartitionAudit> partitions = new ArrayList<>();
        Set<String> warnings = new LinkedHashSet<>();
        List<String> otherProblems = new ArrayList<>();
        long unauditedOffsetCount = 0;
        for (StreamEntry stream : catalog.streams().values()) {
            Optional<String> replacement = SourceSnapshot.explainTopicReplacement(store, stream);
            if (replacement.isPresent()) {
                boolean hasReaders =
                        !catalog.listDataflows(stream.table().name()).isEmpty();
                (hasReaders ? otherProblems : warnings).add(replacement.get());
                continue;
            }
            otherProblems.addAll(
                    snapshot.truncations().getOrDefault(stream.table().name(), Set.of()));
            StreamAuditor auditor = new StreamAuditor(store, namespace, snapshot, stream);
            List<ReplayMark> allMarks = new ArrayList<>();
            for (List<ReplayMark> marks : groupMarksByDataflow(catalog, stream, checkpoints)) {
                partitions.addAll(auditor.auditDataflow(marks, period));
                warnings.addAll(auditor.listRetentionWarnings(marks, period));
                allMarks.addAll(marks);
            }
            partitions.addAll(auditor.auditUncountedOffsets(allMarks, period));
            warnings.addAll(auditor.listUncountedRetentionWarnings());
            otherProblems.addAll(auditor.listImpossibleRecords());
            auditor.explainLostPeriod(partitions, period).ifPresent(otherProblems::add);
            unauditedOffsetCount += auditor.countUnauditedOffsets();
        }
        catalog.dataflows().values().stream()
                .filter(dataflow -> dataflow.error() != null)
                .forEach(dataflow -> warnings.add("dataflow %d has stopped reading %s: %s"
                        .formatted(dataflow.id(), String.join(" and ", dataflow.listTables()), dataflow.error())));
        catalog.gaps()
                .forEach(gap -> warnings.add("%s has a gap%s: %s"
                        .formatted(
                                gap.table(),
                                gap.affectsResults()
                                        ? ", before which its side outputs are not audited"
                                        : " in its side outputs",
                                gap.cause())));
        Map<String, OutputHash> outputs = catalog.queries().values().parallelStream()
                .filter(QueryEntry::isCurrent)
                .collect(Collectors.toMap(
                        entry -> entry.query().name(), entry -> OutputHash.computeHash(store, catalog, entry, period)));
        new TreeMap<>(outputs).forEach((query, hash) -> warnings.addAll(hash.listWarnings(query)));
        return new AuditReport(
                partitions, otherProblems, unauditedOffsetCount, List.copyOf(warnings), new TreeMap<>(outputs));
    }

    private static Collection<List<ReplayMark>> groupMarksByDataflow(
            Catalog catalog, StreamEntry stream, List<ReplayMark> checkpoints) {
        List<ReplayMark> marks = new ArrayList<>();
        List<ReplayMark> lastMarks = new ArrayList<>();
        for (ReplayMark checkpoint : checkpoints) {
            DataflowEntry dataflow = Objects.requireNonNull(catalog.dataflows().get(checkpoint.dataflowId()));
            if (dataflow.readsStream(stream.table().name()) && !dataflow.isSideOutputPass()) {
                DataflowInput input = dataflow.getInput(stream.table().name());
                marks.add(
                        input.selectMark(new ReplayMark(dataflow.id(), dataflow.startNanos(), dataflow.startPoints())));
                lastMarks.add(input.selectMark(checkpoint));
            }
        }
        stream.marks().stream().filter(ReplayMark::hasCounts).forEach(marks::add);
        marks.addAll(lastMarks);
        return marks.stream()
                .collect(Collectors.groupingBy(ReplayMark::dataflowId, TreeMap::new, Collectors.toList()))
                .values();
    }
}
