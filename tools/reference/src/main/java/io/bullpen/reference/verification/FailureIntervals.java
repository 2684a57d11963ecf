package io.bullpen.reference.verification;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CutTimes;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.QueryState.Event;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.reference.expression.TimeValues;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The intervals in which failed queries had committed output beyond their suspensions. The version that resumes computes
 * those rows again, and writes only the missing ones.
 */
record FailureIntervals(Catalog catalog) {
    /** The error record of a window result has a time just before the window's end. */
    private static final long WINDOW_TIME_NANOS = 1_000_000_000;

    /** Returns why the topic of {@code query} cannot be compared, if a failure has left it without some of its rows. */
    Optional<String> explainOmission(QueryVersions query) {
        return catalog.failures().stream()
                .filter(failure -> failure.topic().equals(query.getTopic())
                        && failure.lastVersionId()
                                >= query.entries().getFirst().query().id())
                .filter(failure -> failure.topicDeleted() || !isRepeated(failure, query))
                .findFirst()
                .map(failure -> "Query \"%s\" was not compared: it lacks results since it failed, because %s."
                        .formatted(query.getName(), failure.reason()));
    }

    /** Returns the failure that left results after the end of {@code entry} in some partitions, if no version has completed them. */
    Optional<QueryFailure> findPartialFailure(QueryVersions query, QueryEntry entry) {
        List<QueryEntry> writers = new QueryLineage(query.entries()).listWriters();
        int index = writers.indexOf(entry);
        Optional<QueryEntry> next = writers.stream().skip(index + 1L).findFirst();
        int nextId = next.map(writer -> writer.query().id()).orElse(Integer.MAX_VALUE);
        long nextStartNanos = next.map(QueryEntry::outputStartNanos).orElse(Long.MAX_VALUE);
        return findLastFailure(entry.topic(), failure -> failure.lastVersionId() < nextId)
                .filter(failure -> index >= 0
                        && entry.endNanos() < failure.computeEndNanos()
                        && failure.computeEndNanos() <= nextStartNanos);
    }

    /** Returns the replacements that had the output between {@code minNanos} and the end of {@code failure}, each with that interval. */
    static List<QueryEntry> listInterruptedVersions(QueryVersions query, QueryFailure failure, long minNanos) {
        List<QueryEntry> versions = new ArrayList<>();
        long startNanos = Math.max(minNanos, failure.plannedEndNanos());
        while (startNanos < failure.computeEndNanos()) {
            var intermediate = failure.findIntermediateEnd(startNanos);
            Optional<QueryEntry> version = query.entries().reversed().stream()
                    .filter(entry -> !entry.hasOutput() && entry.query().id() <= failure.lastVersionId())
                    .filter(entry -> intermediate.isPresent()
                            ? intermediate.get().getKey() == entry.query().id()
                            : !failure.intermediateEnds()
                                    .containsKey(entry.query().id()))
                    .findFirst();
            if (version.isEmpty()) {
                break;
            }
            long endNanos = Math.min(
                    failure.computeEndNanos(),
                    intermediate.map(Map.Entry::getValue).orElse(Long.MAX_VALUE));
            versions.add(
                    version.get().applyEvent(new Event.TakeOutput(startNanos)).applyEvent(new Event.End(endNanos)));
            startNanos = endNanos;
        }
        return versions;
    }

    /** Returns the failure whose positions tell which rows of {@code entry} were in a topic that has been deleted. */
    Optional<QueryFailure> findDeletion(QueryEntry entry) {
        return findLastFailure(entry.topic(), QueryFailure::topicDeleted)
                .filter(failure -> !catalog.isCompletedBefore(failure, entry));
    }

    private Optional<QueryFailure> findLastFailure(String topic, Predicate<QueryFailure> selector) {
        return catalog.failures().reversed().stream()
                .filter(failure -> failure.topic().equals(topic))
                .filter(selector)
                .findFirst();
    }

    /** Returns true if the topic of {@code older} was deleted before {@code newer} began to write it. */
    boolean isSeparatedByDeletion(QueryEntry older, QueryEntry newer) {
        return catalog.failures().stream()
                .anyMatch(failure -> failure.topicDeleted()
                        && failure.topic().equals(newer.topic())
                        && older.query().id() <= failure.lastVersionId()
                        && failure.lastVersionId() < newer.query().id());
    }

    /** Returns true if an error record of query {@code name} may have the ID of a failed version or of its successor. */
    boolean hasAmbiguousVersion(String name, Instant eventTime) {
        return catalog.failures().stream()
                .anyMatch(failure ->
                        !eventTime.plusNanos(WINDOW_TIME_NANOS).isBefore(TimeValues.toInstant(failure.startNanos()))
                                && eventTime.isBefore(TimeValues.toInstant(failure.computeEndNanos()))
                                && writesTopic(name, failure.topic()));
    }

    private boolean writesTopic(String name, String topic) {
        return catalog.queries().values().stream()
                .anyMatch(entry ->
                        entry.query().name().equals(name) && entry.topic().equals(topic));
    }

    /** Returns true if versions with one plan and equal state have the output throughout the interval of {@code failure}, or to its end or a gap. */
    private static boolean isRepeated(QueryFailure failure, QueryVersions query) {
        Set<LogicalPlan> plans = new HashSet<>();
        Set<Long> historyStarts = new HashSet<>();
        long coveredNanos = failure.startNanos();
        long endNanos = Long.MIN_VALUE;
        for (QueryEntry entry : new QueryLineage(query.entries()).listWriters()) {
            if (entry.outputStartNanos() < failure.computeEndNanos()
                    && entry.endNanos() >= failure.startNanos()
                    && coveredNanos < failure.computeEndNanos()) {
                if (failure.isPlannedSwitch(entry.outputStartNanos())) {
                    // A replacement had taken effect here before the failure.
                    plans.clear();
                    historyStarts.clear();
                }
                endNanos = entry.endNanos();
                plans.add(entry.query().plan());
                historyStarts.add(CutTimes.findReplayStart(
                        entry.query().plan(), entry.query().startNanos(), failure.startNanos()));
                if (entry.outputStartNanos() <= coveredNanos) {
                    coveredNanos = Math.max(coveredNanos, entry.endNanos());
                }
            }
        }
        boolean endsOutput = coveredNanos >= endNanos
                && (failure.plannedEndNanos() >= failure.computeEndNanos()
                        || listInterruptedVersions(query, failure, failure.plannedEndNanos()).stream()
                                .anyMatch(version -> version.endNanos() == failure.computeEndNanos()));
        return plans.size() <= 1
                && historyStarts.size() <= 1
                && (endsOutput || coveredNanos >= failure.computeEndNanos());
    }
}
