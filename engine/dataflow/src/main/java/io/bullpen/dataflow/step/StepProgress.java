package io.bullpen.dataflow.step;

/**
 * The steps of one task at one moment.
 *
 * @param announcedNanos the end of the last announced step, or {@code Long.MIN_VALUE}
 * @param finishedNanos the end of the last step whose output the sink has, or {@code Long.MIN_VALUE}
 * @param ageMillis the time since the oldest open step was announced
 * @param exchanging true if that step waits for other tasks
 */
public record StepProgress(long announcedNanos, long finishedNanos, int openCount, long ageMillis, boolean exchanging) {
    public boolean usesAllCredits() {
        return openCount >= Sequencer.STEP_CREDITS;
    }
}
