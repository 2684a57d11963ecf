package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.exchange.ChannelReader;
import io.bullpen.exchange.ExchangeOperator;
import io.bullpen.exchange.ExchangeSender;
import io.bullpen.exchange.KeyClusters;
import io.bullpen.exchange.RowChannel;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.StageLink;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates the exchanges of one graph, with the senders, channels and readers that they share. */
final class ExchangeBuilder {
    private final GraphContext context;
    private final long memoryBytes;
    private final Map<NodeOutput, ExchangeSender> sendersByInput = new HashMap<>();
    private final Map<Object, Channel> channelsByKey = new HashMap<>();

    /** A channel, with the queries that its failures stop. */
    private record Channel(RowChannel rows, ChannelReader reader, List<Integer> queryIds) {}

    /** {@code memoryBytes} is the worker's account, which limits the rows of one step. */
    ExchangeBuilder(GraphContext context, long memoryBytes) {
        this.context = context;
        this.memoryBytes = memoryBytes;
    }

    /** Returns equal values for the exchanges of {@code input} that share a channel. With one shard, all routings select the same rows. */
    static Object createChannelKey(PhysicalOperator.Exchange exchange, Object input, int shardCount) {
        return (shardCount == 1 && exchange.slicing() == null
                        ? new PhysicalOperator.Exchange(new Routing.ToSingle(0), exchange.order())
                        : exchange)
                .createChannelKey(input);
    }

    /** Returns the exchange from {@code input}, which {@code sender} produces, to {@code downstream} in {@code receiver}. */
    ExchangeOperator createExchange(
            PhysicalOperator.Exchange plan,
            List<Integer> queryIds,
            NodeOutput input,
            Fragment sender,
            Fragment receiver,
            Supplier<@Nullable KeyClusters> clusters,
            BatchConsumer downstream) {
        Channel channel = channelsByKey.computeIfAbsent(
                createChannelKey(plan, input, context.location().taskCount()),
                _ -> createChannel(plan, input, sender, receiver));
        channel.queryIds.addAll(queryIds);
        return new ExchangeOperator(plan, channel.rows, channel.reader, clusters, downstream);
    }

    private Channel createChannel(
            PhysicalOperator.Exchange plan, NodeOutput input, Fragment sender, Fragment receiver) {
        ExchangeSender rowSender = sendersByInput.computeIfAbsent(
                input,
                _ -> new ExchangeSender(
                        input.getScope(),
                        context.location().taskCount(),
                        context.strings(),
                        context.getThreadShareBytes()));
        List<Integer> queryIds = new ArrayList<>();
        int stageIndex = input.getStageIndex();
        StageLink link = new BoundedLink(
                sender.getStages().createLink(stageIndex, receiver.getStages()),
                sender.getStages().getStage(stageIndex)::getStep,
                new OperatorGuard(queryIds, receiver.getTimer()),
                memoryBytes);
        var rows = new RowChannel(plan.routing(), rowSender, context.location().taskIndex(), link::addChannel);
        receiver.addChannel(rows);
        return new Channel(rows, rows.addReader(), queryIds);
    }
}
