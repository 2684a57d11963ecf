package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.host.PlanCache;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.host.UploadQueue;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.LogService;
import io.bullpen.state.DiskAccount;
import io.bullpen.state.MemoryAccount;
import io.bullpen.statistics.SampleReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives the tasks of a worker their threads, memory, disk and links. */
final class WorkerTaskHost implements TaskHost {
    private static final int THREADS_PER_UPLOAD_THREAD = 4;

    /** A disk or a broker needs several reads in flight, during which these threads use no core. */
    private static final int TRANSFER_THREADS_PER_THREAD = 2;

    private final NodeMessage.WorkerIdentity identity;
    private final NodeEnvironment environment;
    private final TaskSettings settings;
    private final CatalogLog catalogLog;
    private final WorkPools workPools;
    private final Owner owner;
    private final MemoryAccount memory;
    private final PlanCache planCache;
    private final Executor transferExecutor;
    private final DiskAccount disk;
    private final List<UploadQueue> uploadQueues;

    /** The worker. Any thread may call it. */
    interface Owner {
        void deliverMessage(NodeMessage.TaskEnvelope envelope);

        void sendToLeader(NodeMessage message);

        long getClusterNanos();

        void reportStatus();

        void reportFailure(TaskId task, Throwable failure);
    }

    WorkerTaskHost(
            NodeMessage.WorkerIdentity identity,
            NodeEnvironment environment,
            TaskSettings settings,
            CatalogLog catalogLog,
            WorkPools workPools,
            Function<String, Scheduler> threadFactory,
            Owner owner) {
        this.identity = identity;
        this.environment = environment;
        this.settings = settings;
        this.catalogLog = catalogLog;
        this.workPools = workPools;
        this.owner = owner;
        memory = new MemoryAccount(settings.maxMemoryBytes(), settings.maxPageBytes(), identity.threadCount());
        planCache = new PlanCache(catalogLog::getCatalog);
        List<Scheduler> transferThreads = IntStream.range(0, TRANSFER_THREADS_PER_THREAD * identity.threadCount())
                .mapToObj(index -> threadFactory.apply("transfer-" + index))
                .toList();
        AtomicInteger transferCount = new AtomicInteger();
        transferExecutor = transfer -> transferThreads
                .get(Math.floorMod(transferCount.getAndIncrement(), transferThreads.size()))
                .execute(transfer);
        disk = new DiskAccount(settings.spillDirectory(), identity.threadCount(), transferExecutor);
        uploadQueues = IntStream.range(0, Math.ceilDiv(identity.threadCount(), THREADS_PER_UPLOAD_THREAD))
                .mapToObj(index -> new UploadQueue(threadFactory.apply("upload-" + index)))
                .toList();
    }

    MemoryAccount getMemoryAccount() {
        return memory;
    }

    @Override
    public PageStore openPageStore() {
        return new PageStore(memory, disk);
    }

    @Override
    public LogService getLog() {
        return environment.log();
    }

    @Override
    public Namespace getNamespace() {
        return environment.namespace();
    }

    @Override
    public @Nullable BlobStore getBlobStore() {
        return environment.blobs();
    }

    @Override
    public Executor getTransferExecutor() {
        return transferExecutor;
    }

    @Override
    public UploadQueue getUploadQueue(int shard) {
        return uploadQueues.get(shard % uploadQueues.size());
    }

    @Override
    public TaskSettings getSettings() {
        return settings;
    }

    @Override
    public long getClusterNanos() {
        return owner.getClusterNanos();
    }

    @Override
    public PlanCache getPlanCache() {
        return planCache;
    }

    @Override
    public WorkQueue getWorkQueue(TaskId task) {
        return workPools.getQueue(task);
    }

    @Override
    public CompletableFuture<Catalog> readLatestCatalog() {
        return catalogLog.readToEnd();
    }

    @Override
    public void sendMessage(Generation.TaskSlot slot, TaskId receiver, TaskId sender, TaskMessage message) {
        var envelope = new NodeMessage.TaskEnvelope(receiver, slot.incarnation(), sender, message);
        if (slot.address().equals(identity.address())) {
            owner.deliverMessage(envelope);
        } else {
            environment.sendMessage(slot.address(), envelope);
        }
    }

    @Override
    public void reportSample(TaskId task, String table, SampleReport report) {

        owner.sendToLeader(new NodeMessage.ReaderSample(task.dataflowId(), task.generation(), table, report));
    }

    @Override
    public void reportStatus() {
        owner.reportStatus();
    }

    @Override
    public void reportFailure(TaskId task, Throwable failure) {
        owner.reportFailure(task, failure);
    }
}
