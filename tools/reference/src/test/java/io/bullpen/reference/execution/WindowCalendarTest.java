package io.bullpen.reference.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WindowCalendarTest {
    @Test
    void equalsTheEngineAroundClockChangesOfAllZones() {
        Random random = new Random(1);
        long minuteNanos = TimeUnit.MINUTES.toNanos(1);
        List<Integer> slideMinutes = List.of(15, 45, 60, 90, 240, 1440, 7 * 1440, 120 * 1440);
        for (String zone : new TreeSet<>(ZoneId.getAvailableZoneIds())) {
            ZoneOffsetTransition change = ZoneId.of(zone)
                    .getRules()
                    .nextTransition(Instant.ofEpochSecond(random.nextLong(-100_000_000, 2_000_000_000)));
            for (int draw = 0; change != null && draw < 4; draw++) {
                Window.Kind kind = Window.Kind.values()[random.nextInt(Window.Kind.values().length)];
                long slideNanos = slideMinutes.get(random.nextInt(slideMinutes.size())) * minuteNanos;
                long sizeNanos = slideNanos * (kind == Window.Kind.TUMBLE ? 1 : random.nextInt(1, 4));
                Window window = new Window(kind, sizeNanos, slideNanos, random.nextInt(8) * 30L * minuteNanos, zone);
                long timeNanos =
                        TimeUnit.SECONDS.toNanos(change.toEpochSecond()) + random.nextInt(-6, 7) * 15L * minuteNanos;

                assertThat(new WindowCalendar(window).listWindows(timeNanos))
                        .as("%s at %d", window, timeNanos)
                        .isEqualTo(listWindows(new WindowGrid(window), timeNanos));
            }
        }
    }

    private static List<WindowCalendar.Bounds> listWindows(WindowGrid windows, long timeNanos) {
        TimeGrid panes = windows.getPanes();
        long paneIndex = panes.getIndex(timeNanos);
        return LongStream.rangeClosed(paneIndex + 1, windows.findLastEndIndex(paneIndex))
                .mapToObj(end -> new WindowCalendar.Bounds(
                        panes.getStartNanos(windows.findStartIndex(end)), panes.getStartNanos(end)))
                .toList();
    }
}
