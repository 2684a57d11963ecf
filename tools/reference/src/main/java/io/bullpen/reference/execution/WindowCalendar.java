package io.bullpen.reference.execution;

import io.bullpen.data.ZoneDatabase;
import io.bullpen.plan.expression.Window;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists the windows that contain a time, by asking the time zone's rules about each bound. */
final class WindowCalendar {
    private final Window window;
    private final ZoneRules rules;

    record Bounds(long startNanos, long endNanos) {}

    WindowCalendar(Window window) {
        this.window = window;
        rules = ZoneDatabase.getRules(Objects.requireNonNullElse(window.timeZone(), "Z"));
    }

    /** Groups {@code entries} by the starts of their slides. The rows of one slide are in the same windows. */
    SortedMap<Long, List<KeyedInput.Entry>> groupBySlide(List<KeyedInput.Entry> entries) {
        return entries.stream()
                .collect(Collectors.groupingBy(
                        entry -> findSlideStart(entry.row().timeNanos()), TreeMap::new, Collectors.toList()));
    }

    /** Returns the windows that contain {@code timeNanos}, in the order of their ends. */
    List<Bounds> listWindows(long timeNanos) {
        long startNanos = findSlideStart(timeNanos);
        if (window.kind() == Window.Kind.CUMULATE) {
            startNanos = roundDown(timeNanos, window.sizeNanos());
        } else {
            for (long count = window.sizeNanos() / window.slideNanos(); count > 1; count--) {
                startNanos = findSlideStart(startNanos - 1);
            }
        }
        Bounds first = new Bounds(startNanos, findSlideEnd(timeNanos));
        return Stream.iterate(
                        first,
                        bounds -> bounds.startNanos() <= timeNanos && bounds.endNanos() < Long.MAX_VALUE,
                        this::findNextWindow)
                .toList();
    }

    Bounds findNextWindow(Bounds previous) {
        return new Bounds(
                window.kind() == Window.Kind.CUMULATE
                        ? roundDown(previous.endNanos(), window.sizeNanos())
                        : findSlideEnd(previous.startNanos()),
                findSlideEnd(previous.endNanos()));
    }

    private long findSlideStart(long timeNanos) {
        return roundDown(timeNanos, window.slideNanos());
    }

    private long findSlideEnd(long timeNanos) {
        long laterNanos = findSlideStart(timeNanos);
        while (findSlideStart(laterNanos) <= timeNanos) {
            if (laterNanos > Long.MAX_VALUE - window.slideNanos()) {
                return Long.MAX_VALUE;
            }
            laterNanos += window.slideNanos();
        }
        long endNanos = findSlideStart(laterNanos);
        while (findSlideStart(endNanos - 1) > timeNanos) {
            endNanos = findSlideStart(endNanos - 1);
        }
        return endNanos;
    }

    private long roundDown(long timeNanos, long periodNanos) {
        Instant instant = Instant.EPOCH.plusNanos(Math.max(0, timeNanos));
        long localNanos =
                timeNanos + TimeUnit.SECONDS.toNanos(rules.getOffset(instant).getTotalSeconds());
        long boundNanos = timeNanos - Math.floorMod(localNanos - window.offsetNanos(), periodNanos);
        ZoneOffsetTransition change = rules.previousTransition(instant.plusNanos(1));
        if (change == null || change.toEpochSecond() <= 0) {
            return boundNanos;
        }
        long changeNanos = TimeUnit.SECONDS.toNanos(change.toEpochSecond());
        long shiftNanos = change.getDuration().abs().toNanos();
        if (boundNanos < changeNanos) {
            boolean skipped = change.isGap() && boundNanos >= changeNanos - shiftNanos;
            return skipped ? changeNanos : roundDown(changeNanos - 1, periodNanos);
        }
        boolean repeated = change.isOverlap() && boundNanos < changeNanos + shiftNanos;
        return repeated && periodNanos > shiftNanos ? roundDown(boundNanos - 1, periodNanos) : boundNanos;
    }
}
