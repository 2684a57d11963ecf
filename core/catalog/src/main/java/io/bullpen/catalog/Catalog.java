package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.ReferenceTable;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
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
 * @param jars by hash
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
        @Stored(value = "history", defaultJson = "[]") List<HistoryEntry> history,
        @Stored(value = "failedWorkers", defaultJson = "[]") List<FailedWorker> failedWorkers,
        @Stored(value = "indexes", defaultJson = "{}") SortedMap<String, IndexEntry> indexes,
        @Stored(value = "roles", defaultJson = "{}") SortedMap<String, RoleEntry> roles,
        @Stored(value = "jars", defaultJson = "{}") SortedMap<String, JarEntry> jars) {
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
            List.of(),
            List.of(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>());

    public Catalog {
        jars = Collections.unmodifiableSortedMap(jars);
        users = Collections.unmodifiableSortedMap(users);
        streams = Collections.unmodifiableSortedMap(streams);
        references = Collections.unmodifiableSortedMap(references);
        definitions = Collections.unmodifiableSortedMap(definitions);
        queries = Collections.unmodifiableSortedMap(queries);
        dataflows = Collections.unmodifiableSortedMap(dataflows);
        plans = Collections.unmodifiableSortedMap(plans);
        indexes = Collections.unmodifiableSortedMap(indexes);
        roles = Collections.unmodifiableSortedMap(roles);
    }

    /** Returns the catalog after one transaction. */
    public Catalog apply(List<CatalogChange> changes) {
        CatalogBuilder next = new CatalogBuilder(
                changes.size() == 1 && changes.getFirst() instanceof CatalogChange.RestoreCatalog(Catalog restored)
                        ? restored
                        : this,
                this);
        changes.forEach(next::applyChange);
        return next.buildCatalog();
    }

    /** Returns the same version with other changes in each reference table. */
    Catalog withReferenceChanges(Function<ReferenceEntry, List<ReferenceEntry.Change>> changeSelector) {
        SortedMap<String, ReferenceEntry> entries = new TreeMap<>(references);
        entries.replaceAll((_, entry) -> new ReferenceEntry(
                entry.table(), changeSelector.apply(entry), entry.oldestNanos(), entry.feed(), entry.schedule()));
        return new Catalog(
                version,
                nextId,
                leader,
                users,
                streams,
                entries,
                definitions,
                queries,
                dataflows,
                plans,
                gaps,
                failures,
                history,
                failedWorkers,
                indexes,
                roles,
                jars);
    }

    public Optional<UserEntry> findUser(String name) {
        return Optional.ofNullable(users.get(name));
    }

    /** Returns the limits that apply to {@code entry}: its own, within the ceilings of its owner. */
    public QueryLimits getLimits(QueryEntry entry) {
        return new UserRights(this, entry.owner()).computeCeilings().restrictLimits(entry.limits());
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

    /** Returns the last failure of each dropped query whose output has yet to be completed. */
    public List<QueryFailure> listIncompleteDrops() {
        return failures.stream()
                .filter(QueryFailure::delaysRemoval)
                .filter(failure -> findFailure(failure.topic()).orElseThrow().equals(failure))
                .toList();
    }

    /** Returns true if {@code entry} is suspended because its topic lacked replicas. The leader then resumes it. */
    public boolean awaitsReplicas(QueryEntry entry) {
        return findFailure(entry.topic())
                .filter(failure -> failure.reason().equals(entry.suspension())
                        && !failure.stalledWriterIds().isEmpty())
                .isPresent();
    }

    /** Returns the failure because of which {@code entry} runs in a dataflow of its own, or is about to. */
    public Optional<QueryFailure> findIsolation(QueryEntry entry) {
        return findFailure(entry.topic())
                .filter(QueryFailure::causesIsolation)
                .filter(failure -> entry.isSuspended()
                        ? failure.reason().equals(entry.suspension())
                        : entry.outputStartNanos() <= Math.max(failure.startNanos(), failure.computeEndNanos())
                                && !Objects.requireNonNull(dataflows.get(entry.dataflowId()))
                                        .primary());
    }

    /** Returns true if {@code dataflow} runs an isolated query, and so takes no other. */
    public boolean isolatesQuery(DataflowEntry dataflow) {
        return !dataflow.primary()
                && listQueries(dataflow.id()).stream()
                        .anyMatch(entry -> findIsolation(entry).isPresent());
    }

    /** Returns {@link QueryFailure#computeEarliestSharingNanos} for the query that writes {@code topic}. */
    public long findEarliestSharingNanos(String topic) {
        return findFailure(topic).map(QueryFailure::computeEarliestSharingNanos).orElse(Long.MIN_VALUE);
    }

    /** Returns the time before which the definition that writes {@code topic} must not end, because a failure has left it partial. */
    public long findEarliestEndNanos(String topic) {
        return findFailure(topic).map(QueryFailure::computeEndNanos).orElse(Long.MIN_VALUE);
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
        int automaticCount = getAutomaticTaskDemand(dataflow);
        // A pass for side outputs only reads, and starts during a backlog, when the workers have least to spare.
        return findParallelism(dataflow)
                .map(count -> dataflow.isSideOutputPass() ? Math.min(count, automaticCount) : count)
                .orElse(automaticCount);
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
                        dataflow.proposeGeneration().countShards());
    }

    /** Returns the stream called {@code name}, which must exist. */
    public StreamEntry getStream(String name) {
        return Objects.requireNonNull(streams.get(name), name);
    }

    /** Returns the entry of a {@code table} that a plan joins, also if that has been dropped. */
    public ReferenceEntry getReference(ReferenceTable table) {
        return Objects.requireNonNull(references.get(table.name()), table.name());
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

    /** Returns true if {@code generation} is the latest of its dataflow and may write, or is the number of one of its promoted owners. */
    public boolean isActive(int dataflowId, int generation) {
        DataflowEntry dataflow = dataflows.get(dataflowId);
        Generation latest = dataflow == null ? null : dataflow.generation();
        return latest != null
                && latest.active()
                && (latest.number() == generation
                        || latest.replication().ownerNumbers().containsValue(generation));
    }

    /** Returns the copy of {@code task} that has {@code number}, if that should run. */
    public Optional<TaskCopy> findTaskCopy(int dataflowId, int number, int task) {
        return findRunningGeneration(dataflowId, number, task).stream()
                .flatMap(generation -> generation.listTaskCopies().stream())
                .filter(copy -> copy.number() == number && copy.task() == task)
                .findFirst();
    }

    /** Returns the active generation or the standby in which the copy of {@code task} that has {@code number} should run. */
    public Optional<Generation> findRunningGeneration(int dataflowId, int number, int task) {
        return Stream.ofNullable(dataflows.get(dataflowId))
                .flatMap(dataflow -> dataflow.listRunningGenerations().stream())
                .filter(generation -> generation.listTaskCopies().stream()
                        .anyMatch(copy -> copy.number() == number && copy.task() == task))
                .findFirst();
    }

    /** Counts the workers that have tasks, or had them before a generation change that is in progress. */
    public int countAssignedWorkers() {
        return (int) dataflows.values().stream()
                .flatMap(dataflow -> Stream.ofNullable(dataflow.generation()))
                .flatMap(generation -> Stream.concat(Stream.of(generation), generation.standbys().stream()))
                .flatMap(copy -> copy.listTaskCopies().stream())
                .map(copy -> copy.slot().workerId())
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

    /** Returns the event times at which the plan of a dataflow changes. */
    public NavigableSet<Long> listCutTimes(int dataflowId) {
        List<QueryEntry> entries = listQueries(dataflowId);
        NavigableSet<Long> times = new TreeSet<>();
        for (QueryEntry entry : entries) {
            times.add(entry.getEntryNanos());
            times.add(entry.outputStartNanos());
            times.add(entry.endNanos());
        }
        listMerges(dataflowId).forEach(merge -> times.add(merge.timeNanos()));
        getPlan(dataflowId).versions().forEach(plan -> times.add(plan.startNanos()));
        return times;
    }

    /** Returns the time of the pending merge or planned switch that a dataflow must not pass, or {@code Long.MAX_VALUE}. */
    public long findStopNanos(int dataflowId) {
        return queries.values().stream()
                .filter(entry -> entry.getPlannedSwitchNanos() < Long.MAX_VALUE)
                .filter(entry -> entry.dataflowId() == dataflowId
                        || QueryLineage.of(this, entry).getLastWriter().dataflowId() == dataflowId)
                .mapToLong(QueryEntry::getPlannedSwitchNanos)
                .reduce(findPendingMergeNanos(dataflowId), Math::min);
    }

    private long findPendingMergeNanos(int dataflowId) {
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

    /** Returns the time from which its dataflow computes {@code entry} after a recovery at {@code checkpointNanos}. That of a merging query is its merge. */
    public long findRecoveryNanos(QueryEntry entry, long checkpointNanos) {
        return listMerges(entry.dataflowId()).stream()
                .filter(merge -> merge.sourceId() == entry.query().cohort())
                .mapToLong(Merge::timeNanos)
                .reduce(checkpointNanos, Math::max);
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

    /** Returns true if {@code dataflow} rebuilds the state of a replacement, and has the output of no query. */
    public boolean onlyRebuilds(DataflowEntry dataflow) {
        List<QueryEntry> entries = listQueries(dataflow.id());
        return !dataflow.primary() && !entries.isEmpty() && entries.stream().noneMatch(QueryEntry::hasOutput);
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
