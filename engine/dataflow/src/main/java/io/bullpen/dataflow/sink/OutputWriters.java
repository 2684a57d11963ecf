package io.bullpen.dataflow.sink;

import io.bullpen.environment.log.LogWriter;
import java.util.List;

/**
 * The writers of one task in one epoch. They take turns, because a transactional ID can begin no transaction until the markers and
 * the end of its last one are replicated.
 */
public final class OutputWriters {
    private final int epoch;
    private final List<LogWriter> writers;
    private int turn;

    /** {@code writers} have the IDs of {@link Namespace#listOutputWriterIds}. */
    public OutputWriters(int epoch, List<LogWriter> writers) {
        this.epoch = epoch;
        this.writers = writers;
    }

    int getEpoch() {
        return epoch;
    }

    LogWriter getCurrent() {
        return writers.get(turn);
    }

    /** Returns the number of the current writer, counted over all epochs. */
    int getCurrentIndex() {
        return epoch * writers.size() + turn;
    }

    void advanceTurn() {
        turn = (turn + 1) % writers.size();
    }

    void close() {
        writers.forEach(LogWriter::close);
    }
}
