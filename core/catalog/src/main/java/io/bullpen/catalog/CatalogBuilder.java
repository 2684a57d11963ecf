package io.bullpen.catalog;

import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the changes of one transaction to a copy of the {@code previous} catalog. */
final class CatalogBuilder {
    private final Catalog previous;
    private final long version;
    private final SortedMap<String, UserEntry> users;
    private final SortedMap<String, StreamEntry> streams;
    private final SortedMap<String, ReferenceEntry> references;
    private final SortedMap<String, Definition> definitions;
    private final SortedMap<Integer, QueryEntry> queries;
    private final SortedMap<Integer, DataflowEntry> dataflows;
    private final SortedMap<Integer, PlanEntry> plans;
    private final SortedMap<String, IndexEntry> indexes;
    private final SortedMap<String, RoleEntry> roles;
    private final SortedMap<String, JarEntry> jars;
    private final List<SourceGap> gaps;
    private final List<QueryFailure> failures;
    /** The tables, definitions and indexes that the transaction removes. */
    private final Set<String> removedNames = new HashSet<>();

    private int nextId;
    private @Nullable LeaderEntry leader;
    private List<HistoryEntry> history;
    private List<FailedWorker> failedWorkers;

    /** Starts with the entries of {@code previous}. The result follows {@code current}, and keeps its leader. */
    CatalogBuilder(Catalog previous, Catalog current) {
        this.previous = previous;
        version = current.version() + 1;
        nextId = previous.nextId();
        leader = current.leader();
        users = new TreeMap<>(previous.users());
        streams = new TreeMap<>(previous.streams());
        references = new TreeMap<>(previous.references());
        definitions = new TreeMap<>(previous.definitions());
        queries = new TreeMap<>(previous.queries());
        dataflows = new TreeMap<>(previous.dataflows());
        plans = new TreeMap<>(previous.plans());
        indexes = new TreeMap<>(previous.indexes());
        roles = new TreeMap<>(previous.roles());
        jars = new TreeMap<>(previous.jars());
        gaps = new ArrayList<>(previous.gaps());
        failures = new ArrayList<>(previous.failures());
        history = previous.history();
        failedWorkers = previous.failedWorkers();
    }

    void applyChange(CatalogChange change) {
        switch (change) {
            case LeaderEntry entry -> leader = entry;
            case UserEntry entry -> users.put(entry.name(), entry);
            case CatalogChange.RemoveUser(String name) -> users.remove(name);
            case RoleEntry entry -> roles.put(entry.name(), entry);
            case CatalogChange.RemoveRole(String name) -> {
                roles.remove(name);
                changeRights(rights -> rights.removeRoles(List.of(name)));
            }
            case JarEntry entry -> jars.put(entry.hash(), entry);
            case CatalogChange.RemoveJar(String hash) -> jars.remove(hash);
            case StreamEntry entry -> streams.put(entry.table().name(), entry);
            case ReferenceEntry entry -> references.put(entry.table().name(), entry);
            case CatalogChange.PutDefinition(Definition definition) -> definitions.put(definition.name(), definition);
            case CatalogChange.RemoveDefinition(String name) -> {
                definitions.remove(name);
                removedNames.add(name);
            }
            case QueryEntry entry -> {
                queries.put(entry.query().id(), entry);
                nextId = Math.max(nextId, entry.query().id() + 1);
            }
            case DataflowEntry entry -> {
                if (dataflows.put(entry.id(), entry) == null) {
                    dataflows.replaceAll((_, owner) -> SideOutputOwnership.addReader(owner, entry));
                }
                nextId = Math.max(nextId, entry.id() + 1);
            }
            case IndexEntry entry -> indexes.put(entry.name(), entry);
            case CatalogChange.RemoveIndex(String name) -> {
                indexes.remove(name);
                removedNames.add(name);
            }
            case SourceGap gap -> gaps.add(gap);
            case QueryFailure failure -> {
                failures.replaceAll(earlier -> earlier.markReported().equals(failure)
                                || earlier.markTopicDeleted().equals(failure)
                        ? failure
                        : earlier);
                if (!(failure.reported() || failure.topicDeleted()) || !failures.contains(failure)) {
                    failures.add(failure);
                }
            }
            case CatalogChange.ResetFailurePositions(String topic) ->
                failures.replaceAll(failure ->
                        failure.topic().equals(topic) && !failure.topicDeleted() ? failure.resetPositions() : failure);
            case HistoryEntry entry -> history = entry.appendTo(history);
            case PlanEntry entry -> plans.put(entry.dataflowId(), entry);
            case CatalogChange.AdvanceWatermarks(String table, List<SourcePoint> points, Long idleDelayNanos) ->
                streams.computeIfPresent(
                        table, (_, entry) -> entry.withAdvances(points, idleDelayNanos, dataflows.values()));
            case CatalogChange.AddArrivalBounds(String table, List<ArrivalBound> bounds) ->
                streams.computeIfPresent(table, (_, entry) -> entry.withArrivalBounds(bounds));
            case CatalogChange.SetClockLeads(String table, List<ClockLead> leads, Map<Integer, Long> decidedOffsets) ->
                streams.computeIfPresent(table, (_, entry) -> entry.withClockLeads(leads, decidedOffsets));
            case CatalogChange.AddSchemaHistory(String table, SchemaHistory added) ->
                streams.computeIfPresent(table, (_, entry) -> entry.withSchemaHistory(added));
            case CatalogChange.AddColumns(StreamTable table, SchemaHistory.ColumnAddition addition) -> {
                streams.computeIfPresent(
                        table.name(),
                        (_, entry) -> entry.withTable(table).withSchemaHistory(SchemaHistory.ofAddition(addition)));
                queries.replaceAll((_, entry) -> entry.withQuery(
                        entry.query().withPlan(entry.query().plan().replaceStream(table))));
            }
            case CatalogChange.SetTiming(String table, StreamTiming timing) ->
                streams.computeIfPresent(table, (_, entry) -> entry.withTiming(timing));
            case CatalogChange.ChangeReference(String table, ReferenceEntry.Change rows, boolean continuation) ->
                references.computeIfPresent(table, (_, entry) -> entry.withChange(rows, continuation));
            case CatalogChange.SetFeedProgress(String table, ReferenceFeed.Progress progress, SchemaHistory schemas) ->
                references.computeIfPresent(
                        table,
                        (_, entry) -> entry.withFeed(
                                Objects.requireNonNull(entry.feed()).withProgress(progress, schemas)));
            case CatalogChange.ScheduleChange(String table, ReferenceEntry.Change rows) ->
                references.computeIfPresent(
                        table,
                        (_, entry) -> entry.withSchedule(Stream.concat(entry.schedule().stream(), Stream.of(rows))
                                .toList()));
            case CatalogChange.ApplySchedule(String table, long timeNanos) ->
                references.computeIfPresent(table, (_, entry) -> entry.withDueChanges(timeNanos));
            case CatalogChange.FreeVersions(String table, long timeNanos) ->
                references.computeIfPresent(table, (_, entry) -> entry.withoutVersionsBefore(timeNanos));
            case CatalogChange.AddMark(String table, ReplayMark mark, List<Long> startOffsets) ->
                streams.computeIfPresent(table, (_, entry) -> entry.withMark(mark, startOffsets));
            case CatalogChange.ChangeDataflow(int id, DataflowChange part) ->
                dataflows.computeIfPresent(id, (_, entry) -> part.applyTo(entry, previous));
            case CatalogChange.CompleteMerge(int primaryId, Merge merge, RowCounts rowCounts) -> {
                DataflowEntry source = Objects.requireNonNull(dataflows.remove(merge.sourceId()));
                plans.remove(source.id());
                dataflows.computeIfPresent(
                        primaryId, (_, primary) -> primary.withMerge(merge).withAddedRows(rowCounts));
                for (DataflowInput input : source.listInputs()) {
                    streams.computeIfPresent(
                            input.table(),
                            (_, entry) -> entry.withSideOutputs(input.selectValues(source.sideOutputRanges())));
                }
                queries.replaceAll((_, query) -> query.dataflowId() == source.id()
                        ? query.withDataflow(primaryId, previous.listStartPoints(query))
                        : query);
            }
            case CatalogChange.RemoveTable(String table) -> {
                streams.remove(table);
                removedNames.add(table);
                Optional.ofNullable(references.remove(table)).ifPresent(this::retainForReplacedQueries);
                gaps.removeIf(gap -> gap.table().equals(table));
            }
            case CatalogChange.SetFailedWorkers(List<FailedWorker> workers) -> failedWorkers = workers;
            case CatalogChange.TakeSnapshot _, CatalogChange.RestoreCatalog _ -> {}
            case CatalogChange.RemoveQuery(int id) -> queries.remove(id);
            case CatalogChange.RemoveDataflow(int id) -> {
                dataflows.remove(id);
                plans.remove(id);
                queries.values().removeIf(query -> query.dataflowId() == id);
            }
        }
    }

