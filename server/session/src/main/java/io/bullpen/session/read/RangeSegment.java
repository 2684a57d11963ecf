package io.bullpen.session.read;

import io.bullpen.catalog.Json;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.SchemaHistory;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one partition, which a worker reads for a statement.
 *
 * @param topicOffsets the offsets of all partitions at the start of the statement
 * @param plan the {@link SegmentOutput} of the rows at {@code times}
 * @param known a watermark at or before the start of {@code offsets}
 * @param maxBytes the size of the output to aim for
 */
record RangeSegment(
        String topicId,
        List<OffsetRange> topicOffsets,
        SchemaHistory schemas,
        long nowNanos,
        boolean requiresAllRecords,
        LogicalNode plan,
        TimeRange times,
        SourcePoint known,
        OffsetRange offsets,
        int maxBytes) {
    private static final Json JSON = new Json(LogicalNode.class, Expression.class, ColumnSource.class, PathStep.class);

    /**
     * What a worker has found. It stops at any record or failure that needs a decision, and leaves that to the coordinator.
     *
     * @param startWatermarkNanos the watermark that it has assumed at the start of the segment
     * @param end the first unread offset, and the watermark there
     * @param minTimeNanos the lowest time of an accepted row, whether or not the output has it
     * @param fill the used share of {@link RangeSegment#maxBytes} or of the worker's memory for one scan, whichever is higher
     * @param error the first evaluation error, which ends the output
     */
    record Result(
            long startWatermarkNanos,
            SourcePoint end,
            long minTimeNanos,
            long maxTimeNanos,
            double fill,
            byte[] output,
            @Nullable Failure error) {
        static Result decodeResult(byte[] bytes) {
            int headerLength = new ByteReader(ByteSlice.of(bytes)).readInt();
            return JSON.decodeValue(new ByteSlice(bytes, Integer.BYTES, headerLength), Result.class)
                    .withOutput(Arrays.copyOfRange(bytes, Integer.BYTES + headerLength, bytes.length));
        }

        /** The output follows the JSON of the other components, because Base64 would cost the coordinator a fifth of its time. */
        byte[] encodeResult() {
            ByteSlice header = JSON.encodeValue(withOutput(new byte[0]));
            ByteWriter target = new ByteWriter();
            target.writeInt(header.length());
            target.writeBytes(header.array(), header.offset(), header.length());
            target.writeBytes(output, 0, output.length);
            return target.toSlice().copyBytes();
        }

        private Result withOutput(byte[] newOutput) {
            return new Result(startWatermarkNanos, end, minTimeNanos, maxTimeNanos, fill, newOutput, error);
        }

        /** Returns true if the same records are late for a reader that has {@code watermarkNanos} at the start of the segment. */
        boolean isValidFor(long watermarkNanos) {
            return startWatermarkNanos == watermarkNanos
                    || (startWatermarkNanos < watermarkNanos && minTimeNanos >= watermarkNanos);
        }
    }

    record Failure(SqlState state, String message) {}

    static RangeSegment decodeSegment(byte[] bytes) {
        return JSON.decodeValue(ByteSlice.of(bytes), RangeSegment.class);
    }

    byte[] encodeSegment() {
        return JSON.encodeValue(this).copyBytes();
    }
}
