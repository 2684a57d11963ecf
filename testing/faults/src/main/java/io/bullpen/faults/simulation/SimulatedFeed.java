package io.bullpen.faults.simulation;

import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.Simulator;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Appends a small JSON feed with a frequent key, ties, disorder, late and invalid records, heartbeats, pauses and fast clocks. */
final class SimulatedFeed {
    static final String TOPIC = "events";

    /** The streams of a scenario that has several. In a dataflow, {@link #TOPIC} can be the first, the middle or the last one. */
    static final List<String> TOPICS = List.of(TOPIC, "bids", "quotes");

    static final int KEY_COUNT = 8;
    private static final int MAX_TRANSACTION_MILLIS = 2000;

    private final Simulator simulator;
    private final SimulatedLog log;
    private final String topic;
    private final RandomGenerator random;
    private final int timeResolutionMillis;
    private final boolean sendsMostlyHeartbeats;
    private final boolean usesTransactions;
    private final boolean hasFastClocks;
    private final List<Long> pausedUntilMillis = new ArrayList<>();

    SimulatedFeed(Simulator simulator, SimulatedLog log, String topic) {
        this.simulator = simulator;
        this.log = log;
        this.topic = topic;
        random = simulator.getRandom();
        timeResolutionMillis = random.nextBoolean() ? 1 : 500;
        sendsMostlyHeartbeats = random.nextInt(5) == 0;
        usesTransactions = random.nextInt(3) == 0;
        hasFastClocks = random.nextInt(3) == 0;
        if (hasFastClocks) {
            log.useCreateTime(topic);
        }
        for (int count = random.nextInt(1, 6); count > 0; count--) {
            addPartition();
        }
    }

    String getTopic() {
        return topic;
    }

    void addPartition() {
        pausedUntilMillis.add(0L);
        log.ensureTopic(topic, pausedUntilMillis.size());
    }

    void pausePartition(long durationMillis) {
        pausedUntilMillis.set(random.nextInt(pausedUntilMillis.size()), simulator.getElapsedMillis() + durationMillis);
    }

    void pauseAllPartitions(long durationMillis) {
        Collections.fill(pausedUntilMillis, simulator.getElapsedMillis() + durationMillis);
    }

    void scheduleRecords(int recordCount, int durationMillis) {
        for (int index = 0; index < recordCount; index++) {
            simulator.schedule(random.nextInt(durationMillis), this::appendRecord);
        }
    }

    private void appendRecord() {
        LogPartition partition = new LogPartition(topic, random.nextInt(pausedUntilMillis.size()));
        if (simulator.getElapsedMillis() < pausedUntilMillis.get(partition.index())) {
            return;
        }
        boolean outlier = random.nextInt(sendsMostlyHeartbeats ? 3 : 20) == 0;
        long clockMillis = simulator.getEpochMillis() + drawClockErrorMillis();
        long timeMillis = clockMillis
                - (outlier ? random.nextInt(sendsMostlyHeartbeats ? 700 : -1000, 3000) : random.nextInt(300));
        Instant time = Instant.ofEpochMilli(timeMillis - timeMillis % timeResolutionMillis);
        int key = random.nextBoolean() ? 0 : random.nextInt(KEY_COUNT);
        String amount = random.nextInt(10) == 0 ? "null" : Integer.toString(random.nextInt(10));
        String row = "{\"name\":\"k" + key + "\",\"amount\":" + amount + ",\"event_time\":\"" + time + "\"}";
        // CREATE TABLE refuses a topic whose few records are mostly invalid.
        int choice = random.nextInt(simulator.getElapsedMillis() < 2000 ? 1 : 0, 30);
        // Only where heartbeats carry the watermark does a replay depend on the watermark in the checkpoint.
        switch (sendsMostlyHeartbeats && !outlier && random.nextInt(10) > 0 ? 1 : choice) {
            case 0 -> log.appendRecord(partition, null, ByteSlice.ofUtf8(row.substring(1)), Map.of());
            case 1 ->
                log.appendRecord(
                        partition,
                        clockMillis,
                        null,
                        null,
                        Map.of(RecordClassifier.HEARTBEAT_HEADER, ByteSlice.ofUtf8(time.toString())));
            default -> appendRow(partition, clockMillis, ByteSlice.ofUtf8(row));
        }
    }

    /** Some errors are so close to the default {@code 'max-future-skew'} that the outcome depends on who reads first. */
    private long drawClockErrorMillis() {
        if (!hasFastClocks || random.nextInt(10) > 0) {
            return 0;
        }
        return switch (random.nextInt(4)) {
            case 0 -> random.nextInt(60_000, 66_000);
            case 1 -> random.nextInt(5000);
            default -> 3_000_000;
        };
    }

    /** An open transaction blocks readers below the partition's end, and an aborted one leaves a gap in the offsets. */
    private void appendRow(LogPartition partition, long clockMillis, ByteSlice row) {
        if (usesTransactions && clockMillis == simulator.getEpochMillis() && random.nextInt(5) == 0) {
            log.appendTransaction(partition, row, random.nextInt(MAX_TRANSACTION_MILLIS), random.nextBoolean());
        } else {
            log.appendRecord(partition, clockMillis, null, row, Map.of());
        }
    }
}
