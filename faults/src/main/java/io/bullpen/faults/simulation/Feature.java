package io.bullpen.faults.simulation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.session.lookup.CatalogLookup;

/** Behavior that a scenario reaches only in some seeds, recognized by a version of its catalog. */
public enum Feature {
    SPLIT_KEYS,
    STRATEGY_SWITCH,
    IDLE_PARTITION,
    MERGE,
    SUSPENSION;

    boolean occursIn(Catalog catalog) {
        return switch (this) {
            case SPLIT_KEYS ->
                catalog.plans().values().stream()
                        .anyMatch(
                                plan -> !plan.getLatest().choices().keySplits().isEmpty());
            case STRATEGY_SWITCH ->
                catalog.queries().values().stream()
                        .anyMatch(entry -> CatalogLookup.getStrategy(catalog, entry)
                                != entry.query().strategy());
            case IDLE_PARTITION -> catalog.streams().values().stream().anyMatch(Feature::hasIdleAdvance);
            case MERGE ->
                catalog.dataflows().values().stream()
                        .flatMap(dataflow -> dataflow.merges().stream())
                        .anyMatch(merge -> !merge.isPending());
            case SUSPENSION -> catalog.queries().values().stream().anyMatch(entry -> entry.suspension() != null);
        };
    }

    /** The scenario's statements advance all partitions, and an added partition joins at offset 0. */
    private static boolean hasIdleAdvance(StreamEntry stream) {
        return stream.advances().size() < stream.partitionCount()
                && stream.advances().stream().anyMatch(advance -> advance.offset() > 0);
    }
}
