package io.bullpen.catalog;

import java.util.List;

/** One part of a catalog transaction. An entry, as a change, adds itself or replaces the entry with its identity. */
public sealed interface CatalogChange
        permits LeaderEntry,
                StreamEntry,
                ReferenceEntry,
                QueryEntry,
                DataflowEntry,
                PlanEntry,
                UserEntry,
                CatalogChange.RemoveUser,
                CatalogChange.AdvanceWatermarks,
                CatalogChange.SetTiming,
                CatalogChange.AddMark,
                CatalogChange.ChangeDataflow,
                CatalogChange.CompleteMerge,
                CatalogChange.ChangeReference,
                CatalogChange.RemoveTable,
                CatalogChange.RemoveQuery,
                CatalogChange.RemoveDataflow,
                CatalogChange.TakeSnapshot {
    /** Appends to {@link StreamEntry#advances}. */
    record AdvanceWatermarks(String table, List<SourcePoint> points) implements CatalogChange {}

    /** Replaces {@link StreamEntry#timing}. */
    record SetTiming(String table, StreamTiming timing) implements CatalogChange {}

    /** Adds to {@link StreamEntry#marks}. {@code startOffsets} are the first retained offsets, by partition. */
    record AddMark(String table, ReplayMark mark, List<Long> startOffsets) implements CatalogChange {}

    /** Changes a part of the dataflow {@code id}. */
    record ChangeDataflow(int id, DataflowChange change) implements CatalogChange {}

    /** Removes the source dataflow of {@code merge}, and moves its queries to the dataflow {@code primaryId}. */
    record CompleteMerge(int primaryId, Merge merge) implements CatalogChange {}

    /** Appends to {@link ReferenceEntry#changes}. */
    record ChangeReference(String table, ReferenceEntry.Change change) implements CatalogChange {}

    /** Removes a user who owns no query. */
    record RemoveUser(String name) implements CatalogChange {}

    /** Removes a table that no query reads. */
    record RemoveTable(String table) implements CatalogChange {}

    /** Removes a query that no recovery can run again. */
    record RemoveQuery(int id) implements CatalogChange {}

    /** Removes a dataflow and its queries. */
    record RemoveDataflow(int id) implements CatalogChange {}

    /** Changes nothing. Alone in a transaction, it also stores the whole catalog, which makes earlier records redundant. */
    record TakeSnapshot() implements CatalogChange {}
}