    /** The reference executor needs the rows of {@code removed} for the results of the replaced versions that joined it. */
    private void retainForReplacedQueries(ReferenceEntry removed) {
        String name = removed.table().name();
        ReferenceTable dropped = removed.table().markDropped(previous.version());
        references.put(
                dropped.name(),
                new ReferenceEntry(dropped, removed.changes(), removed.oldestNanos(), null, removed.schedule()));
        queries.replaceAll((_, entry) -> entry.query().plan().readsTable(name)
                ? entry.withQuery(entry.query().withPlan(entry.query().plan().replaceReference(name, dropped)))
                : entry);
    }

    private boolean isJoined(String table) {
        return queries.values().stream().anyMatch(query -> query.query().plan().readsTable(table));
    }

    private void changeRights(UnaryOperator<Rights> change) {
        users.replaceAll((_, user) -> user.withRights(change.apply(user.rights())));
        roles.replaceAll((name, role) -> new RoleEntry(name, change.apply(role.rights())));
    }

    /** A later relation with the same name must not inherit the grants. */
    private void revokeDroppedRelations() {
        Set<String> droppedNames = new HashSet<>();
        for (QueryEntry entry : previous.queries().values()) {
            QueryEntry latest = queries.get(entry.query().id());
            if (entry.isCurrent() && (latest == null || !latest.isCurrent())) {
                droppedNames.add(entry.query().name());
            }
        }
        if (!droppedNames.isEmpty()) {
            queries.values().stream()
                    .filter(QueryEntry::isCurrent)
                    .forEach(entry -> droppedNames.remove(entry.query().name()));
        }
        droppedNames.addAll(removedNames);
        if (!droppedNames.isEmpty()) {
            changeRights(rights -> rights.removeGranted(droppedNames::contains).removeShared(droppedNames::contains));
        }
    }

    Catalog buildCatalog() {
        revokeDroppedRelations();
        references
                .values()
                .removeIf(entry ->
                        entry.table().wasDropped() && !isJoined(entry.table().name()));
        failures.removeIf(failure ->
                queries.values().stream().noneMatch(query -> query.topic().equals(failure.topic())));
        return new Catalog(
                version,
                nextId,
                leader,
                users,
                streams,
                references,
                definitions,
                queries,
                dataflows,
                plans,
                List.copyOf(gaps),
                List.copyOf(failures),
                history,
                failedWorkers,
                indexes,
                roles,
                jars);
    }
}
