package io.bullpen.reference.audit;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.LogService;
import io.bullpen.reference.store.RecordStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The entry point of an audit. */
public final class Auditor {
    private Auditor() {}

    /** Returns the last complete checkpoint of each dataflow of {@code catalog}. */
    public static CompletableFuture<List<ReplayMark>> readCheckpoints(
            LogService log, Namespace namespace, Catalog catalog) {
        return Futures.collectAll(catalog.dataflows().values().stream()
                .map(dataflow -> PositionLog.readRecovery(
                                log, namespace, dataflow.id(), dataflow.proposeGeneration(), List.of())
                        .thenApply(Generation.Recovery::checkpoint)
                        .thenApply(checkpoint -> new ReplayMark(
                                dataflow.id(), checkpoint.position().timeNanos(), checkpoint.replayPoints())))
                .toList());
    }

    /** Audits up to {@code checkpoints}, below which the side outputs are complete even while the engine runs. */
    public static AuditReport auditRecords(
            RecordStore store, Namespace namespace, Catalog catalog, List<ReplayMark> checkpoints, AuditPeriod period) {
        List<PartitionAudit> partitions = new ArrayList<>();
        List<String> warnings = new ArrayList<>();
        for (StreamEntry stream : catalog.streams().values()) {
            StreamAuditor auditor = new StreamAuditor(store, namespace, catalog, stream, checkpoints);
            for (List<ReplayMark> marks : groupMarksByDataflow(catalog, stream, checkpoints)) {
                partitions.addAll(auditor.auditDataflow(marks, period));
                warnings.addAll(auditor.listRetentionWarnings(marks, period));
            }
        }
        Map<String, OutputHash> outputs = catalog.queries().values().parallelStream()
                .filter(QueryEntry::isCurrent)
                .collect(Collectors.toMap(
                        entry -> entry.query().name(), entry -> OutputHash.computeHash(store, entry, period)));
        return new AuditReport(partitions, warnings, new TreeMap<>(outputs));
    }

    private static Collection<List<ReplayMark>> groupMarksByDataflow(
            Catalog catalog, StreamEntry stream, List<ReplayMark> checkpoints) {
        List<ReplayMark> marks = new ArrayList<>();
        List<ReplayMark> lastMarks = new ArrayList<>();
        for (ReplayMark checkpoint : checkpoints) {
            DataflowEntry dataflow = Objects.requireNonNull(catalog.dataflows().get(checkpoint.dataflowId()));
            if (dataflow.table().equals(stream.table().name())) {
                marks.add(new ReplayMark(dataflow.id(), dataflow.startNanos(), dataflow.startPoints()));
                lastMarks.add(checkpoint);
            }
        }
        marks.addAll(stream.marks());
        marks.addAll(lastMarks);
        return marks.stream()
                .collect(Collectors.groupingBy(ReplayMark::dataflowId, TreeMap::new, Collectors.toList()))
                .values();
    }
}
