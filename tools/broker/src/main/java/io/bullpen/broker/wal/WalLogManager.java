package io.bullpen.broker.wal;

import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Function;
import kafka.cluster.Partition;
import kafka.server.BrokerServer;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadataFile;
import org.apache.kafka.storage.internals.log.CleanerConfig;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogCleaner;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.OptionConverters;

/** Connects each log that Kafka opens to the write-ahead log. */
public final class WalLogManager extends LogManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(WalLogManager.class);
    private static final PrivateField<LogManager, Map<TopicPartition, UnifiedLog>> CURRENT_LOGS =
            new PrivateField<>(LogManager.class, "currentLogs");
    private static final PrivateField<UnifiedLog, LocalLog> LOCAL_LOG =
            new PrivateField<>(UnifiedLog.class, "localLog");

    private final BrokerServer broker;
    private final WriteAheadLog writeAheadLog;

    private WalLogManager(BrokerServer broker, LogManager original, File directory) throws IOException {
        super(
                List.of(directory),
                /* initialOfflineDirs= */ List.of(),
                broker.metadataCache(),
                original.initialDefaultConfig(),
                new CleanerConfig(broker.config()),
                broker.config().numRecoveryThreadsPerDataDir(),
                broker.config().logFlushSchedulerIntervalMs(),
                broker.config().logFlushOffsetCheckpointIntervalMs(),
                broker.config().logFlushStartOffsetCheckpointIntervalMs(),
                broker.config().logCleanupIntervalMs(),
                original.maxTransactionTimeoutMs(),
                original.producerStateManagerConfig(),
                original.producerIdExpirationCheckIntervalMs(),
                broker.kafkaScheduler(),
                broker.brokerTopicStats(),
                broker.logDirFailureChannel(),
                broker.time(),
                /* remoteStorageSystemEnable= */ false,
                original.initialTaskDelayMs(),
                LogCleaner::new);
        this.broker = broker;
        writeAheadLog = new WriteAheadLog(directory.toPath(), broker.logDirFailureChannel(), this::publishRecords);
    }

    /** Returns true for the only broker of a cluster, if it must sync each write and has one local log directory. */
    public static boolean isApplicable(KafkaConfig configuration) {
        return configuration.quorumConfig().voters().size() == 1
                && configuration.logFlushIntervalMessages() == 1
                && configuration.logDirs().size() == 1
                && !configuration.remoteLogManagerConfig().isRemoteStorageSystemEnabled();
    }

    /**
     * Replays the write-ahead files of the previous process, whatever the present settings are. Returns the manager that
     * {@code broker} must use: {@code original}, which has not started, or its replacement.
     */
    public static LogManager recoverAndReplace(BrokerServer broker, LogManager original) throws IOException {
        List<File> directories = List.copyOf(original.liveLogDirs());
        for (File directory : directories) {
            WalRecovery.recoverDirectory(directory.toPath(), broker.logDirFailureChannel());
        }
        if (!isApplicable(broker.config())) {
            return original;
        }
        for (var lock : original.dirLocks()) {
            lock.destroy();
        }
        return new WalLogManager(broker, original, directories.getFirst());
    }

    @Override
    public UnifiedLog loadLog(
            File directory,
            boolean hadCleanShutdown,
            Map<TopicPartition, Long> recoveryPoints,
            Map<TopicPartition, Long> logStartOffsets,
            LogConfig defaultConfig,
            Map<String, LogConfig> topicConfigOverrides,
            ConcurrentMap<String, Integer> remainingSegmentCounts,
            Function<UnifiedLog, Boolean> isStray)
            throws IOException {
        UnifiedLog log = super.loadLog(
                directory,
                hadCleanShutdown,
                recoveryPoints,
                logStartOffsets,
                defaultConfig,
                topicConfigOverrides,
                remainingSegmentCounts,
                isStray);
        if (!hadCleanShutdown) {
            // A killed process leaves records in the page cache that no write-ahead file has, and they now become
            // visible.
            log.flush(/* forceFlushActiveSegment= */ false);
        }
        // The cleaner must never get an original. A log without a topic ID is empty, and getOrCreateLog replaces it.
        boolean current = getLog(log.topicPartition()).equals(Optional.of(log));
        return current && log.topicId().isPresent()
                ? replaceLog(log, log.topicId().get())
                : log;
    }

    @Override
    public synchronized UnifiedLog getOrCreateLog(
            TopicPartition partition,
            boolean isNew,
            boolean isFuture,
            Optional<Uuid> topicId,
            Optional<Uuid> directoryId)
            throws IOException {
        UnifiedLog log = super.getOrCreateLog(partition, isNew, isFuture, topicId, directoryId);
        return log instanceof WalUnifiedLog ? log : replaceLog(log, topicId.orElseThrow());
    }

    @Override
    public void shutdown(long brokerEpoch) throws IOException {
        writeAheadLog.close();
        super.shutdown(brokerEpoch);
    }

    private UnifiedLog replaceLog(UnifiedLog original, Uuid topicId) throws IOException {
        original.partitionMetadataFile().ifPresent(PartitionMetadataFile::maybeFlush);
        original.producerExpireCheck().cancel(/* mayInterruptIfRunning= */ false);
        original.removeLogMetrics();
        UnifiedLog log = new WalUnifiedLog(
                original,
                new WalLocalLog(LOCAL_LOG.getValue(original), topicId, writeAheadLog),
                writeAheadLog,
                broker.brokerTopicStats(),
                producerIdExpirationCheckIntervalMs());
        CURRENT_LOGS.getValue(this).put(log.topicPartition(), log);
        return log;
    }

    /** Raises all high watermarks first, so that a request that waits for many partitions is examined once. */
    private void publishRecords(Set<TopicPartition> partitions) {
        List<Partition> advanced = partitions.stream()
                .flatMap(id -> OptionConverters.toJava(broker.replicaManager().onlinePartition(id)).stream())
                .filter(WalLogManager::raiseHighWatermark)
                .toList();
        advanced.forEach(Partition::tryCompleteDelayedRequests);
    }

    private static boolean raiseHighWatermark(Partition partition) {
        try {
            return OptionConverters.toJava(partition.log()).orElse(null) instanceof WalUnifiedLog log
                    && log.raiseHighWatermark();
        } catch (IOException | KafkaStorageException e) {
            // Its topic may just have been deleted, which must not delay the other partitions.
            LOGGER.warn("cannot raise the high watermark of {}", partition.topicPartition(), e);
            return false;
        }
    }
}
