package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.ClockLead;
import io.bullpen.catalog.LeadPolicy;
import io.bullpen.catalog.ReadFrontier;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Ends the open {@link ClockLead}s of a stream without dataflows, whose time ranges would otherwise stay behind. */
final class LeadExpiry {
    private final ClusterControl control;
    private final LogService log;
    private final Scope term;
    private final Map<Integer, Long> punctualSinceMillisByPartition = new HashMap<>();

    LeadExpiry(ClusterControl control, LogService log, Scope term) {
        this.control = control;
        this.log = log;
        this.term = term;
    }

    /** Must not overlap a search of {@code stream}, which passes over the records that an open lead covers. */
    CompletableFuture<?> endUnusedLeads(StreamEntry stream) {
        if (!control.getCatalog().listDataflows(stream.table().name()).isEmpty()
                || stream.leadsByPartition().values().stream().allMatch(leads -> leads.getOpenLeadNanos() == 0)) {
            punctualSinceMillisByPartition.clear();
            return CompletableFuture.allOf();
        }
        String topic = stream.table().topic();
        long limitMillis = TimeUnit.NANOSECONDS.toMillis(
                control.raiseToWorkerClock(term.getEpochNanos()) + ClockLead.TOLERANCE_NANOS);
        return log.findAvailableOffsets(topic, limitMillis)
                .thenCombineAsync(
                        log.listAvailableOffsets(topic),
                        (firstOffsets, retained) -> listEnds(stream, firstOffsets, retained),
                        term)
                .thenCompose(ends -> ends.isEmpty()
                        ? CompletableFuture.completedFuture(control.getCatalog())
                        : control.recordChanges(catalog -> listChanges(catalog, stream, ends)));
    }

    private List<ClockLead> listEnds(
            StreamEntry stream, Map<Integer, Long> firstFutureOffsets, Map<Integer, OffsetRange> retained) {
        List<ClockLead> ends = new ArrayList<>();
        long nowMillis = term.getElapsedMillis();
        stream.leadsByPartition().forEach((partition, leads) -> {
            OffsetRange range = retained.get(partition);
            if (range == null
                    || leads.getOpenLeadNanos() == 0
                    || firstFutureOffsets.getOrDefault(partition, 0L) != Long.MAX_VALUE) {
                punctualSinceMillisByPartition.remove(partition);
            } else if (nowMillis - punctualSinceMillisByPartition.computeIfAbsent(partition, _ -> nowMillis)
                    >= new LeadPolicy(stream, partition).computeHoldMillis()) {
                ends.add(new ClockLead(partition, new OffsetRange(range.end(), Long.MAX_VALUE), 0));
            }
        });
        return ends;
    }

    private static List<CatalogChange> listChanges(Catalog catalog, StreamEntry stream, List<ClockLead> ends) {
        String table = stream.table().name();
        boolean unread = stream.equals(catalog.streams().get(table))
                && catalog.listDataflows(table).isEmpty()
                && ends.stream()
                        .allMatch(end -> ReadFrontier.ofLeads(catalog, table, end.partition())
                                        .offset()
                                <= end.offsets().start());
        return unread ? List.of(new CatalogChange.SetClockLeads(table, ends, Map.of())) : List.of();
    }
}
