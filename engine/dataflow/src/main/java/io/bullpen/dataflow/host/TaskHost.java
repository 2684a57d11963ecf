package io.bullpen.dataflow.host;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.LogService;
import io.bullpen.statistics.SampleReport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What a worker provides to its tasks. Any thread may call it. */
public interface TaskHost {
    LogService getLog();

    Namespace getNamespace();

    /** Returns the store for new checkpoint files, or null if they go to the log. */
    @Nullable
    BlobStore getBlobStore();

    /** Returns the thread that compresses the checkpoint files of {@code shard} for the log. */
    UploadQueue getUploadQueue(int shard);

    /** Returns the threads on which reads and writes of pages may block. */
    Executor getTransferExecutor();

    TaskSettings getSettings();

    /** Returns the later of this worker's and the leader's wall-clock times, so that one slow clock has no effect. */
    long getClusterNanos();

    PlanCache getPlanCache();

    /** Returns the queue for all work of {@code task} whose duration grows with rows, state or the number of queries. */
    WorkQueue getWorkQueue(TaskId task);

    /** Returns a store for one shard, which draws on the worker's memory and disk. */
    PageStore openPageStore();

    /** Returns a catalog with every transaction that was acknowledged before the call. */
    CompletableFuture<Catalog> readLatestCatalog();

    /** Delivers messages between two tasks in order, unless the link fails. */
    void sendMessage(Generation.TaskSlot slot, TaskId receiver, TaskId sender, TaskMessage message);

    /** Sends a sample of the task's source rows to the leader. It may be lost. */
    void reportSample(TaskId task, String table, SampleReport report);

    /** Sends the status of the tasks to the leader now. */
    void reportStatus();

    /** Reports that the task has stopped. */
    void reportFailure(TaskId task, Throwable failure);
}
