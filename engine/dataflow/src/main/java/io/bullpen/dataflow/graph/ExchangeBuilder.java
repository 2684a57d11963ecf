package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.graph.fragment.FragmentPlan;
import io.bullpen.exchange.ChannelReader;
import io.bullpen.exchange.ExchangeOperator;
import io.bullpen.exchange.ExchangeSender;
import io.bullpen.exchange.KeyClusters;
import io.bullpen.exchange.RowChannel;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.StageLink;
import io.bullpen.state.MemoryAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates the exchanges of one graph, with the senders, channels and readers that they share. */
final class ExchangeBuilder {
    private final GraphContext context;
    private final IntSupplier channelIndexes;
    private final long memoryBytes;
    private final Map<NodeOutput, ExchangeSender> sendersByInput = new HashMap<>();
    private final Map<Object, Channel> channelsByKey = new LinkedHashMap<>();
    private final Map<ExchangeOperator, Channel> channelsByExchange = new HashMap<>();

    /** The fragments that send, sort and consume the rows of an exchange. */
    record Ends(Fragment sender, Fragment sorter, Fragment receiver) {}

    /** A channel, with the queries that its failures stop. */
    private record Channel(int index, RowChannel rows, Map<Fragment, ChannelReader> readers, List<Integer> queryIds) {}

    /** {@code memoryBytes} is the worker's account, which limits the rows of one step. */
    ExchangeBuilder(GraphContext context, IntSupplier channelIndexes, long memoryBytes) {
        this.context = context;
        this.channelIndexes = channelIndexes;
        this.memoryBytes = memoryBytes;
        long shareBytes = context.getThreadShareBytes() * context.location().countLocalTasks();
        MemoryAccount.Reservation reservation = context.pages().getReservation();
        context.exchanges().setShareBytes(() -> (long) (shareBytes * reservation.getPoolFraction()));
    }

    ExchangeOperator createExchange(
            PhysicalOperator.Exchange plan,
            List<Integer> queryIds,
            NodeOutput input,
            Ends ends,
            Supplier<@Nullable KeyClusters> clusters,
            BatchConsumer downstream) {
        Channel channel = channelsByKey.computeIfAbsent(
                FragmentPlan.createChannelKey(plan, input, context.location().taskCount()),
                _ -> createChannel(plan, input, ends));
        channel.queryIds.addAll(queryIds);
        ChannelReader reader = channel.readers.computeIfAbsent(ends.receiver, _ -> addReader(channel, input, ends));
        var exchange = new ExchangeOperator(plan, channel.rows, reader, clusters, downstream);
        channelsByExchange.put(exchange, channel);
        return exchange;
    }

    int getChannelIndex(ExchangeOperator exchange) {
        return Objects.requireNonNull(channelsByExchange.get(exchange)).index;
    }

    /** Returns what other shards rely on: the index and the columns of each channel. */
    List<?> describeChannels() {
        return channelsByKey.values().stream()
                .map(channel -> Map.entry(channel.index, channel.rows.listColumns()))
                .toList();
    }

    private Channel createChannel(PhysicalOperator.Exchange plan, NodeOutput input, Ends ends) {
        ExchangeSender sender = sendersByInput.computeIfAbsent(
                input,
                _ -> new ExchangeSender(
                        input.getScope(),
                        context.location().taskCount(),
                        context.exchanges(),
                        context.getThreadShareBytes()));
        int index = channelIndexes.getAsInt();
        List<Integer> queryIds = new ArrayList<>();
        Stage sendingStage = ends.sender.getStages().getStage(input.getStageIndex());
        StageLink link = new BoundedLink(
                sendingStage.linkTo(getReceivingStage(ends.sorter, input), () -> index),
                sendingStage::getStep,
                ends.sorter.createGuard(queryIds),
                memoryBytes);
        var rows = new RowChannel(plan.routing(), sender, context.location().taskIndex(), link);
        ends.sorter.addChannel(rows);
        return new Channel(index, rows, new HashMap<>(), queryIds);
    }

    private static ChannelReader addReader(Channel channel, NodeOutput input, Ends ends) {
        if (ends.receiver.equals(ends.sorter)) {
            return channel.rows.addReader();
        }
        ChannelReader reader = channel.rows.addQueuedReader();
        Stage stage = getReceivingStage(ends.receiver, input);
        stage.addDependency(getReceivingStage(ends.sorter, input));
        stage.addInput(channel.index, _ -> reader.emitQueuedRows());
        return reader;
    }

    private static Stage getReceivingStage(Fragment fragment, NodeOutput input) {
        return fragment.getStages().getStage(input.getStageIndex() + 1);
    }
}
