package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * A fetched record batch whose checksum is verified.
 *
 * @param payload the records as stored, which may be compressed
 */
public record IncomingBatch(DefaultRecordBatch header, ByteSlice payload) {}
