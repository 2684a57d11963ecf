package io.bullpen.plan.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowGridTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # The New York open, on the days of 23 and of 25 hours.
            America/New_York,    PT24H, PT9H30M, 2026-03-08T12:00:00Z, 2026-03-07T14:30:00Z, 2026-03-08T13:30:00Z
            America/New_York,    PT24H, PT9H30M, 2026-11-01T14:00:00Z, 2026-10-31T13:30:00Z, 2026-11-01T14:30:00Z
            # 02:30 is skipped, and 01:30 is repeated.
            America/New_York,    PT24H, PT2H30M, 2026-03-08T07:10:00Z, 2026-03-08T07:00:00Z, 2026-03-09T06:30:00Z
            America/New_York,    PT24H, PT1H30M, 2026-11-01T06:40:00Z, 2026-11-01T05:30:00Z, 2026-11-02T06:30:00Z
            # Short windows keep their size in the repeated hour.
            America/New_York,    PT1H,  PT0S,    2026-11-01T06:40:00Z, 2026-11-01T06:00:00Z, 2026-11-01T07:00:00Z
            America/New_York,    PT1M,  PT0S,    2026-11-01T06:00:30Z, 2026-11-01T06:00:00Z, 2026-11-01T06:01:00Z
            America/New_York,    PT4H,  PT0S,    2026-11-01T06:40:00Z, 2026-11-01T04:00:00Z, 2026-11-01T09:00:00Z
            Asia/Kathmandu,      PT1H,  PT0S,    2026-06-01T00:00:00Z, 2026-05-31T23:15:00Z, 2026-06-01T00:15:00Z
            # A shift of half an hour, and a skipped day.
            Australia/Lord_Howe, PT1H,  PT0S,    2026-04-04T15:10:00Z, 2026-04-04T14:00:00Z, 2026-04-04T15:30:00Z
            Pacific/Apia,        PT24H, PT0S,    2011-12-30T10:00:00Z, 2011-12-30T10:00:00Z, 2011-12-31T10:00:00Z
            """)
    void followsTheWallClock(String zone, Duration size, Duration offset, Instant time, Instant start, Instant end) {
        long minuteNanos = Duration.ofMinutes(1).toNanos();
        for (Window window : List.of(
                new Window(Window.Kind.TUMBLE, size.toNanos(), size.toNanos(), offset.toNanos(), zone),
                new Window(Window.Kind.CUMULATE, size.toNanos(), minuteNanos, offset.toNanos(), zone))) {
            WindowGrid windows = new WindowGrid(window);
            TimeGrid panes = windows.getPanes();
            long endIndex = windows.findLastEndIndex(
                    panes.getIndex(Instant.EPOCH.until(time).toNanos()));

            assertThat(Instant.EPOCH.plusNanos(panes.getStartNanos(endIndex))).isEqualTo(end);
            assertThat(Instant.EPOCH.plusNanos(panes.getStartNanos(windows.findStartIndex(endIndex))))
                    .isEqualTo(start);
            assertThat(windows.computeMaxLengthNanos())
                    .isGreaterThanOrEqualTo(start.until(end).toNanos());
        }
    }
}
