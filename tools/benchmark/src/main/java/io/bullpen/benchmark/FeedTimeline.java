package io.bullpen.benchmark;

import io.bullpen.generator.options.Schedule;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;

/** Distributes the {@code eventCount} events of a feed over event time, by the rates of its {@code schedules}. */
record FeedTimeline(Instant start, List<Schedule> schedules, long eventCount) {
    double countEventsBefore(Instant time) {
        long elapsedMillis = time.isAfter(start) ? Duration.between(start, time).toMillis() : 0;
        return eventCount * sumRates(elapsedMillis) / sumRates(Long.MAX_VALUE);
    }

    private double sumRates(long endMillis) {
        return schedules.stream()
                .flatMapToLong(schedule -> LongStream.range(
                                0, Math.min(endMillis, schedule.duration().toMillis()))
                        .map(schedule::getRateAt))
                .asDoubleStream()
                .sum();
    }
}
