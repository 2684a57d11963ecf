package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of everything that statements and coordinators have recorded.
 *
 * @param version the number of transactions applied
 * @param nextId an ID that no query or dataflow has had
 * @param queries by ID, including dropped queries, which have an end time
 * @param gaps oldest first
 * @param failures oldest first, for as long as their queries are in the catalog
 * @param history oldest first
 */
public record Catalog(
        @Stored("version") long version,
        @Stored("nextId") int nextId,
        @Stored("leader") @Nullable LeaderEntry leader,
        @Stored("users") SortedMap<String, UserEntry> users,
        @Stored("streams") SortedMap<String, StreamEntry> streams,
        @Stored("references") SortedMap<String, ReferenceEntry> references,
        @Stored(value = "definitions", defaultJson = "{}") SortedMap<String, Definition> definitions,
        @Stored("queries") SortedMap<Integer, QueryEntry> queries,
        @Stored("dataflows") SortedMap<Integer, DataflowEntry> dataflows,
        @Stored("plans") SortedMap<Integer, PlanEntry> plans,
        @Stored(value = "gaps", defaultJson = "[]") List<SourceGap> gaps,
        @Stored(value = "failures", defaultJson = "[]") List<QueryFailure> failures,
        @Stored(value = "history", defaultJson = "[]") List<HistoryEntry> history) {
    public static final Catalog EMPTY = new Catalog(
            0,
            1,
            null,
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            List.of(),
            List.of(),
            List.of());

    public Catalog {
        users = Collections.unmodifiableSortedMap(users);
        streams = Collections.unmodifiableSortedMap(streams);
        references = Collections.unmodifiableSortedMap(references);
        definitions = Collections.unmodifiableSortedMap(definitions);
        queries = Collections.unmodifiableSortedMap(queries);
        dataflows = Collections.unmodifiableSortedMap(dataflows);
        plans = Collections.unmodifiableSortedMap(plans);
    }

    /** Returns the catalog after one transaction. */
    public Catalog apply(List<CatalogChange> changes) {
        int newNextId = nextId;
        LeaderEntry newLeader = leader;
        SortedMap<String, UserEntry> newUsers = new TreeMap<>(users);
        SortedMap<String, StreamEntry> newStreams = new TreeMap<>(streams);
        SortedMap<String, ReferenceEntry> newReferences = new TreeMap<>(references);
        SortedMap<String, Definition> newDefinitions = new TreeMap<>(definitions);
        SortedMap<Integer, QueryEntry> newQueries = new TreeMap<>(queries);
        SortedMap<Integer, DataflowEntry> newDataflows = new TreeMap<>(dataflows);
        SortedMap<Integer, PlanEntry> newPlans = new TreeMap<>(plans);
        List<SourceGap> newGaps = new ArrayList<>(gaps);
        List<QueryFailure> newFailures = new ArrayList<>(failures);
        List<HistoryEntry> newHistory = history;
        for (CatalogChange change : changes) {
            switch (change) {
                case LeaderEntry entry -> newLeader = entry;
                case UserEntry entry -> newUsers.put(entry.name(), entry);
                case CatalogChange.RemoveUser(String name) -> newUsers.remove(name);
                case StreamEntry entry -> newStreams.put(entry.table().name(), entry);
                case ReferenceEntry entry -> newReferences.put(entry.table().name(), entry);
                case CatalogChange.PutDefinition(Definition definition) ->
                    newDefinitions.put(definition.name(), definition);
                case CatalogChange.RemoveDefinition(String name) -> newDefinitions.remove(name);
                case QueryEntry entry -> {
                    newQueries.put(entry.query().id(), entry);
                    newNextId = Math.max(newNextId, entry.query().id() + 1);
                }
                case DataflowEntry entry -> {
                    if (newDataflows.put(entry.id(), entry) == null) {
                        newDataflows.replaceAll((_, owner) -> SideOutputOwnership.addReader(owner, entry));
                    }
                    newNextId = Math.max(newNextId, entry.id() + 1);
                }
                case SourceGap gap -> newGaps.add(gap);
                case QueryFailure failure -> newFailures.add(failure);
                case HistoryEntry entry -> newHistory = entry.appendTo(newHistory);
                case PlanEntry entry -> newPlans.put(entry.dataflowId(), entry);
                case CatalogChange.AdvanceWatermarks(String table, List<SourcePoint> points) ->
                    newStreams.computeIfPresent(table, (_, entry) -> entry.withAdvances(points));
                case CatalogChange.AddArrivalBounds(String table, List<ArrivalBound> bounds) ->
                    newStreams.computeIfPresent(table, (_, entry) -> entry.withArrivalBounds(bounds));
                case CatalogChange.AddSchemaHistory(String table, SchemaHistory added) ->
                    newStreams.computeIfPresent(table, (_, entry) -> entry.withSchemaHistory(added));
                case CatalogChange.AddColumns(StreamTable table, SchemaHistory.ColumnAddition addition) -> {
                    newStreams.computeIfPresent(
                            table.name(),
                            (_, entry) -> entry.withTable(table).withSchemaHistory(SchemaHistory.ofAddition(addition)));
                    newQueries.replaceAll((_, entry) -> entry.withQuery(
                            entry.query().withPlan(entry.query().plan().replaceStream(table))));
                }
                case CatalogChange.SetTiming(String table, StreamTiming timing) ->
                    newStreams.computeIfPresent(table, (_, entry) -> entry.withTiming(timing));
                case CatalogChange.ChangeReference(String table, ReferenceEntry.Change rows) ->
                    newReferences.computeIfPresent(table, (_, entry) -> entry.withChange(rows));
                case CatalogChange.AddMark(String table, ReplayMark mark, List<Long> startOffsets) ->
                    newStreams.computeIfPresent(table, (_, entry) -> entry.withMark(mark, startOffsets));
                case CatalogChange.ChangeDataflow(int id, DataflowChange part) ->
                    newDataflows.computeIfPresent(id, (_, entry) -> part.applyTo(entry, this));
                case CatalogChange.CompleteMerge(int primaryId, Merge merge, RowCounts rowCounts) -> {
                    DataflowEntry source = Objects.requireNonNull(newDataflows.remove(merge.sourceId()));
                    newPlans.remove(source.id());
                    newDataflows.computeIfPresent(
                            primaryId, (_, primary) -> primary.withMerge(merge).withAddedRows(rowCounts));
                    for (DataflowInput input : source.listInputs()) {
                        newStreams.computeIfPresent(
                                input.table(),
                                (_, entry) -> entry.withSideOutputs(input.selectValues(source.sideOutputRanges())));
                    }
                    newQueries.replaceAll((_, query) -> query.dataflowId() == source.id()
                            ? query.withDataflow(primaryId, listStartPoints(query))
                            : query);
                }
                case CatalogChange.RemoveTable(String table) -> {
                    newStreams.remove(table);
                    newReferences.remove(table);
                    newGaps.removeIf(gap -> gap.table().equals(table));
                }
                case CatalogChange.TakeSnapshot _ -> {}
                case CatalogChange.RemoveQuery(int id) -> newQueries.remove(id);
                case CatalogChange.RemoveDataflow(int id) -> {
                    newDataflows.remove(id);
                    newPlans.remove(id);
                    newQueries.values().removeIf(query -> query.dataflowId() == id);
                }
            }
        }
        newFailures.removeIf(failure ->
                newQueries.values().stream().noneMatch(query -> query.topic().equals(failure.topic())));
        return new Catalog(
                version + 1,
                newNextId,
                newLeader,
                newUsers,
                newStreams,
                newReferences,
                newDefinitions,
                newQueries,
                newDataflows,
                newPlans,
                List.copyOf(newGaps),
                List.copyOf(newFailures),
                newHistory);
    }

    public Optional<UserEntry> findUser(String name) {
        return Optional.ofNullable(users.get(name));
    }

    public <T extends Definition> List<T> listDefinitions(Class<T> kind) {
        return definitions.values().stream()
                .filter(kind::isInstance)
                .map(kind::cast)
                .toList();
    }

    public List<SourceGap> listGaps(String table) {
        return gaps.stream().filter(gap -> gap.table().equals(table)).toList();
    }

    /** Returns the last failure of the query that writes {@code topic}, which may have resumed since. */
    public Optional<QueryFailure> findFailure(String topic) {
        for (int index = failures.size() - 1; index >= 0; index--) {
            if (failures.get(index).topic().equals(topic)) {
                return Optional.of(failures.get(index));
            }
        }
        return Optional.empty();
    }

    /** Returns {@link QueryFailure#computeEarliestSharingNanos} for the query that writes {@code topic}. */
    public long findEarliestSharingNanos(String topic) {
        return findFailure(topic).map(QueryFailure::computeEarliestSharingNanos).orElse(Long.MIN_VALUE);
    }

    /** Returns the time before which the definition that writes {@code topic} must not end, because a failure has left it partial. */
    public long findEarliestEndNanos(String topic) {
        return findFailure(topic)
                .filter(failure -> !failure.topicDeleted())
                .map(QueryFailure::computeEndNanos)
                .orElse(Long.MIN_VALUE);
    }

    /**
     * Returns true if a predecessor of {@code version} has completed the output of {@code failure}. The positions then do not
     * apply to {@code version}, whose output starts below them if it takes over the rows of an open window.
     */
    public boolean isCompletedBefore(QueryFailure failure, QueryEntry version) {
        return QueryLineage.of(this, version).listWriters().stream()
                .anyMatch(writer -> failure.lastVersionId() < writer.query().id()
                        && writer.query().id() < version.query().id()
                        && writer.endNanos() >= failure.computeEndNanos());
    }

    public PlanEntry getPlan(int dataflowId) {
        return plans.getOrDefault(dataflowId, PlanEntry.createInitial(dataflowId));
    }

    /** Returns the number of tasks that each copy of {@code dataflow} should have, if there are that many threads. */
    public int getTaskDemand(DataflowEntry dataflow) {
        return findParallelism(dataflow).orElse(getAutomaticTaskDemand(dataflow));
    }

    /** Returns the largest number that a stream of {@code dataflow} has as its {@code 'parallelism'}. */
    public Optional<Integer> findParallelism(DataflowEntry dataflow) {
        return listStreams(dataflow).stream()
                .flatMap(stream -> Stream.ofNullable(stream.timing().parallelism()))
                .max(Integer::compare);
    }

    /** Returns what {@code 'parallelism' = 'auto'} means for {@code dataflow}. Without an estimate, it keeps its tasks. */
    public int getAutomaticTaskDemand(DataflowEntry dataflow) {
        TaskDemand demand = getPlan(dataflow.id()).demand();
        return demand != null
                ? demand.taskCount()
                : Math.max(
                        TaskDemand.INITIAL_TASK_COUNT,
                        dataflow.proposeGeneration().tasks().size());
    }

    /** Returns the stream called {@code name}, which must exist. */
    public StreamEntry getStream(String name) {
        return Objects.requireNonNull(streams.get(name), name);
    }

    public List<StreamEntry> listStreams(DataflowEntry dataflow) {
        return dataflow.listTables().stream().map(this::getStream).toList();
    }

    /** Returns all dataflows that read {@code stream}, oldest first. */
    public List<DataflowEntry> listDataflows(String stream) {
        return dataflows.values().stream()
                .filter(dataflow -> dataflow.readsStream(stream))
                .toList();
    }

    /** Returns true if {@code generation} is the latest of its dataflow, and may write. */
    public boolean isActive(int dataflowId, int generation) {
        DataflowEntry dataflow = dataflows.get(dataflowId);
        Generation latest = dataflow == null ? null : dataflow.generation();
        return latest != null && latest.active() && latest.number() == generation;
    }

    /** Returns true if the tasks of {@code generation} should run, as the active copy of their dataflow or as a standby. */
    public boolean hasCopy(int dataflowId, int generation) {
        DataflowEntry dataflow = dataflows.get(dataflowId);
        return dataflow != null && dataflow.listCopies().stream().anyMatch(copy -> copy.number() == generation);
    }

    /** Counts the workers that have tasks, or had them before a generation change that is in progress. */
    public int countAssignedWorkers() {
        return (int) dataflows.values().stream()
                .flatMap(dataflow -> Stream.ofNullable(dataflow.generation()))
                .flatMap(generation -> Stream.concat(Stream.of(generation), generation.standbys().stream()))
                .flatMap(copy -> copy.listWorkerIds().stream())
                .distinct()
                .count();
    }

    /** Returns the slots of the first dataflow that has tasks. Dataflows on the same slots follow its order, and so share its links. */
    public List<Generation.TaskSlot> listAssignedSlots() {
        return dataflows.values().stream()
                .map(DataflowEntry::generation)
                .filter(Objects::nonNull)
                .map(Generation::tasks)
                .filter(tasks -> !tasks.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    public List<ReferenceEntry> listJoinedTables(List<StandingQuery> joiningQueries) {
        Set<String> names = new TreeSet<>();
        for (StandingQuery query : joiningQueries) {
            query.plan().listReferenceTables().forEach(table -> names.add(table.name()));
        }
        return names.stream()
                .map(name -> Objects.requireNonNull(references.get(name), name))
                .toList();
    }

    /** Returns the event times at which the plan of a dataflow, or a reference table that it joins, changes. */
    public NavigableSet<Long> listCutTimes(int dataflowId) {
        List<QueryEntry> entries = listQueries(dataflowId);
        NavigableSet<Long> times = new TreeSet<>();
        for (QueryEntry entry : entries) {
            times.add(entry.getEntryNanos());
            times.add(entry.outputStartNanos());
            times.add(entry.endNanos());
        }
        listMerges(dataflowId).forEach(merge -> times.add(merge.timeNanos()));
        for (ReferenceEntry table :
                listJoinedTables(entries.stream().map(QueryEntry::query).toList())) {
            table.changes().forEach(change -> times.add(change.timeNanos()));
        }
        getPlan(dataflowId).versions().forEach(plan -> times.add(plan.startNanos()));
        return times;
    }

    /** Returns the time of the pending merge that a dataflow must not pass, or {@code Long.MAX_VALUE}. */
    public long findStopNanos(int dataflowId) {
        return dataflows.values().stream()
                .flatMap(dataflow -> dataflow.merges().stream()
                        .filter(merge -> dataflow.id() == dataflowId || merge.sourceId() == dataflowId))
                .filter(Merge::isPending)
                .mapToLong(Merge::timeNanos)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    public List<Merge> listMerges(int dataflowId) {
        DataflowEntry dataflow = dataflows.get(dataflowId);
        return dataflow == null ? List.of() : dataflow.merges();
    }

    /** Returns the queries in the plan of a dataflow at {@code timeNanos}. */
    public List<StandingQuery> listRunningQueries(int dataflowId, long timeNanos) {
        return listAssignedQueries(dataflowId, timeNanos).stream()
                .filter(entry -> entry.runsAt(timeNanos))
                .map(QueryEntry::query)
                .toList();
    }

    /** Returns the queries that belong to a dataflow at {@code timeNanos}. A merged query does so from its merge. */
    public List<QueryEntry> listAssignedQueries(int dataflowId, long timeNanos) {
        List<Integer> laterCohorts = listMerges(dataflowId).stream()
                .filter(merge -> merge.timeNanos() > timeNanos)
                .map(Merge::sourceId)
                .toList();
        return listQueries(dataflowId).stream()
                .filter(entry -> !laterCohorts.contains(entry.query().cohort()))
                .toList();
    }

    /** Returns points no later than the first rows of {@code query}. A partition without one begins at offset 0. */
    public List<SourcePoint> listStartPoints(QueryEntry query) {
        DataflowEntry dataflow = dataflows.get(query.dataflowId());
        return query.startPoints().isEmpty() && dataflow != null ? dataflow.startPoints() : query.startPoints();
    }

    public List<QueryEntry> listQueries(int dataflowId) {
        return queries.values().stream()
                .filter(query -> query.dataflowId() == dataflowId)
                .toList();
    }

    /** Returns the dataflows that run no {@code retained} query, and are needed for neither the merge nor the side outputs of one, oldest first. */
    public List<DataflowEntry> listUnusedDataflows(Predicate<QueryEntry> retained) {
        Set<Integer> usedIds = queries.values().stream()
                .filter(retained)
                .map(QueryEntry::dataflowId)
                .collect(Collectors.toSet());
        Set<QueryGroup> replayedGroups = dataflows.values().stream()
                .filter(dataflow -> !dataflow.primary() && usedIds.contains(dataflow.id()))
                .map(DataflowEntry::getGroup)
                .collect(Collectors.toSet());
        return dataflows.values().stream()
                .filter(dataflow -> !usedIds.contains(dataflow.id()) && !dataflow.isSideOutputPass())
                .filter(dataflow -> !replayedGroups.contains(dataflow.getGroup())
                        || (!dataflow.primary()
                                && dataflow.sideOutputRanges().values().stream().allMatch(List::isEmpty))
                        || dataflow.error() != null)
                .toList();
    }
}
