package io.bullpen.plan.table;

/**
 * The declaration that a topic is partitioned on the UTF-8 text of a VARCHAR, INT or BIGINT column. A NULL in that
 * column contradicts it.
 *
 * @param partitionCount the topic's partition count when the table was created
 */
public record SourcePartitioning(int columnIndex, Partitioner partitioner, int partitionCount) {
    /** The producer's hash function. */
    public enum Partitioner {
        MURMUR2,
        CRC32
    }
}
