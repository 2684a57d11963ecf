package io.bullpen.catalog;

import io.bullpen.environment.log.LogPartition;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The names of the topics and transactional IDs of one Bullpen cluster. */
public record Namespace(String prefix) {
    public static final Namespace DEFAULT = new Namespace("bullpen");

    private static final int WRITERS_PER_EPOCH = 2;

    public Namespace {
        // Without dots, no prefix can extend into the names of another.
        if (!prefix.matches("[a-zA-Z0-9_-]{1,64}")) {
            throw new IllegalArgumentException(
                    "the prefix is \"%s\"; use 1 to 64 letters, digits, hyphens and underscores".formatted(prefix));
        }
    }

    public LogPartition getCatalogPartition() {
        return new LogPartition(prefix + ".catalog", 0);
    }

    /** Returns the partition with the saved states of queries, and with the positions that formats 1 to 3 wrote. */
    public LogPartition getSharedPositionPartition() {
        return new LogPartition(prefix + ".positions", 0);
    }

    public LogPartition getPositionPartition(int dataflowId) {
        return new LogPartition(getPositionTopicPrefix() + dataflowId, 0);
    }

    /** Returns the partition in which the generation that started from {@code start} commits its positions. */
    public LogPartition getPositionPartition(int dataflowId, Generation.Recovery start) {
        return start.positionTopicId() == null ? getSharedPositionPartition() : getPositionPartition(dataflowId);
    }

    /** Returns the text that precedes the dataflow ID in the name of a position topic. */
    public String getPositionTopicPrefix() {
        return prefix + ".positions.";
    }

    public LogPartition getLeasePartition() {
        return new LogPartition(prefix + ".lease", 0);
    }

    public LogPartition getArchiverLeasePartition() {
        return new LogPartition(prefix + ".archiver-lease", 0);
    }

    public LogPartition getErrorPartition() {
        return new LogPartition(prefix + ".errors", 0);
    }

    public LogPartition getLatePartition(String table) {
        return new LogPartition(prefix + ".late." + table, 0);
    }

    public LogPartition getRejectedPartition(String table) {
        return new LogPartition(prefix + ".rejected." + table, 0);
    }

    /** Returns true if {@code topic} holds late, rejected or error records. */
    public boolean isSideOutputTopic(String topic) {
        return Stream.of(getLatePartition(""), getRejectedPartition(""))
                        .anyMatch(start -> topic.startsWith(start.topic()))
                || topic.equals(getErrorPartition().topic());
    }

    public String getResultTopic(String query) {
        return prefix + ".results." + query;
    }

    public String getCheckpointTopic(int dataflowId) {
        return prefix + ".checkpoints." + dataflowId;
    }

    public String getArchiveTopic(int dataflowId) {
        return prefix + ".archive." + dataflowId;
    }

    /** Returns true if a recovery reads the positions, the state or the input of a dataflow from {@code topic}. */
    public boolean isDataflowTopic(String topic) {
        return Stream.of(getPositionTopicPrefix(), prefix + ".checkpoints.", prefix + ".archive.")
                .anyMatch(topic::startsWith);
    }

    /** Returns the topic with the snapshots of {@code index}. */
    public String getIndexTopic(String index) {
        return prefix + ".indexes." + index;
    }

    /** Returns the name of a temporary topic, and of a transactional ID, that a worker uses while it warms up. */
    public String getWarmUpName(int number) {
        return prefix + ".warm-up." + number;
    }

    public String getIndexWriterId() {
        return prefix + ".indexes";
    }

    /** Returns the ID under which a restore writes the files of checkpoints. */
    public String getRestoreWriterId() {
        return prefix + ".state.restore";
    }

    public String getCatalogWriterId() {
        return prefix + ".catalog";
    }

    public String getOutputWriterId(int dataflowId, int generation, int task) {
        return getOutputWriterPrefix(dataflowId) + generation + "." + task;
    }

    /** Returns the ID of a task's writer number {@code writerIndex}, counted over all epochs. Formats 1 to 3 had only the first. */
    public String getOutputWriterId(int dataflowId, int generation, int task, int writerIndex) {
        return getOutputWriterId(dataflowId, generation, task) + (writerIndex == 0 ? "" : "." + writerIndex);
    }

    /** Returns the IDs under which a task commits its output in turn, during one of the {@link WriterEpochs}. */
    public List<String> listOutputWriterIds(int dataflowId, int generation, int task, int epoch) {
        return IntStream.range(epoch * WRITERS_PER_EPOCH, (epoch + 1) * WRITERS_PER_EPOCH)
                .mapToObj(writerIndex -> getOutputWriterId(dataflowId, generation, task, writerIndex))
                .toList();
    }

    public String getOutputWriterPrefix(int dataflowId) {
        return prefix + ".output." + dataflowId + ".";
    }

    public String getStateWriterId(int dataflowId, int generation, int shard) {
        return prefix + ".state." + dataflowId + "." + generation + "." + shard;
    }
}
