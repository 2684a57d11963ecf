package io.bullpen.dataflow.graph.edge;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Holds copies of the batches of each step, which a later stage emits. The step credits bound its length. */
public final class StepQueue implements Operator {

    private final InputBinder input;
    private final BatchConsumer downstream;
    private final List<ColumnReader> readers = new ArrayList<>();
    private final Deque<List<Batch>> finishedSteps = new ArrayDeque<>();
    private final Deque<List<Vector>> freeColumns = new ArrayDeque<>();
    private List<Batch> openStep = new ArrayList<>();
    private List<Vector> emittedColumns = List.of();

    private record Batch(List<Vector> columns, int rowCount) {}

    public StepQueue(InputBinder input, BatchConsumer downstream) {
        this.input = input;
        this.downstream = downstream;
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        int index = readers.size();
        readers.add(input.bind(column));
        return () -> emittedColumns.get(index);
    }

    @Override
    public void acceptBatch(int rowCount) {
        List<Vector> columns = freeColumns.isEmpty()
                ? readers.stream()
                        .map(reader -> new Vector(reader.read().getType()))
                        .toList()
                : freeColumns.pop();
        for (int i = 0; i < columns.size(); i++) {
            columns.get(i).copyFrom(readers.get(i).read(), rowCount);
        }
        openStep.add(new Batch(columns, rowCount));
    }

    @Override
    public void finishStep(Step step) {
        finishedSteps.addLast(openStep);
        openStep = new ArrayList<>();
    }

    public void emitOldestStep() {
        for (Batch batch : finishedSteps.removeFirst()) {
            emittedColumns = batch.columns();
            downstream.acceptBatch(batch.rowCount());
            freeColumns.push(batch.columns());
        }
    }
}
