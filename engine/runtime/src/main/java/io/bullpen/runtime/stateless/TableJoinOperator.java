package io.bullpen.runtime.stateless;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.TableJoinNode.Kind;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.expression.ExpressionScope;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Supplier;

/** Pairs the rows of each batch with their {@link Candidates}, tests the pairs in batches, and copies a column when it is read. */
public final class TableJoinOperator implements Operator {
    /** The other queries of a dataflow commit a step only when its joins have finished it, so more pairs would stall them. */
    private static final long MAX_STEP_PAIRS = 1 << 28;

    /** EXISTS tests this many candidates of each undecided row in its rounds, because the first few usually decide. */
    private static final int[] ROUND_LIMITS = {1, 32, Integer.MAX_VALUE};

    /** The outcome of an input row is this, {@link Vector#NULL} without a match, or else the largest mark of an error. */
    private static final byte MATCHED = Vector.PRESENT;

    private final PhysicalOperator.TableJoin plan;
    private final Supplier<ReferenceVersion> versions;
    private final ExpressionScope input;
    private final BatchConsumer downstream;
    private final Candidates candidates;
    private final ExpressionScope conditionScope;

    /** The value of the condition for each pair that is emitted. */
    private final Vector conditions;

    private int[] inputRows = {};
    private int[] tableRows = {};
    private int pairCount;
    private byte[] outcomes = {};
    private long stepPairCount;

    /** True while the batch has input rows without reference rows. */
    private boolean emitsUnpairedRows;

    /** {@code versions} returns the version of the table that the current batch joins. */
    public TableJoinOperator(
            PhysicalOperator.TableJoin plan,
            Supplier<ReferenceVersion> versions,
            ExpressionScope input,
            BatchConsumer downstream) {
        this.plan = plan;
        this.versions = versions;
        this.input = input;
        this.downstream = downstream;
        candidates = new Candidates(plan.search(), input);
        conditions = new Vector(plan.matched().type());
        conditionScope = new ExpressionScope(this::bindPairColumn, input.getPool());
        ColumnReader condition = conditionScope.bind(plan.condition());
        conditionScope.addConsumer(_ -> removeFailedPairs(condition.read()));
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        if (column.equals(plan.matched())) {
            return () -> conditions;
        }
        return bindPairColumn(plan.inputColumns().getFirst().stream()
                .filter(supplied -> supplied.toReference().equals(column))
                .map(NamedExpression::expression)
                .findFirst()
                .orElse(column));
    }

    @Override
    public void beginStep(Step step) {
        stepPairCount = 0;
    }

    @Override
    public void acceptBatch(int rowCount) {
        candidates.beginBatch(versions.get());
        outcomes = outcomes.length < rowCount ? new byte[rowCount] : outcomes;
        Arrays.fill(outcomes, 0, rowCount, Vector.NULL);
        inputRows = IntArrays.grow(inputRows, rowCount);
        tableRows = IntArrays.grow(tableRows, rowCount);
        if (plan.kind() == Kind.EXISTS) {
            testExistence(rowCount);
        } else {
            for (int row = 0; row < rowCount; row++) {
                addPairs(row, candidates.findRows(row, Integer.MAX_VALUE), 0);
            }
            flushPairs();
        }
        if (plan.kind() != Kind.INNER) {
            emitUnpairedRows(rowCount);
        }
    }

    private void testExistence(int rowCount) {
        int[] undecided = new int[rowCount];
        Arrays.setAll(undecided, row -> row);
        int undecidedCount = rowCount;
        int testedCount = 0;
        for (int limit : ROUND_LIMITS) {
            int nextCount = 0;
            for (int i = 0; i < undecidedCount; i++) {
                int row = undecided[i];
                if (outcomes[row] != MATCHED) {
                    IntArrayList found = candidates.findRows(row, limit);
                    addPairs(row, found, testedCount);
                    undecided[nextCount] = row;
                    nextCount += found.size() == limit ? 1 : 0;
                }
            }
            flushPairs();
            undecidedCount = nextCount;
            testedCount = limit;
        }
    }

