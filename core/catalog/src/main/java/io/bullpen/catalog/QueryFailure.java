package io.bullpen.catalog;

import io.bullpen.data.Position;
import io.bullpen.data.Stored;
import io.bullpen.plan.physical.StandingQuery;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * The failure of one query, which suspends it at its dataflow's last checkpoint. Its outputs can be committed beyond that,
 * so a later version skips what they have.
 *
 * @param reason equals the {@link QueryEntry#suspension} of the query
 * @param startNanos the time of the suspension
 * @param lastVersionId the newest version of the query when it failed
 * @param topicDeleted true if the results of these versions are gone, so that the next one starts a new topic
 * @param positions for each output from the error output on, the position below which it is committed
 * @param plannedEndNanos the end that the version with the output had before it failed
 * @param intermediateEnds by ID, the ends that the versions between that one and the current one had
 * @param reported true if a statement has failed because of it, so that the next one tries to complete the output again
 * @param followsDrop true if the query was dropped before it failed. It is {@code reported} once no attempt is due any more.
 * @param stalledWriterIds the writers whose last transactions may not have ended in the topic
 */
@Stored("QueryFailure")
public record QueryFailure(
        @Stored("topic") String topic,
        @Stored("reason") String reason,
        @Stored("startNanos") long startNanos,
        @Stored("lastVersionId") int lastVersionId,
        @Stored("topicDeleted") boolean topicDeleted,
        @Stored("positions") List<Position> positions,

        @Stored(value = "plannedEndNanos", defaultJson = "" + QueryEntry.NO_END)
        long plannedEndNanos,

        @Stored(value = "intermediateEnds", defaultJson = "{}")
        SortedMap<Integer, Long> intermediateEnds,

        @Stored(value = "reported", defaultJson = "false") boolean reported,

        @Stored(value = "followsDrop", defaultJson = "false")
        boolean followsDrop,

        @Stored(value = "stalledWriterIds", defaultJson = "[]")
        List<String> stalledWriterIds)
        implements CatalogChange {
    /** Stored reasons begin with it. */
    private static final String ISOLATION_PREFIX = "isolated from the other queries because ";

    /** Describes the deletion of a topic in which the suspended {@code writer} had committed all of its output. */
    public static QueryFailure ofDeletedTopic(QueryEntry writer, int lastVersionId) {
        return new QueryFailure(
                writer.topic(),
                formatDeletionReason(writer.topic()),
                writer.endNanos(),
                lastVersionId,
                /* topicDeleted= */ true,
                Collections.nCopies(
                        writer.query().partitionCount() - StandingQuery.ERROR_OUTPUT,
                        Position.atTime(writer.endNanos())),
                QueryEntry.NO_END,
                Collections.emptySortedMap(),
                /* reported= */ false,
                /* followsDrop= */ false,
                /* stalledWriterIds= */ List.of());
    }

    public static String formatDeletionReason(String topic) {
        return "its topic %s was deleted".formatted(topic);
    }

    /** Returns the reason of a failure after which the leader resumes the query in a dataflow of its own. */
    public static String formatIsolationReason(String cause) {
        return ISOLATION_PREFIX + cause;
    }

    /** Returns true if the query is healthy, but has delayed the other queries of its dataflow. */
    public boolean causesIsolation() {
        return reason.startsWith(ISOLATION_PREFIX);
    }

    public QueryFailure markTopicDeleted() {
        return copyWith(/* newTopicDeleted= */ true, positions, reported, stalledWriterIds);
    }

    public QueryFailure markReported() {
        return copyWith(topicDeleted, positions, /* newReported= */ true, stalledWriterIds);
    }

    public QueryFailure withStalledWriters(List<String> writerIds) {
        return copyWith(topicDeleted, positions, reported, writerIds);
    }

    QueryFailure resetPositions() {
        return copyWith(
                topicDeleted, Collections.nCopies(positions.size(), Position.BEGINNING), reported, stalledWriterIds);
    }

    private QueryFailure copyWith(
            boolean newTopicDeleted, List<Position> newPositions, boolean newReported, List<String> newWriterIds) {
        return new QueryFailure(
                topic,
                reason,
                startNanos,
                lastVersionId,
                newTopicDeleted,
                newPositions,
                plannedEndNanos,
                intermediateEnds,
                newReported,
                followsDrop,
                newWriterIds);
    }

    /** Returns true if the leader must complete the output, because no statement can name the dropped query. */
    public boolean delaysRemoval() {
        return followsDrop && !reported && !topicDeleted && hasPartialResults();
    }

    /** Returns true if version {@code queryId} may have committed rows as a replacement, although the failure has withdrawn its output. */
    public boolean interruptsVersion(int queryId) {
        return plannedEndNanos < computeEndNanos()
                && (queryId == lastVersionId || intermediateEnds.containsKey(queryId));
    }

    /** Returns true if the partitions of the result topic do not end at one event time. */
    public boolean hasPartialResults() {
        List<Position> ends = positions.stream()
                .skip(-StandingQuery.ERROR_OUTPUT)
                .map(position -> Position.max(position, Position.atTime(startNanos)))
                .distinct()
                .toList();
        return ends.size() > 1 || ends.stream().anyMatch(end -> end.roundUpToTime() > end.timeNanos());
    }

    public Position getPosition(int output) {
        return positions.get(output - StandingQuery.ERROR_OUTPUT);
    }

    /**
     * Returns true if version {@code queryId} must skip its rows of the step up to {@code end}. The output of a later
     * version with another plan can start before the suspension, and no failed version has written those rows.
     */
    public boolean coversStep(int queryId, int output, Position end) {
        return !end.isAbove(getPosition(output))
                && (queryId <= lastVersionId || end.isAbove(Position.atTime(startNanos)));
    }

    /** Returns the positions that no step may span. */
    List<Position> listBoundaries() {
        return Stream.concat(Stream.of(Position.atTime(startNanos)), positions.stream())
                .toList();
    }

    /**
     * Returns the boundaries within the output of {@code version}. If that needs whole timestamps and a
     * position is inside one, it has another plan than the failed version, and writes all of its rows of that time.
     */
    public List<Position> listBoundaries(QueryEntry version) {
        boolean wholeTimestamps = version.query().plan().getTimeRequirements().requiresWholeTimestamps();
        return listBoundaries().stream()
                .filter(position ->
                        version.outputStartNanos() <= position.timeNanos() && position.timeNanos() < version.endNanos())
                .map(position -> wholeTimestamps ? Position.atTime(position.timeNanos()) : position)
                .toList();
    }

    /**
     * Returns a time above the positions that are inside a timestamp. Steps must divide that timestamp again, so the query
     * shares no dataflow with a RANGE frame below this time.
     */
    public long computeEarliestSharingNanos() {
        return positions.stream()
                .filter(position -> position.roundUpToTime() > position.timeNanos())
                .mapToLong(Position::roundUpToTime)
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /** Returns the first of {@code intermediateEnds} above {@code timeNanos}. */
    public Optional<Map.Entry<Integer, Long>> findIntermediateEnd(long timeNanos) {
        return intermediateEnds.entrySet().stream()
                .filter(end -> end.getValue() > timeNanos)
                .min(Map.Entry.comparingByValue());
    }

    /** Returns true if a replacement was to take effect at {@code timeNanos} before the failure. */
    public boolean isPlannedSwitch(long timeNanos) {
        return timeNanos == plannedEndNanos || intermediateEnds.containsValue(timeNanos);
    }

    /** Returns a time above all committed output. */
    public long computeEndNanos() {
        return Collections.max(positions).roundUpToTime();
    }
}
