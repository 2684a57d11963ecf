package io.bullpen.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.ColumnReader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Connects the operators of one exchange in several tasks. Rows are lists of boxed values. */
final class ExchangeHarness {
    private final List<ColumnReference> columns;
    private final List<Task> tasks;
    private long sentBytes;

    private final class Task {
        final List<Vector> input =
                columns.stream().map(column -> new Vector(column.type())).toList();
        final List<ColumnReader> output = new ArrayList<>();
        final List<List<Object>> received = new ArrayList<>();
        final ExchangeOperator operator;

        Task(PhysicalOperator.Exchange plan, int index, int count) {
            operator = new ExchangeOperator(
                    plan, column -> () -> input.get(columns.indexOf(column)), this::receiveBatch, index, count);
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
        sentBytes = 0;
        return IntStream.range(0, tasks.size()).mapToObj(this::deliverMessages).toList();
    }

    ByteSlice takeMessage(int sender, int receiver) {
        ByteWriter message = new ByteWriter();
        tasks.get(sender).operator.writeMessage(receiver, message);
        sentBytes += message.getLength();
        return ByteSlice.of(message.toSlice().copyBytes());
    }

    /** Returns the size of all messages of the last step. */
    long getSentBytes() {
        return sentBytes;
    }

    StringDictionary getOutputDictionary(int taskIndex, ColumnReference column) {
        return tasks.get(taskIndex).output.get(columns.indexOf(column)).read().getDictionary();
    }

    private List<List<Object>> deliverMessages(int receiver) {
        Task task = tasks.get(receiver);
        task.received.clear();
        task.operator.receiveMessages(IntStream.range(0, tasks.size())
                .mapToObj(sender -> takeMessage(sender, receiver))
                .toList());
        return List.copyOf(task.received);
    }
}
