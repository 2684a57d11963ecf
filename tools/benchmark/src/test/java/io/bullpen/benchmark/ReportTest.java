package io.bullpen.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bullpen.generator.options.Schedule;
import io.bullpen.reference.verification.VerificationReport;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReportTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void derivesFiguresFromTheMeasuredInterval() throws IOException {
        Report report = buildReport(List.of());
        JsonNode json = new ObjectMapper().readTree(report.formatJson());
        assertThat(report.formatText()).endsWith("events per cpu second                200");
        assertThat(json.at("/headline/events_per_second").asLong()).isEqualTo(100);
        assertThat(json.at("/throughput/output_rows_per_event").asDouble()).isEqualTo(2.5);
        assertThat(json.at("/cost/busiest_worker_over_mean").asDouble()).isEqualTo(1.5);
        assertThat(json.at("/cost/generator_cores").asDouble()).isEqualTo(0.2);
        assertThat(json.at("/lag/records_by_second")).hasToString("[20,50]");
    }

    @Test
    void weighsLatencyByRowsAndExcludesWarmUpAndForcedRows() throws IOException {
        JsonNode latency =
                new ObjectMapper().readTree(buildReport(List.of()).formatJson()).get("latency");
        assertThat(latency.get("commit_p99_ms").asLong()).isEqualTo(30);
        assertThat(latency.get("commit_max_ms").asLong()).isEqualTo(700);
        assertThat(latency.get("worst_query").asText()).isEqualTo("rare");
        assertThat(latency.get("worst_query_p99_ms").asLong()).isEqualTo(700);
        assertThat(latency.get("trade_to_visible_p50_ms").asLong()).isEqualTo(230);
    }

    @Test
    void describesTheHighestLatencyPeak() {
        assertThat(buildReport(List.of()).formatText())
                .contains("700 ms at 2 s (00:00:02 UTC) for 1 s; before it 100 events/s, cores 0.4 worker 0.8 broker")
                .doesNotContain("peak 2");
    }

    @Test
    void reportsNoSpeedAfterMismatch() throws IOException {
        Report report = buildReport(List.of("row 3 differs"));
        assertThat(report.isVerified()).isFalse();
        assertThat(report.formatText()).contains("row 3 differs");
        assertThat(new ObjectMapper().readTree(report.formatJson()).fieldNames())
                .toIterable()
                .containsExactly("conditions", "correctness");
    }

    @Test
    void separatesActiveFromIdleWorkers() {
        assertThat(buildReport(List.of()).formatText())
                .containsPattern("active workers +2")
                .containsPattern("idle workers +3");
    }

    @Test
    void comparesTheBusiestTaskWithTheMean() {
        assertThat(buildReport(List.of()).formatText()).containsPattern("busiest task rows over mean +1.50");
    }

    @Test
    void countsTheEventsOfTheSecondHalfWhenTheyAreCommitted() throws IOException {
        List<Sample> samples = List.of(
                createSample(0, 0, Instant.MIN),
                createSample(2, 990, Instant.ofEpochSecond(4)),
                createSample(4, 1000, Instant.ofEpochSecond(3600)));
        JsonNode throughput = new ObjectMapper()
                .readTree(buildReport(List.of(), samples).formatJson())
                .get("throughput");
        assertThat(throughput.get("second_half_events_per_second").asLong()).isEqualTo(300);
        assertThat(throughput.get("second_half_efficiency").asLong()).isEqualTo(150);
    }

    private static Sample createSample(int second, long readRecordCount, Instant committedTime) {
        return new Sample(
                Instant.ofEpochSecond(second),
                new Sample.Cpu(new double[] {second, second}, 0, 0, 0, 0),
                1000,
                readRecordCount,
                committedTime,
                Sample.Counters.ZERO,
                Map.of());
    }

    private static Report buildReport(List<String> differences) {
        List<Sample> samples = List.of(
                new Sample(
                        Instant.ofEpochSecond(5),
                        new Sample.Cpu(new double[] {7, 7}, 2, 1, 1, 0),
                        120,
                        100,
                        Instant.MIN,
                        Sample.Counters.ZERO,
                        Map.of()),
                new Sample(
                        Instant.ofEpochSecond(15),
                        new Sample.Cpu(new double[] {8, 10}, 3, 9, 4, 1),
                        1150,
                        1100,
                        Instant.MIN,
                        new Sample.Counters(2500, 0, 0),
                        Map.of(new Sample.TaskId(1, 1, 0), 300L, new Sample.TaskId(1, 1, 1), 100L)));
        return buildReport(differences, samples);
    }

    private static Report buildReport(List<String> differences, List<Sample> samples) {
        var measurements = new Measurements(
                Duration.ZERO,
                new FeedTimeline(Instant.EPOCH, List.of(Schedule.ofPreloaded(100, Duration.ofSeconds(10))), 1000),
                samples,
                recordLatencies().summarizeLatency(),
                0,
                List.of(),
                0,
                0,
                1,
                0,
                Map.of("active", 2, "idle", 3),
                List.of(),
                List.of());
        var verification = new VerificationReport(
                new TreeMap<>(Map.of("rare", 1L)), 1, 0, 0, 0, null, differences, List.of(), List.of());
        return Benchmark.buildReport(Map.of("workers", 2), verification, measurements);
    }

    @Test
    void poolsTheRowsOfAlternateMinutes() {
        var recorder = new LatencyRecorder(OptionalLong::of, 0);
        int[] latencyMillis = {100, 200, 900, 400};
        int[] rowCounts = {1000, 1000, 1, 1000};
        for (int minute = 0; minute < 4; minute++) {
            long sendNanos = (60L * minute + 59) * 1000 * MILLISECOND;
            recorder.recordRows("query", sendNanos, sendNanos + latencyMillis[minute] * MILLISECOND, rowCounts[minute]);
        }

        LatencyRecorder.Summary summary = recorder.summarizeLatency().orElseThrow();

        assertThat(summary.p99MillisByMinute()).containsExactly(100L, 200L, 900L, 400L);
        assertThat(summary.p99MillisOfAlternateMinutes()).containsExactly(100L, 400L);
    }

    /** The feed reaches each watermark up to 5 s after 200 ms, and its warm-up ends at 1 s. */
    private static LatencyRecorder recordLatencies() {
        var recorder = new LatencyRecorder(
                watermark -> watermark > 5000 * MILLISECOND
                        ? OptionalLong.empty()
                        : OptionalLong.of(watermark + 200 * MILLISECOND),
                1000 * MILLISECOND);
        recorder.recordRows("frequent", 100 * MILLISECOND, 2000 * MILLISECOND, 1000);
        recorder.recordRows("frequent", 2000 * MILLISECOND, 2230 * MILLISECOND, 1000);
        recorder.recordRows("rare", 2000 * MILLISECOND, 2900 * MILLISECOND, 1);
        recorder.recordRows("frequent", 6000 * MILLISECOND, 9000 * MILLISECOND, 1000);
        return recorder;
    }
}
