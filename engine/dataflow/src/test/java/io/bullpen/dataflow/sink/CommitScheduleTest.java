package io.bullpen.dataflow.sink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitScheduleTest {
    private final CommitSchedule schedule = new CommitSchedule(1000, 100);

    @Test
    void shortensTheIntervalByTheDurationOfSlowCommits() {
        long idleIntervalMillis = schedule.getIntervalMillis();
        schedule.startInterval(0);
        schedule.recordDuration(150);

        assertThat(schedule.getIntervalMillis()).isEqualTo(idleIntervalMillis - 150);
    }

    @Test
    void keepsAnIntervalDuringAnOutageAndForgetsTheOutage() {
        long idleIntervalMillis = schedule.getIntervalMillis();
        schedule.startInterval(0);
        schedule.recordDuration(60_000);
        assertThat(schedule.getIntervalMillis()).isEqualTo(200);

        for (int commit = 0; commit < 40; commit++) {
            schedule.startInterval(60_000 + 500 * commit);
            schedule.recordDuration(10);
        }
        assertThat(schedule.getIntervalMillis()).isEqualTo(idleIntervalMillis - 10);
    }
}
