package io.bullpen.functions.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;

/** The ranks of the last of ascending timestamps. */
final class TimeRanks extends AggregateState {
    private long firstNanos;
    private long lastNanos;
    private long rowCount;
    private long rank;
    private long denseRank;

    @Override
    public void addRow(ArgumentRow row) {
        appendRows(row.low, row.low, 1, 1, 1);
    }

    void writeRank(Vector target, int row) {
        target.getWords()[row] = rank;
    }

    void writeDenseRank(Vector target, int row) {
        target.getWords()[row] = denseRank;
    }

    @Override
    public void writeTo(ByteWriter target) {
        for (long field : new long[] {firstNanos, lastNanos, rowCount, rank, denseRank}) {
            target.writeVarint(field);
        }
    }

    @Override
    public void addFrom(ByteReader source) {
        appendRows(
                source.readVarint(),
                source.readVarint(),
                source.readVarint(),
                source.readVarint(),
                source.readVarint());
    }

    /** Takes the fields of the state of later rows. */
    private void appendRows(
            long laterFirstNanos, long laterLastNanos, long laterCount, long laterRank, long laterDenseRank) {
        if (laterCount == 0) {
            return;
        }
        boolean continuesPeers = rowCount > 0 && laterFirstNanos == lastNanos;
        firstNanos = rowCount == 0 ? laterFirstNanos : firstNanos;
        lastNanos = laterLastNanos;
        rank = continuesPeers && laterRank == 1 ? rank : rowCount + laterRank;
        denseRank += laterDenseRank - (continuesPeers ? 1 : 0);
        rowCount += laterCount;
    }
}
