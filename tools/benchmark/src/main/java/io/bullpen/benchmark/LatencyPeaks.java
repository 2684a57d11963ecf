package io.bullpen.benchmark;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** Describes the highest peaks of latency, and what the cluster did while their rows were delayed. */
final class LatencyPeaks {
    private static final int PEAK_COUNT = 4;

    private LatencyPeaks() {}

    /** A peak includes the adjacent seconds with more than half its latency. The highest peak comes first. */
    static List<String> describePeaks(LatencyRecorder.Summary latency, Instant feedStart, List<Sample> samples) {
        List<Long> remaining = new ArrayList<>(latency.maxMillisBySecond());
        List<String> descriptions = new ArrayList<>();
        while (descriptions.size() < PEAK_COUNT && Collections.max(remaining) > 0) {
            long peakMillis = Collections.max(remaining);
            int peakSecond = remaining.indexOf(peakMillis);
            int start = peakSecond;
            int end = peakSecond + 1;
            while (start > 0 && 2 * remaining.get(start - 1) > peakMillis) {
                start--;
            }
            while (end < remaining.size() && 2 * remaining.get(end) > peakMillis) {
                end++;
            }
            Instant delayStart = latency.start().plusSeconds(start).minusMillis(remaining.get(start));
            Instant peakTime = latency.start().plusSeconds(peakSecond);
            MeasuredInterval interval = findInterval(samples, delayStart, peakTime.plusMillis(500));
            descriptions.add(String.format(
                    Locale.ROOT,
                    "%d ms at %d s (%tT UTC) for %d s; before it %.0f events/s, cores %.1f worker %.1f broker",
                    peakMillis,
                    Duration.between(feedStart, peakTime).toSeconds(),
                    peakTime.atOffset(ZoneOffset.UTC),
                    end - start,
                    interval.computeRate(Sample::readRecordCount),
                    interval.computeRate(
                            sample -> Arrays.stream(sample.cpu().workers()).sum()),
                    interval.computeRate(sample -> sample.cpu().brokers())));
            Collections.fill(remaining.subList(start, end), 0L);
        }
        return descriptions;
    }

    private static MeasuredInterval findInterval(List<Sample> samples, Instant start, Instant end) {
        int first = Math.clamp(countSamplesBefore(samples, start) - 1, 0, samples.size() - 2);
        int last = Math.clamp(countSamplesBefore(samples, end), first + 1, samples.size() - 1);
        return new MeasuredInterval(samples.get(first), samples.get(last));
    }

    private static long countSamplesBefore(List<Sample> samples, Instant time) {
        return samples.stream().filter(sample -> sample.time().isBefore(time)).count();
    }
}
