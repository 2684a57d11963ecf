package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One part of a catalog transaction. An entry, as a change, adds itself or replaces the entry with its identity. */
public sealed interface CatalogChange
        permits LeaderEntry,
                StreamEntry,
                ReferenceEntry,
                QueryEntry,
                DataflowEntry,
                PlanEntry,
                UserEntry,
                RoleEntry,
                CatalogChange.RemoveRole,
                SourceGap,
                QueryFailure,
                CatalogChange.ResetFailurePositions,
                HistoryEntry,
                IndexEntry,
                JarEntry,
                CatalogChange.RemoveJar,
                CatalogChange.RemoveIndex,
                CatalogChange.PutDefinition,
                CatalogChange.RemoveDefinition,
                CatalogChange.RemoveUser,
                CatalogChange.AdvanceWatermarks,
                CatalogChange.AddArrivalBounds,
                CatalogChange.SetClockLeads,
                CatalogChange.SetTiming,
                CatalogChange.AddMark,
                CatalogChange.AddColumns,
                CatalogChange.AddSchemaHistory,
                CatalogChange.ChangeDataflow,
                CatalogChange.CompleteMerge,
                CatalogChange.ChangeReference,
                CatalogChange.SetFeedProgress,
                CatalogChange.ScheduleChange,
                CatalogChange.ApplySchedule,
                CatalogChange.FreeVersions,
                CatalogChange.RemoveTable,
                CatalogChange.RemoveQuery,
                CatalogChange.RemoveDataflow,
                CatalogChange.SetFailedWorkers,
                CatalogChange.RestoreCatalog,
                CatalogChange.TakeSnapshot {
    /** Appends to {@link StreamEntry#advances}, and sets {@link StreamEntry#idleDelayNanos}. */
    @Stored("AdvanceWatermarks")
    record AdvanceWatermarks(
            @Stored("table") String table,
            @Stored("points") List<SourcePoint> points,

            @Stored(value = "idleDelayNanos", defaultJson = "null") @Nullable
            Long idleDelayNanos)
            implements CatalogChange {
        public AdvanceWatermarks(String table, List<SourcePoint> points) {
            this(table, points, null);
        }
    }

    /** Adds to {@link StreamEntry#arrivalBounds}, and replaces the bounds that start within the added ones. */
    @Stored("AddArrivalBounds")
    record AddArrivalBounds(
            @Stored("table") String table, @Stored("bounds") List<ArrivalBound> bounds) implements CatalogChange {}

    /** Replaces the leads of the offsets of {@code leads}, in order, and raises {@link ClockLeads#decidedOffset} by partition. */
    @Stored("SetClockLeads")
    record SetClockLeads(
            @Stored("table") String table,
            @Stored("leads") List<ClockLead> leads,
            @Stored("decidedOffsets") Map<Integer, Long> decidedOffsets)
            implements CatalogChange {}

    /** Replaces {@link StreamEntry#timing}. */
    @Stored("SetTiming")
    record SetTiming(
            @Stored("table") String table, @Stored("timing") StreamTiming timing) implements CatalogChange {}

    /** Adds to {@link StreamEntry#marks}. {@code startOffsets} are the first retained offsets, by partition. */
    @Stored("AddMark")
    record AddMark(
            @Stored("table") String table,
            @Stored("mark") ReplayMark mark,
            @Stored("startOffsets") List<Long> startOffsets)
            implements CatalogChange {}

    /** Adds to {@link StreamEntry#schemaHistory}. */
    @Stored("AddSchemaHistory")
    record AddSchemaHistory(
            @Stored("table") String table, @Stored("added") SchemaHistory added) implements CatalogChange {}

    /** Replaces a stream's table, also in the plans of its queries, with one that has further columns at its end. */
    @Stored("AddColumns")
    record AddColumns(
            @Stored("table") StreamTable table,
            @Stored("addition") SchemaHistory.ColumnAddition addition) implements CatalogChange {}

    /** Changes a part of the dataflow {@code id}. */
    @Stored("ChangeDataflow")
    record ChangeDataflow(
            @Stored("id") int id, @Stored("change") DataflowChange change) implements CatalogChange {}

    /** Removes the source dataflow of {@code merge}, and moves its queries and their row counts to the dataflow {@code primaryId}. */
    @Stored("CompleteMerge")
    record CompleteMerge(
            @Stored("primaryId") int primaryId,
            @Stored("merge") Merge merge,

            @Stored(value = "rowCounts", defaultJson = RowCounts.ZERO_JSON)
            RowCounts rowCounts)
            implements CatalogChange {}

    /** Appends to {@link ReferenceEntry#changes}. Staged changes are discarded, unless this one is their {@code continuation}. */
    @Stored("ChangeReference")
    record ChangeReference(
            @Stored("table") String table,
            @Stored("change") ReferenceEntry.Change change,

            @Stored(value = "continuation", defaultJson = "false")
            boolean continuation)
            implements CatalogChange {
        public ChangeReference(String table, ReferenceEntry.Change change) {
            this(table, change, false);
        }
    }

    @Stored("RemoveJar")
    record RemoveJar(@Stored("hash") String hash) implements CatalogChange {}

    /** Adds to {@link ReferenceEntry#schedule}. */
    @Stored("ScheduleChange")
    record ScheduleChange(
            @Stored("table") String table, @Stored("change") ReferenceEntry.Change change) implements CatalogChange {}

    /** Moves the scheduled changes at or before {@code timeNanos} to {@link ReferenceEntry#changes}, which alters no version. */
    @Stored("ApplySchedule")
    record ApplySchedule(
            @Stored("table") String table,
            @Stored("timeNanos") long timeNanos) implements CatalogChange {}

    /** Sets the progress of a {@link ReferenceFeed}, and adds to its schemas. */
    @Stored("SetFeedProgress")
    record SetFeedProgress(
            @Stored("table") String table,
            @Stored("progress") ReferenceFeed.Progress progress,
            @Stored("schemas") SchemaHistory schemas)
            implements CatalogChange {}

    /** Frees the versions of a reference table that end at or before {@code timeNanos}. */
    @Stored("FreeVersions")
    record FreeVersions(
            @Stored("table") String table,
            @Stored("timeNanos") long timeNanos) implements CatalogChange {}

    /** Adds or replaces a view or a function. */
    @Stored("PutDefinition")
    record PutDefinition(@Stored("definition") Definition definition) implements CatalogChange {}

    /** Removes a view or a function that nothing uses. */
    @Stored("RemoveDefinition")
    record RemoveDefinition(@Stored("name") String name) implements CatalogChange {}

    /** Records that {@code topic} is empty, so that no version skips the rows that its query had committed when it failed. */
    @Stored("ResetFailurePositions")
    record ResetFailurePositions(@Stored("topic") String topic) implements CatalogChange {}

    /** Removes an index. */
    @Stored("RemoveIndex")
    record RemoveIndex(@Stored("name") String name) implements CatalogChange {}

    /** Removes a user who owns nothing. */
    @Stored("RemoveUser")
    record RemoveUser(@Stored("name") String name) implements CatalogChange {}

    /** Removes a role, also from its members. */
    @Stored("RemoveRole")
    record RemoveRole(@Stored("name") String name) implements CatalogChange {}

    /** Removes a table that no query will read again. See {@link ReferenceTable#markDropped}. */
    @Stored("RemoveTable")
    record RemoveTable(@Stored("table") String table) implements CatalogChange {}

    /** Removes a query that no recovery can run again. */
    @Stored("RemoveQuery")
    record RemoveQuery(@Stored("id") int id) implements CatalogChange {}

    /** Removes a dataflow and its queries. */
    @Stored("RemoveDataflow")
    record RemoveDataflow(@Stored("id") int id) implements CatalogChange {}

    /** Replaces {@link Catalog#failedWorkers}. */
    @Stored("SetFailedWorkers")
    record SetFailedWorkers(@Stored("workers") List<FailedWorker> workers) implements CatalogChange {}

    /** Replaces everything but the version and the leader by {@code catalog}. It is alone in its transaction. */
    @Stored("RestoreCatalog")
    record RestoreCatalog(@Stored("catalog") Catalog catalog) implements CatalogChange {}

    /** Changes nothing. Alone in a transaction, it also stores the whole catalog, which makes earlier records redundant. */
    @Stored("TakeSnapshot")
    record TakeSnapshot() implements CatalogChange {}
}
