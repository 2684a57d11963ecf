package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.SqlState;
import io.bullpen.data.ZoneDatabase;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import java.lang.reflect.Field;
import java.time.Duration;
import java.time.Instant;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replaces a query whose stored windows follow the JDK's rules for a zone that has since abolished its winter time. */
class RevisedZoneTest extends SessionFixture {
    private static final String ZONE = "America/Vancouver";

    /** Simulates a JDK from before the revision, when the zone had the clock changes of Los Angeles. */
    @BeforeEach
    void installOutdatedRules() throws ReflectiveOperationException {
        getCachedRules().put(ZONE, ZoneDatabase.getRules("America/Los_Angeles"));
    }

    @AfterEach
    void removeOutdatedRules() throws ReflectiveOperationException {
        getCachedRules().remove(ZONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "WITH ('state' = 'empty')"})
    void refusesASwitchThatOutdatedRulesWouldDefer(String options) throws InterruptedException {
        Instant cut = Instant.parse("2026-11-12T12:00:00Z");
        QueryEntry stored = storeQuery("DAY", cut);

        assertFails(
                "CREATE OR REPLACE QUERY q %s AS %s".formatted(options, stored.sql()),
                SqlState.FEATURE_NOT_SUPPORTED,
                "before 2027-03-15T07:00:00Z; drop the query");
        assertThat(getQuery("q")).isEqualTo(stored);
    }

    @ParameterizedTest
    @CsvSource({"HOUR, 2026-11-12T12:30:00Z, 2026-11-12T13:00:00Z", "DAY, 2026-10-12T12:30:00Z, 2026-10-13T07:00:00Z"})
    void reportsTheOutdatedPlanUntilTheNextCommonBoundary(String unit, Instant cut, Instant expected)
            throws InterruptedException {
        execute("CREATE OR REPLACE QUERY q AS " + storeQuery(unit, cut).sql());

        assertThat(Instant.EPOCH.plusNanos(getQuery("q").outputStartNanos())).isEqualTo(expected);
        assertThat(queryRows("SHOW QUERIES")).singleElement().asString().contains("runs an outdated plan until");
    }

    @SuppressWarnings("unchecked")
    private static Map<String, ZoneRules> getCachedRules() throws ReflectiveOperationException {
        Field cache = ZoneDatabase.class.getDeclaredField("RULES_BY_ZONE");
        cache.setAccessible(true);
        return (Map<String, ZoneRules>) cache.get(null);
    }

    private QueryEntry storeQuery(String unit, Instant cut) throws InterruptedException {
        execute(CREATE_TRADES);
        execute("""
            CREATE QUERY q AS SELECT window_start, COUNT(*) AS n FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' %s, '%s')
            GROUP BY window_start, window_end""".formatted(unit, ZONE));
        QueryEntry entry = getQuery("q");
        LogicalPlan plan = entry.query().plan();
        var stored = new LogicalPlan((ProjectNode) removeZoneVersion(plan.root()), plan.columns());
        control.applyChanges(List.of(entry.withState(entry.query().withPlan(stored), entry.transfer())));
        control.earliestCutsByDataflow.put(
                entry.dataflowId(), Duration.between(Instant.EPOCH, cut).toNanos());
        return getQuery("q");
    }

    private static LogicalNode removeZoneVersion(LogicalNode node) {
        if (!(node instanceof WindowAggregateNode aggregate)) {
            return node.withInputs(List.of(removeZoneVersion(node.getInputs().getFirst())));
        }
        Window window = aggregate.window();
        return new WindowAggregateNode(
                aggregate.input(),
                new Window(window.kind(), window.sizeNanos(), window.slideNanos(), window.offsetNanos(), ZONE),
                aggregate.keys(),
                aggregate.windowStart(),
                aggregate.windowEnd(),
                aggregate.calls());
    }
}
