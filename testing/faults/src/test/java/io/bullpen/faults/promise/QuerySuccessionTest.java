package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.bullpen.faults.fixture.SuccessionFixture;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class QuerySuccessionTest extends SuccessionFixture {
    private static final String RECENT_TOTALS = TOTALS.replace("ROWS UNBOUNDED", "RANGE INTERVAL '1' HOUR");
    private static final String HOPS = """
            SELECT name, window_end, COUNT(*) AS total
            FROM HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '12' SECOND)
            GROUP BY name, window_start, window_end""";

    /** With {@code key}, the other query has the operator that the union needs, but not its call. */
    @ParameterizedTest
    @ValueSource(strings = {"single", "key"})
    void rebuildsAnOperatorWhosePlacementAUnionChanges(String otherPartitioning) {
        String averages =
                "SELECT name, EMA(SECOND(event_time), 0.1) OVER (PARTITION BY name ORDER BY event_time) AS mean FROM events";
        execute("CREATE QUERY unrelated WITH ('partitioning' = '%s') AS %s".formatted(otherPartitioning, TOTALS));
        execute("CREATE QUERY actual AS " + averages);
        runFeed(5000);

        replaceQuery("WITH a AS (%s) SELECT * FROM a WHERE mean > 5 UNION ALL SELECT * FROM a WHERE mean <= 5"
                .formatted(averages));
        runFeed(15_000);

        assertOutputIsCurrent("unrelated");
        assertOutputIsCurrent("actual");
        assertOutputEqualsReference();
        assertThat(readResults("actual")).hasSameSizeAs(readResults("unrelated"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresSavedStateIntoReorderedOrFewerBranches(boolean keepsBoth) {
        String first = TOTALS.replace("COUNT", "-COUNT") + " WHERE SECOND(event_time) < 100";
        String replacement = keepsBoth ? TOTALS + " UNION ALL " + first : TOTALS;
        execute("CREATE QUERY expected WITH ('partitioning' = 'single') AS " + TOTALS);
        execute("CREATE QUERY actual AS " + first + " UNION ALL " + TOTALS);
        runFeed(5000);
        suspendQuery();
        runFeed(3000);
        expireEvents(10);

        replaceQuery(replacement);
        runFeed(10_000);
        simulator.runFor(2000);

        assertThat(readResults("actual")).filteredOn(row -> !row.contains("-")).isEqualTo(readResults("expected"));
    }

    static Stream<Arguments> listWindowChanges() {
        return Stream.of(false, true)
                .flatMap(fails -> Stream.of(
                        Arguments.of(
                                List.of(formatJoin(ROWS, formatBars(20), 0)),
                                List.of(formatJoin(ROWS, formatBars(5), 0)),
                                fails),
                        Arguments.of(
                                List.of(formatBars(1), formatBars(20)), List.of(formatBars(1), formatBars(5)), fails),
                        Arguments.of(List.of(ROWS, formatBars(20)), List.of(formatBars(20), ROWS), fails),
                        Arguments.of(List.of(formatBars(1)), List.of(formatBars(20)), fails)));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listWindowChanges")
    void changesTheWindowsOfAStoppedQueryWithoutGapOrDuplicate(
            List<String> oldBranches, List<String> newBranches, boolean fails) {
        execute("CREATE QUERY actual AS " + formatUnion(oldBranches.toArray(String[]::new)));
        runFeed(3000);
        runFeedUntilSecond(31);
        if (fails) {
            failQuery();
        } else {
            suspendQuery();
        }
        runFeed(3000);

        replaceQuery(formatUnion(newBranches.toArray(String[]::new)));

        assertEachRowHasOneResult(newBranches.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void omitsNoWindowThatAJoinHolds(boolean resets) {
        String sql = formatUnion(formatJoin(formatBars(10), ROWS, 3));
        execute("CREATE QUERY actual AS " + sql);
        runFeed(5000);

        if (resets) {
            resetQuery(sql);
        } else {
            replaceQuery(formatUnion(formatJoin(formatBars(5), ROWS, 3)));
        }

        assertEachRowHasOneResult(1);
    }

    @Test
    void refusesToChangeTheJoinDelayOfAnyBranch() {
        execute("CREATE QUERY actual AS " + formatMarkouts(3, 10));
        runFeed(3000);

        for (String sql : List.of(formatMarkouts(1, 10), formatMarkouts(10, 10), formatMarkouts(10, 3))) {
            assertThatThrownBy(() -> replaceQuery(sql)).hasMessageContaining("cannot change the join delay");
        }
        replaceQuery(formatMarkouts(3, 10, 5));

        assertEachRowHasOneResult(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsNoRowFromBeforeAResetAgain(boolean suspended) {
        execute("CREATE QUERY actual AS " + RECENT_TOTALS);
        runFeed(5000);
        if (suspended) {
            suspendQuery();
            runFeed(3000);
            executeWithRetries(RESUME.replace("(", "('start' = 'latest', "));
        } else {
            resetQuery(RECENT_TOTALS);
        }
        runFeed(3000);

        replaceQuery(RECENT_TOTALS.replace("COUNT(*)", "SUM(CHAR_LENGTH(name) - 1)"));

        assertTotalsRestartOnce();
    }

    @Test
    void keepsAResetThatWasPendingAtASuspension() {
        String totals = "SELECT name, COUNT(*) OVER (PARTITION BY name ORDER BY result_time) AS total FROM (%s)"
                .formatted(formatBars(10));
        execute("CREATE QUERY actual WITH ('max-state' = '1 MB') AS " + totals);
        runFeed(12_000);
        runFeedUntilSecond(31);
        resetQuery(totals);
        exceedStateLimit();

        executeWithRetries(RESUME);

        assertTotalsRestartOnce();
    }

    @Test
    void resumesAtTheSuspensionAfterTwoPendingReplacements() {
        execute("CREATE QUERY expected WITH ('partitioning' = 'single') AS " + HOPS);
        execute("CREATE QUERY actual WITH ('max-state' = '1 MB') AS " + HOPS);
        runFeed(5000);
        String replacement = HOPS.replace("COUNT(*)", "COUNT(UPPER(name))");
        replaceQuery(replacement.replace("total", "renamed"));
        runFeed(2000);
        replaceQuery(replacement);
        exceedStateLimit();

        executeWithRetries(RESUME);
        runFeed(20_000);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.actual")).isEqualTo(countRecords("bullpen.results.expected"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void succeedsAQueryThatWasSuspendedOnAnIdleStream(boolean resets) {
        execute("CREATE QUERY actual AS " + TOTALS);
        runFeed(5000);
        simulator.runFor(2000);
        lowerLimits();
        assertThat(simulator.runUntil(this::isSuspended, 5000)).isTrue();

        if (resets) {
            executeWithRetries(RESUME.replace("(", "('start' = 'latest', "));
            assertTotalsRestartOnce();
        } else {
            replaceQuery(TOTALS.replace("COUNT(*)", "SUM(CHAR_LENGTH(name) - 1)"));
            assertThat(listTotalsAfterBreaks()).isEmpty();
        }
    }

    @Test
    void refusesToChangeTheGapOfSessions() {
        String sessions = """
                SELECT name, COUNT(*) AS total
                FROM SESSION(TABLE events PARTITION BY name, DESCRIPTOR(event_time), INTERVAL '5' SECOND)
                GROUP BY name, window_start, window_end""";
        execute("CREATE QUERY actual AS " + sessions);
        runFeed(3000);

        for (String sql : List.of(sessions.replace("'5'", "'2'"), sessions.replace("'5'", "'9'"), TOTALS, HOPS)) {
            assertThatThrownBy(() -> replaceQuery(sql)).hasMessageContaining("cannot change the session gap");
        }
        replaceQuery(sessions.replace("COUNT(*)", "MAX(name)"));
        resetQuery(TOTALS);
    }

    @Test
    void refusesToChangeWhichRowsFormASession() {
        String sessions = """
                SELECT COUNT(*) AS total
                FROM SESSION(TABLE events PARTITION BY name, DESCRIPTOR(event_time), INTERVAL '5' SECOND)
                GROUP BY name, window_start, window_end""";
        execute("CREATE QUERY actual AS " + sessions);
        runFeed(3000);

        for (String sql : List.of(
                sessions.replace(" PARTITION BY name", "").replace("BY name, ", "BY "),
                "WITH some_events AS (SELECT * FROM events WHERE EXTRACT(SECOND FROM event_time) < 30) "
                        + sessions.replace("TABLE events", "TABLE some_events"))) {
            assertThatThrownBy(() -> replaceQuery(sql)).hasMessageContaining("keys or the filters of its sessions");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void repeatsNoRowWhenAResetLengthensTheJoinDelay(int oldDelaySeconds) {
        execute("CREATE QUERY actual AS " + formatMarkouts(oldDelaySeconds));
        runFeed(5000);

        resetQuery(formatMarkouts(5));

        assertEachRowHasOneResult(1);
    }

    @Test
    void omitsNoRowWhenAResetShortensTheJoinDelay() {
        execute("CREATE QUERY actual AS " + formatMarkouts(5));
        runFeed(8000);

        assertThatThrownBy(() -> resetQuery(formatMarkouts(2))).hasMessageContaining("would be omitted");

        assertEachRowHasOneResult(1);
    }

    @Test
    void refusesToExchangeTheJoinDelaysOfBranches() {
        execute("CREATE QUERY actual AS " + formatMarkouts(3, 10));
        runFeed(12_000);
        String exchanged = exchangeBranchLabels(formatMarkouts(3, 10));

        assertThatThrownBy(() -> replaceQuery(exchanged)).hasMessageContaining("cannot change several branches");
        assertThatThrownBy(() -> resetQuery(exchanged)).hasMessageContaining("cannot change several branches");
        replaceQuery(formatMarkouts(3, 10).replace("AS branch,", "AS branch, UPPER(name) AS code,"));
        replaceQuery(formatMarkouts(3, 10).replace("AS branch,", "AS branch, LOWER(name) AS code,"));

        assertEachRowHasOneResult(2);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 3", "true, 3"})
    void exchangesTheWindowsOfBranchesAtACommonBoundary(boolean suspended, int delaySeconds) {
        String sql = formatUnion(
                formatJoin(formatBars(1), ROWS, delaySeconds), formatJoin(formatBars(20), ROWS, delaySeconds));
        execute("CREATE QUERY actual AS " + sql);
        runFeed(8000);
        runFeedUntilSecond(31);
        if (suspended) {
            suspendQuery();
        }

        replaceQuery(exchangeBranchLabels(sql));

        assertEachRowHasOneResult(2);
    }

    /** Only the window size distinguishes the branches, so each delay would get the windows of the other. */
    @Test
    void refusesToExchangeTheWindowsOfBranchesWithDifferentDelays() {
        BiFunction<Integer, Integer, String> formatBranches =
                (firstSeconds, secondSeconds) -> formatJoin(formatBars(firstSeconds), ROWS, 2) + " UNION ALL "
                        + formatJoin(formatBars(secondSeconds), ROWS, 10);
        execute("CREATE QUERY actual AS " + formatBranches.apply(1, 4));
        runFeed(20_000);

        Throwable refusal = catchThrowable(() -> replaceQuery(formatBranches.apply(4, 1)));
        runFeed(40_000);

        assertThat(readResults("actual")).doesNotHaveDuplicates();
        assertThat(refusal).hasMessageContaining("cannot change several branches");
        replaceQuery(formatBranches.apply(2, 4));
    }

    @Test
    void changesTheWindowsOfTwoBranchesBesideAnUnchangedDelayedOne() {
        String delayed = formatJoin(formatBars(2), ROWS, 1);
        execute("CREATE QUERY actual AS " + formatUnion(formatBars(1), formatBars(4), delayed));
        runFeed(10_000);

        replaceQuery(formatUnion(formatBars(2), formatBars(8), delayed));

        assertEachRowHasOneResult(3);
    }

    @Test
    void refusesAResetWhoseLongerJoinDelayWouldRepeatRows() {
        execute("CREATE QUERY actual AS " + formatMarkouts(3, 10));
        runFeed(3000);

        assertThatThrownBy(() -> resetQuery(formatMarkouts(5, 10))).hasMessageContaining("would be repeated");

        assertEachRowHasOneResult(2);
    }

    @Test
    void reachesADeferredSwitchAlthoughTheOldDefinitionExceedsTheLimits() {
        execute("CREATE QUERY actual WITH ('max-output-rate' = '2') AS " + formatUnion(ROWS));
        runFeedUntilSuspended();
        runFeed(3000);

        executeWithRetries("CREATE OR REPLACE QUERY actual AS " + formatUnion(formatBars(20)));

        assertEachRowHasOneResult(1);
    }

    @Test
    void refusesToChangeAJoinOrUnionBelowASession() {
        String all = "SELECT name AS k, 1 AS amount, event_time FROM events";
        execute("CREATE TABLE names (name VARCHAR PRIMARY KEY, lot INT)");
        execute("CREATE QUERY actual AS " + formatSessions(all));

        assertThatThrownBy(() -> replaceQuery(formatSessions(all + " JOIN names USING (name)")))
                .hasMessageContaining("of its sessions");
        replaceQuery(formatSessions(all.replace("1 AS", "lot AS") + " LEFT JOIN names USING (name)"));

        resetQuery(formatSessions(all + " UNION ALL " + all));
        assertThatThrownBy(() -> replaceQuery(formatSessions(all + " UNION ALL " + all.replace("name", "UPPER(name)"))))
                .hasMessageContaining("of its sessions");
        replaceQuery(formatSessions(all + " UNION ALL " + all.replace("1 AS", "2 AS")));
    }

    @Test
    void acceptsUnchangedSessionsOverAJoinAfterAnAddedColumn() {
        String joined = formatSessions("SELECT l.name AS k, 1 AS amount, l.event_time FROM events l ASOF JOIN events r"
                + " ON l.name = r.name AND l.event_time > r.event_time WHERE l.name >= r.name");
        execute("CREATE QUERY actual AS " + joined);
        execute("ALTER TABLE events ADD COLUMN unused BIGINT");

        replaceQuery(joined.replace("1 AS", "r.unused AS"));

        assertThatThrownBy(() -> replaceQuery(joined.replace("WHERE", "TOLERANCE INTERVAL '1' SECOND WHERE")))
                .hasMessageContaining("of its sessions");
    }

    private static String formatMarkouts(int... delaySeconds) {
        return formatUnion(IntStream.of(delaySeconds)
                .mapToObj(delay -> formatJoin(ROWS, ROWS, delay))
                .toArray(String[]::new));
    }

    private static String exchangeBranchLabels(String union) {
        return union.replace("1 AS branch", "0 AS branch").replaceFirst("0 AS branch", "1 AS branch");
    }

    private void exceedStateLimit() {
        IntStream.range(0, 300).forEach(key -> appendEvent(key % 2, key + "x".repeat(10_000), 0));
        runFeedUntilSuspended();
        runFeed(2000);
    }

    private void assertTotalsRestartOnce() {
        assertThat(listTotalsAfterBreaks()).containsExactly(1);
    }

    /** Continues the feed, and returns the totals of one key that do not exceed the previous total by 1. */
    private List<Integer> listTotalsAfterBreaks() {
        runFeed(25_000);
        assertOutputIsCurrent("actual");
        assertOutputEqualsReference();
        List<Integer> totals = readValues("bullpen.results.actual").stream()
                .filter(row -> row.contains("\"k0\""))
                .map(row -> Integer.valueOf(getField(row, "total")))
                .toList();
        return IntStream.range(1, totals.size())
                .filter(index -> totals.get(index) != totals.get(index - 1) + 1)
                .mapToObj(totals::get)
                .toList();
    }

    private static String formatSessions(String input) {
        return """
                WITH x AS (%s) SELECT k, SUM(amount) AS total
                FROM SESSION(TABLE x PARTITION BY k, DESCRIPTOR(event_time), INTERVAL '5' SECOND)
                GROUP BY k, window_start, window_end""".formatted(input);
    }
}
