package io.bullpen.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Connects the operators of one exchange in several tasks. Rows are lists of boxed values. */
final class ExchangeHarness {
    private final List<ColumnReference> columns;
    private final Map<Integer, ExchangeResources> resourcesByPair = new HashMap<>();
    private final List<Task> tasks;
    private long sentBytes;

    private final class Task {
        final List<Vector> input =
                columns.stream().map(column -> new Vector(column.type())).toList();
        final List<ColumnReader> output = new ArrayList<>();
        final List<List<Object>> received = new ArrayList<>();
        final List<StageChannel> channels = new ArrayList<>();
        final SortedMap<Integer, List<StageChannel.Frame>> inboxesByChannel = new TreeMap<>();
        final ExchangeOperator operator;

        Task(PhysicalOperator.Exchange plan, int index, int count) {
            StageLink link = channel -> {
                channels.add(channel);
                return new TaskOutbox(index, channels.size() - 1);
            };
            var sender = new ExchangeSender(
                    column -> () -> input.get(columns.indexOf(column)),
                    count,
                    resourcesByPair.computeIfAbsent(index / 2, _ -> createResources()),
                    /* threadShareBytes= */ 1 << 22);
            RowChannel channel = new RowChannel(plan.routing(), sender, index, link);
            KeyClusters clusters = plan.order() == null || plan.order().clusters() == null
                    ? null
                    : new KeyClusters(plan.order().keys(), plan.order().clusters(), (_, _) -> {});
            operator = new ExchangeOperator(plan, channel, channel.addReader(), () -> clusters, this::receiveBatch);
            columns.forEach(column -> output.add(operator.bindOutput(column)));
        }

        void receiveBatch(int rowCount) {
            assertThat(rowCount).isBetween(1, Vector.BATCH_CAPACITY);
            IntStream.range(0, rowCount)
                    .forEach(row -> received.add(output.stream()
                            .map(column -> column.read().getObject(row))
                            .toList()));
        }
    }

    ExchangeHarness(PhysicalOperator.Exchange plan, List<ColumnReference> columns, int taskCount) {
        this.columns = columns;
        tasks = IntStream.range(0, taskCount)
                .mapToObj(index -> new Task(plan, index, taskCount))
                .toList();
    }

    private static ExchangeResources createResources() {
        ExchangeResources resources = new ExchangeResources();
        resources.setShareBytes(() -> 1 << 22);
        return resources;
    }

    void sendBatch(int taskIndex, List<List<Object>> rows) {
        Task task = tasks.get(taskIndex);
        for (int column = 0; column < columns.size(); column++) {
            task.input.get(column).reset(rows.size());
            for (int row = 0; row < rows.size(); row++) {
                task.input.get(column).setObject(row, rows.get(row).get(column));
            }
        }
        task.operator.acceptBatch(rows.size());
    }

    void replaceDictionaries(int taskIndex) {
        tasks.get(taskIndex).input.forEach(vector -> vector.setDictionary(new StringDictionary()));
    }

    /** Delivers what has been sent, and returns the rows that each task emits. */
    List<List<List<Object>>> finishStep() {
        tasks.forEach(task -> task.channels.forEach(StageChannel::flush));
        sentBytes = tasks.stream()
                .flatMap(task -> task.inboxesByChannel.values().stream().flatMap(List::stream))
                .mapToLong(StageChannel.Frame::getByteCount)
                .sum();
        return tasks.stream().map(this::deliverFrames).toList();
    }

    /** Ends a step without delivering its frames. */
    void discardFrames() {
        tasks.forEach(task -> task.channels.forEach(StageChannel::flush));
        tasks.forEach(task -> task.inboxesByChannel.clear());
    }

    /** Ends a step without delivering its frames, and returns the bytes of those for {@code taskIndex}. */
    List<String> takeEncodedFrames(int taskIndex) {
        tasks.forEach(task -> task.channels.forEach(StageChannel::flush));
        List<String> frames = tasks.get(taskIndex).inboxesByChannel.values().stream()
                .flatMap(List::stream)
                .map(frame -> HexFormat.of().formatHex(frame.bytes().copyBytes()))
                .toList();
        discardFrames();
        return frames;
    }

    /** Returns the size of all messages of the last step. */
    long getSentBytes() {
        return sentBytes;
    }

    StringDictionary getOutputDictionary(int taskIndex, ColumnReference column) {
        return tasks.get(taskIndex).output.get(columns.indexOf(column)).read().getDictionary();
    }

    private List<List<Object>> deliverFrames(Task task) {
        task.received.clear();
        task.inboxesByChannel.forEach((channelIndex, inbox) -> {
            inbox.sort(Comparator.comparingInt(StageChannel.Frame::sender));
            task.channels.get(channelIndex).receiveFrames(inbox);
        });
        task.inboxesByChannel.clear();
        return List.copyOf(task.received);
    }

    /** Shares rows within each pair of tasks with an even and the next odd index, and encodes all others. */
    private final class TaskOutbox implements StageLink.Outbox {
        private final int sender;
        private final int channelIndex;

        TaskOutbox(int sender, int channelIndex) {
            this.sender = sender;
            this.channelIndex = channelIndex;
        }

        @Override
        public void sendFrame(int receiver, Consumer<ByteWriter> contentWriter) {
            ByteWriter content = new ByteWriter();
            contentWriter.accept(content);
            byte[] padded = Arrays.copyOf(content.getArray(), content.getLength() + StageChannel.Frame.PADDING_BYTES);
            addFrame(receiver, new StageChannel.Frame(sender, new ByteSlice(padded, 0, content.getLength())));
        }

        @Override
        public boolean tryShareRows(int receiver, StageChannel.SharedRows rows) {
            if (receiver / 2 != sender / 2) {
                return false;
            }
            addFrame(receiver, new StageChannel.Frame(sender, ByteSlice.EMPTY, rows));
            return true;
        }

        private void addFrame(int receiver, StageChannel.Frame frame) {
            tasks.get(receiver)
                    .inboxesByChannel
                    .computeIfAbsent(channelIndex, _ -> new ArrayList<>())
                    .add(frame);
        }
    }
}
