package io.bullpen.session.status;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.cluster.control.QueryFigures;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.lifecycle.access.QueryCeilings;
import io.bullpen.lifecycle.lookup.QueryBindings;
import io.bullpen.lifecycle.query.FirstWindow;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.Ceilings;
import io.bullpen.runtime.stateless.DroppedRows;
import io.bullpen.sql.SqlScript;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one query: that of its dataflow, unless the query is suspended, has failed or is catching up. */
public record QueryProgress(Catalog catalog, QueryEntry entry, DataflowProgress progress) {
    public String formatState() {
        if (isIsolated()) {
            return "isolated";
        }
        if (entry.isSuspended()) {
            return hasFailed() ? "failed" : "suspended";
        }
        return isCatchingUp() ? "catching-up" : StatusViews.formatConstant(progress.getState());
    }

    /** Returns what holds the output and which rows are missing from it, or null if there is nothing to report. */
    public @Nullable String explainState() {
        String detail = Stream.of(
                        Stream.ofNullable(explainDelay()),
                        progress.describeExcludedRecords().stream(),
                        describeOutdatedPlan(),
                        describeOutdatedColumns(),
                        describeMissingResults(),
                        describeDroppedRows())
                .flatMap(Function.identity())
                .collect(Collectors.joining("; "));
        return detail.isEmpty() ? null : detail;
    }

    /** Returns phrases, with the query as their implied subject, about results that a running query does not produce. */
    Stream<String> describeMissingResults() {
        int queryId = entry.query().id();
        Optional<String> firstWindow = FirstWindow.findDelayed(entry.query())
                .filter(first -> !entry.isSuspended()
                        && Math.max(progress.getCommittedNanos(), entry.outputStartNanos()) < first.endNanos())
                .filter(_ -> progress.getCommittedNanos() != Long.MIN_VALUE)
                .map(FirstWindow::explainDelay);
        Optional<String> errors = progress.tasks().stream()
                .flatMap(task -> Stream.ofNullable(task.recentErrors().get(queryId)))
                .findFirst()
                .map(reason -> "has lost %d rows to evaluation errors such as %s, which the error topic lists"
                        .formatted(progress.countErrors(queryId), reason));
        return Stream.concat(firstWindow.stream(), errors.stream());
    }

    private Stream<String> describeOutdatedPlan() {
        if (!entry.isCurrent()) {
            return Stream.empty();
        }
        if (QueryBindings.isOutdated(catalog, entry)) {
            return Stream.of(
                    "runs an outdated plan, whose results can differ from those of its SQL; run CREATE OR REPLACE QUERY");
        }
        return hasOutdatedPredecessor()
                ? Stream.of("runs an outdated plan until its new definition applies")
                : Stream.empty();
    }

    private Stream<String> describeOutdatedColumns() {
        LogicalPlan plan = entry.query().plan();
        return plan.getStreams().stream()
                .flatMap(table -> OutdatedColumns.listNames(catalog.getStream(table.name()), plan).stream()
                        .map(name ->
                                "reads the computed column %s.%s, which may keep the outdated results of an earlier release; add it again under another name"
                                        .formatted(table.name(), name)));
    }

    private boolean hasOutdatedPredecessor() {
        long committedNanos = progress.getCommittedNanos();
        // Finding the lineage scans all queries, so it is skipped unless a switch is pending.
        return entry.firstVersionId() != entry.query().id()
                && committedNanos < entry.outputStartNanos()
                && QueryLineage.of(catalog, entry).listWriters().stream()
                        .anyMatch(writer ->
                                committedNanos < writer.endNanos() && QueryBindings.isOutdated(catalog, writer));
    }

    /** Returns true if the query has left the shared dataflow because of its cost, and nothing else holds its output. */
    boolean isIsolated() {
        return catalog.findIsolation(entry).isPresent()
                && (entry.isSuspended()
                        || switch (progress.getState()) {
                            case STARTING, RUNNING, STALLED -> true;
                            case RECOVERING, FAILING, FAILED -> false;
                        });
    }

    private boolean hasFailed() {
        return catalog.findFailure(entry.topic())
                .filter(failure -> failure.reason().equals(entry.suspension()))
                .isPresent();
    }