    /** Pairs the input {@code row} with the reference rows in {@code found}, from {@code firstIndex}. */
    private void addPairs(int row, IntArrayList found, int firstIndex) {
        for (int start = firstIndex; start < found.size(); ) {
            int length = Math.min(found.size() - start, Math.max(1, input.getMaxRowCount() - pairCount));
            inputRows = IntArrays.grow(inputRows, pairCount + length);
            tableRows = IntArrays.grow(tableRows, pairCount + length);
            Arrays.fill(inputRows, pairCount, pairCount + length, row);
            found.getElements(start, tableRows, pairCount, length);
            pairCount += length;
            start += length;
            if (pairCount >= input.getMaxRowCount()) {
                flushPairs();
            }
        }
    }

    private void flushPairs() {
        stepPairCount += pairCount;
        if (stepPairCount > MAX_STEP_PAIRS) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a join with \"%s\" has more than %d pairs of rows in one step of one task; equate or bound more of its columns"
                            .formatted(plan.search().table().name(), MAX_STEP_PAIRS));
        }
        if (pairCount > 0) {
            conditionScope.acceptBatch(pairCount);
        }
        if (pairCount > 0 && plan.kind() != Kind.EXISTS) {
            downstream.acceptBatch(pairCount);
        }
        pairCount = 0;
    }

    private void removeFailedPairs(Vector values) {
        conditions.fillRows(pairCount, 1);
        int keptCount = 0;
        for (int i = 0; i < pairCount; i++) {
            byte mark = values.getMark(i);
            if (mark == Vector.PRESENT ? values.getWords()[i] != 0 : mark != Vector.NULL) {
                int row = inputRows[i];
                outcomes[row] =
                        mark == MATCHED || outcomes[row] == MATCHED ? MATCHED : (byte) Math.max(mark, outcomes[row]);
                if (mark != Vector.PRESENT) {
                    conditions.setMark(keptCount, mark);
                }
                inputRows[keptCount] = row;
                tableRows[keptCount++] = tableRows[i];
            }
        }
        pairCount = keptCount;
    }

    /** Emits every row for EXISTS, and otherwise those without a pair. */
    private void emitUnpairedRows(int rowCount) {
        conditions.reset(rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (plan.kind() == Kind.EXISTS || outcomes[row] == Vector.NULL) {
                conditions.getWords()[pairCount] = outcomes[row] == MATCHED ? 1 : 0;
                if (outcomes[row] > Vector.NULL) {
                    conditions.setMark(pairCount, outcomes[row]);
                }
                inputRows[pairCount++] = row;
            }
        }
        if (pairCount > 0) {
            emitsUnpairedRows = true;
            downstream.acceptBatch(pairCount);
            emitsUnpairedRows = false;
            pairCount = 0;
        }
    }

    /** {@code value} is a column of the table, or an expression over the input. */
    private ColumnReader bindPairColumn(Expression value) {
        Vector result = new Vector(value.type());
        int column = plan.columns().indexOf(value);
        if (column < 0) {
            ColumnReader source = input.bind(value);
            return () -> {
                result.gather(source.read(), inputRows, pairCount);
                return result;
            };
        }
        JoinedStrings strings = value.type().kind() == TypeKind.VARCHAR ? new JoinedStrings(column) : null;
        return () -> {
            ReferenceVersion version = versions.get();
            version.gatherColumn(column, tableRows, emitsUnpairedRows ? 0 : pairCount, result);
            if (strings != null) {
                result.setDictionary(
                        strings.translateCodes(version, result.getWords(), emitsUnpairedRows ? 0 : pairCount));
            }
            if (emitsUnpairedRows) {
                result.fillRows(pairCount, 0);
                Arrays.fill(result.useMarks(), 0, pairCount, Vector.NULL);
            }
            return result;
        };
    }
}
