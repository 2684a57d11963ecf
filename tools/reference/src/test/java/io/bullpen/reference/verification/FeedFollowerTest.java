package io.bullpen.reference.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.reference.StoredInput;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each poll appends one trade per partition, a second after the previous ones, and commits the rows of those. */
class FeedFollowerTest {
    private static final String COUNTS =
            "SELECT COUNT(*) OVER (PARTITION BY symbol ORDER BY ts ROWS UNBOUNDED PRECEDING) AS n FROM trades";
    private static final String RESULT_TOPIC = "bullpen.results.counts";
    private static final int POLL_COUNT = 12;

    private final StoredInput input = new StoredInput();
    private int pollIndex;
    private int committedCount;

    @BeforeEach
    void createQuery() {
        input.addQuery("counts", COUNTS);
    }

    @Test
    void comparesAFeedThatIsNotRetained() {
        VerificationReport report = followFeed(index -> {
            if (index > 5) {
                input.expireRecords("trades", index - 3);
                input.expireRecords(RESULT_TOPIC, 2L * (index - 4));
            }
        });

        assertThat(report.formatText()).endsWith("The committed output equals the reference.");
        assertThat(report.rowCount()).isEqualTo(2 * (POLL_COUNT - 1));
    }

    @ParameterizedTest
    @CsvSource({"1", "6", "11", "12"})
    void reportsAWrongRowAtAnyPoll(int wrongIndex) {
        VerificationReport report = followFeed(index -> {
            if (index == wrongIndex) {
                input.appendRecord(RESULT_TOPIC, 0, "A", "{\"n\":777}");
            }
        });

        assertThat(report.formatText()).contains("FAILED", "777");
    }

    @Test
    void reportsAMissingLateRecord() {
        VerificationReport report = followFeed(index -> {
            if (index == 6) {
                input.appendTrade(0, "A", 1, 0);
            }
        });

        assertThat(report.formatText()).contains("FAILED", "bullpen.late.trades", "is missing");
    }

    @Test
    void comparesAQueryThatIsCreatedDuringTheFeed() {
        VerificationReport report = followFeed(index -> {
            if (index == 6) {
                input.addQuery("added", COUNTS);
            }
        });

        assertThat(report.formatText()).contains("FAILED", "bullpen.results.added", "is missing");
    }

    @Test
    void appliesAnAdvanceBelowTheComparedRecords() {
        VerificationReport report = followFeed(index -> {
            if (index == 9) {
                input.applyChange(
                        new CatalogChange.AdvanceWatermarks("trades", List.of(new SourcePoint(0, 2, 2_500_000_000L))));
            }
        });

        assertThat(report.isSuccess())
                .as("the output includes a row that is late")
                .isFalse();
    }

    @Test
    void appliesAnAdvanceAtTheEndOfTheFeed() {
        VerificationReport report = followFeed(index -> {
            if (index == POLL_COUNT) {
                input.applyChange(new CatalogChange.AdvanceWatermarks(
                        "trades",
                        List.of(
                                new SourcePoint(0, POLL_COUNT, Long.MAX_VALUE / 2),
                                new SourcePoint(1, POLL_COUNT, Long.MAX_VALUE / 2))));
                commitRows();
            }
        });

        assertThat(report.isSuccess()).isTrue();
        assertThat(report.rowCount()).isEqualTo(2 * POLL_COUNT);
    }

    private VerificationReport followFeed(IntConsumer pollListener) {
        LiveFeed feed = _ -> {
            if (pollIndex > POLL_COUNT) {
                return false;
            }
            pollListener.accept(pollIndex);
            if (pollIndex < POLL_COUNT) {
                input.appendTrade(0, "A", 1, 1000L * pollIndex);
                input.appendTrade(1, "A", 1, 1000L * pollIndex);
                if (pollIndex > 0) {
                    commitRows();
                }
            }
            return pollIndex++ < POLL_COUNT;
        };
        return new OutputVerifier(
                        input.getStore(),
                        input::getCatalog,
                        Namespace.DEFAULT,
                        VerificationOptions.IN_MEMORY,
                        () -> false)
                .runVerification(feed);
    }

    private void commitRows() {
        for (int partition = 0; partition < 2; partition++) {
            input.appendRecord(RESULT_TOPIC, 0, "A", "{\"n\":%d}".formatted(++committedCount));
        }
    }
}