    boolean isCatchingUp() {
        return !progress.dataflow().primary() && progress.getState() == DataflowProgress.State.RUNNING;
    }

    QueryFigures getFigures() {
        return progress.status().figuresByQuery().getOrDefault(entry.query().id(), QueryFigures.UNKNOWN);
    }

    /** The output of a suspended query has ended, although its dataflow continues. */
    long getCommittedNanos() {
        return Math.min(progress.getCommittedNanos(), entry.isSuspended() ? entry.endNanos() : Long.MAX_VALUE);
    }

    /** Returns null for a suspended query, whose output does not follow that of its dataflow. */
    @Nullable
    Long computeLatencyMillis() {
        return entry.isSuspended() ? null : progress.computeLatencyMillis();
    }

    /** Returns {@code prefix} and the reason of a failure or suspension, with the statement that ends it. */
    Optional<Problem> findSuspension(String prefix) {
        String statement = "ALTER QUERY %s RESUME"
                .formatted(SqlScript.quoteIdentifier(entry.query().name()));
        return Optional.ofNullable(entry.suspension())
                .map(reason -> Stream.of("'max-state'", "'max-output-rate'")
                        .filter(option -> !hasFailed() && reason.contains(option))
                        .findFirst()
                        .map(option -> new QueryCeilings(catalog, entry.owner()).getCeiling(option.replace("'", ""))
                                        == Ceilings.UNLIMITED
                                ? new Problem(
                                        prefix + reason + "; replace the query, or continue it without that limit",
                                        "%s WITH (%s = 'unlimited')".formatted(statement, option))
                                : new Problem(
                                        prefix + reason
                                                + "; replace the query, or raise that limit within the ceiling of its owner in SHOW ROLES, and run",
                                        statement))
                        .orElseGet(() ->
                                new Problem(prefix + reason + "; drop the query, or correct that and run", statement)));
    }

    private @Nullable String explainDelay() {
        if (isIsolated()) {
            return describeIsolation();
        }
        if (entry.isSuspended()) {
            String time = entry.hasOutput()
                    ? "at " + StatusViews.formatTime(entry.endNanos(), "the beginning")
                    : "before the new definition applied";
            return findSuspension(hasFailed() ? "" : "suspended %s because ".formatted(time))
                    .orElseThrow()
                    .formatText();
        }
        if (entry.isRebuilding() && isCatchingUp()) {
            return "the previous definition has the output while the new one rebuilds its state; it "
                    + describeCatchUp();
        }
        return isCatchingUp()
                ? describeCatchUp()
                : progress.findProblem().map(Problem::formatText).orElse(null);
    }

    String describeIsolation() {
        return catalog.findIsolation(entry).orElseThrow().reason()
                + "; it runs on spare capacity, and rejoins them when it keeps up"
                + (isCatchingUp() ? "; it " + describeCatchUp() : "");
    }

    String describeCatchUp() {
        List<TaskStatus.PartitionStatus> partitions = progress.listPartitions();
        long readCount = partitions.stream()
                        .mapToLong(TaskStatus.PartitionStatus::nextOffset)
                        .sum()
                - progress.dataflow().startPoints().stream()
                        .mapToLong(SourcePoint::offset)
                        .sum();
        long totalCount = readCount
                + partitions.stream().mapToLong(DataflowProgress::computeLag).sum();
        return "has read %d of %d records (%d%%)"
                .formatted(readCount, totalCount, 100 * readCount / Math.max(1, totalCount));
    }

    private Stream<String> describeDroppedRows() {
        return progress.tasks().stream()
                .flatMap(task -> task
                        .diagnostics()
                        .droppedRows()
                        .getOrDefault(entry.query().id(), List.of())
                        .stream())
                .collect(Collectors.toMap(DroppedRows::table, dropped -> dropped, DroppedRows::add, TreeMap::new))
                .values()
                .stream()
                .map(dropped -> "the join with %s has dropped %d rows, with keys such as %s"
                        .formatted(dropped.table(), dropped.rowCount(), String.join(", ", dropped.sampleKeys())));
    }
}
