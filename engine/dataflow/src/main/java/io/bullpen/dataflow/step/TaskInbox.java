package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskAssignment;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.environment.Scope;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes the steps and the bundles of one task. It exists before the shards do, because a replica collects its input while it restores their state. */
public final class TaskInbox {
    /** The input that a replica may have to catch up on, in steps of the largest size. */
    private static final int MAX_BUFFERED_STEPS = 64;

    private final TaskHost host;
    private final Scope scope;
    private final TaskLinks links;
    private final StepFeed feed;
    private final Shuffle shuffle;
    private final Map<Integer, PageStore> pagesByShard = new HashMap<>();

    /** Holds the input of shards that have not started. */
    private @Nullable PageStore earlyPages;

    public TaskInbox(TaskAssignment task, TaskHost host, Scope scope) {
        this.host = host;
        this.scope = scope;
        links = new TaskLinks(task.id(), task.getGeneration(), host);
        feed = new StepFeed(links, scope, task.getResumption().startStep(), host::reportStatus);
        long maxBufferedBytes = MAX_BUFFERED_STEPS
                * host.getSettings().maxStepBytes()
                * task.listShards().size();
        shuffle = links.getGrid().isSingleRow()
                ? new DirectShuffle(links, scope, this::getPages, maxBufferedBytes)
                : new GridShuffle(links, scope, this::getPages);
    }

    public TaskLinks getLinks() {
        return links;
    }

    public StepFeed getFeed() {
        return feed;
    }

    public void onCatalog(Catalog catalog) {
        links.onCatalog(catalog);
        feed.followSequencer();
        if (shuffle instanceof DirectShuffle direct) {
            direct.resumeRounds();
        }
    }

    /**
     * Returns false if {@code message} is for another part of the task. Any thread may call it. What other tasks wait for is forwarded at once,
     * because this task's thread may be busy.
     */
    public boolean tryDeliver(TaskId sender, TaskMessage message) {
        switch (message) {
            case TaskMessage.Bundle bundle -> shuffle.deliverBundle(sender, bundle);
            case TaskMessage.RoundReceipt receipt
            when shuffle instanceof DirectShuffle direct -> scope.execute(() -> direct.onReceipt(sender, receipt));
            case TaskMessage.StepStart start -> {
                if (!links.getGrid().isSingleRow()) {
                    links.sendToChildren(start);
                }
                scope.execute(() -> feed.onStepStart(sender, start));
            }
            case TaskMessage.StepReport report -> scope.execute(() -> feed.onReport(sender, report));
            case TaskMessage.StepSync sync -> scope.execute(() -> feed.onSync(sender, sync));
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Drops the input of the steps up to {@code step}, which this task has finished or skips. */
    public void discardSteps(long step) {
        feed.finishSteps(step);
        if (shuffle instanceof DirectShuffle direct) {
            direct.discardSteps(step);
        }
    }

    Shuffle getShuffle() {
        return shuffle;
    }

    void setPages(int shard, PageStore pages) {
        pagesByShard.put(shard, pages);
    }

    private PageStore getPages(int shard) {
        PageStore pages = pagesByShard.get(shard);
        if (pages != null) {
            return pages;
        }
        if (earlyPages == null) {
            earlyPages = host.openPageStore();
            scope.addCloseAction(earlyPages::close);
        }
        return earlyPages;
    }
}
