package io.bullpen.runtime.stateless;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.plan.table.ReferenceWriter;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.expression.ScopeFixture;
import io.bullpen.runtime.state.RandomValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatelessOperatorsTest {
    private static final ColumnReference NAME = new ColumnReference("name", SqlType.VARCHAR);
    private static final ColumnReference TIME = PhysicalOperator.TIME;
    private static final ColumnReference APPENDED = new ColumnReference("appended", SqlType.BIGINT);

    private final ScopeFixture input = new ScopeFixture(List.of(NAME, TIME));
    private final List<ColumnReader> outputs = new ArrayList<>();
    private final List<String> rows = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "1, false, b:20 a:10 a:10",
        "1, true, c:null b:20 null:null a:10 a:10",
        "2, false, b:20 a:10",
        "2, true, c:null b:20 null:null a:10 a:null"
    })
    void joinsByValueAcrossDictionaries(int keyCount, boolean outer, String expected) {
        List<Column> columns = Stream.of(NAME, TIME, APPENDED)
                .map(column -> new Column(column.name(), column.type(), false))
                .toList();
        ReferenceTable table =
                new ReferenceTable("names", columns, List.of(0, 1).subList(0, keyCount));
        ReferenceVersion contents = ReferenceVersion.of(table, List.of(List.of("a", 1L, 10L), List.of("b", 2L, 20L)));
        var join = new PhysicalOperator.LookupJoin(
                table, List.<Expression>of(NAME, TIME).subList(0, keyCount), List.of("n", "t", "appended"), outer);
        attachOperator(FilterOperator.ofJoin(join, () -> contents, input.getScope(), createOutput()), APPENDED);

        input.sendBatch(new Object[][] {{"c", 1L}, {"b", 2L}, {null, 1L}});
        input.replaceDictionaries();
        input.sendBatch(new Object[][] {{"a", 1L}, {"a", 2L}});

        assertThat(String.join(" ", rows)).isEqualTo(expected);
    }

    /** The stream's dictionary outlives the versions, so the join must forget what it has cached for a changed key. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void followsChangesOfTheTable(int runLength) {
        Random random = new Random(runLength);
        var table = new ReferenceTable(
                "names",
                List.of(new Column("n", NAME.type(), false), new Column("label", NAME.type(), true)),
                List.of(0));
        var version = new AtomicReference<>(ReferenceVersion.of(table, List.of()));
        var join = new PhysicalOperator.LookupJoin(table, List.of(NAME), List.of("n", "label"), true);
        attachOperator(
                FilterOperator.ofJoin(join, version::get, input.getScope(), createOutput()),
                new ColumnReference("label", NAME.type()));
        Map<String, String> labels = new HashMap<>();

        for (int round = 0; round < 300; round++) {
            ReferenceWriter writer = round % 70 == 0
                    ? version.get().copyFrom(version.get().getBounds())
                    : version.get().openWriter();
            String changed = "k" + random.nextInt(30);
            if (round % 100 == 99) {
                writer.deleteAllRows();
                labels.clear();
            } else if (round % 4 == 0) {
                writer.deleteRow(Arrays.asList(changed, null));
                labels.remove(changed);
            } else {
                labels.put(changed, round % 7 == 0 ? null : "v" + round % 50);
                writer.upsertRow(Arrays.asList(changed, labels.get(changed)));
            }
            version.set(writer.finishVersion());
            List<String> keys = random.ints(20, 0, 30)
                    .boxed()
                    .flatMap(key -> Collections.nCopies(runLength, "k" + key).stream())
                    .toList();
            rows.clear();

            input.sendBatch(keys.stream().map(key -> new Object[] {key, 1L}).toArray(Object[][]::new));

            assertThat(rows)
                    .isEqualTo(keys.stream()
                            .map(key -> key + ":" + labels.get(key))
                            .toList());
        }
    }

    @Test
    void joinsColumnsOfEveryType() {
        Random random = new Random(1);
        List<Column> columns = new ArrayList<>(List.of(new Column("key", TIME.type(), false)));
        List<SqlType> types = List.of(
                SqlType.BIGINT,
                SqlType.INT,
                SqlType.VARCHAR,
                SqlType.BOOLEAN,
                SqlType.DOUBLE,
                SqlType.ofDecimal(38, 2));
        while (columns.size() < 60) {
            columns.add(new Column("column" + columns.size(), types.get(random.nextInt(types.size())), true));
        }
        Map<List<Object>, List<Object>> contents = new HashMap<>();
        for (long key = 0; key < 100; key++) {
            List<Object> row = new ArrayList<>(List.of(key));
            for (int index = 1; index < columns.size(); index++) {
                row.add(
                        random.nextInt(20) < index % 21
                                ? null
                                : RandomValues.drawValue(
                                        random, columns.get(index).type(), index % 2 * 0.2));
            }
            contents.put(List.of(key), row);
        }
        var table = new ReferenceTable("wide", columns, List.of(0));
        var join = new PhysicalOperator.LookupJoin(
                table, List.of(TIME), columns.stream().map(Column::name).toList(), true);
        ReferenceVersion version = ReferenceVersion.of(table, contents.values());
        var operator = FilterOperator.ofJoin(join, () -> version, input.getScope(), createOutput());
        List<ColumnReader> readers = columns.stream()
                .map(column -> input.getScope().bind(new ColumnReference(column.name(), column.type())))
                .toList();

        input.sendBatch(IntStream.range(0, 130)
                .mapToObj(key -> new Object[] {null, (long) key})
                .toArray(Object[][]::new));

        assertThat(operator.findInnerJoin()).isNull();
        for (int key = 0; key < 130; key++) {
            int row = key;
            assertThat(readers.stream()
                            .map(reader -> reader.read().getObject(row))
                            .toList())
                    .isEqualTo(contents.getOrDefault(List.of((long) key), Collections.nCopies(columns.size(), null)));
        }
    }

    @Test
    void numbersRunsAcrossBatches() {
        attachOperator(
                new RowNumberOperator(
                        new PhysicalOperator.RowNumber(List.of(NAME), List.of(), APPENDED),
                        input.getScope(),
                        this::collectRows),
                APPENDED);

        input.sendBatch(new Object[][] {{null, 1L}, {null, 1L}, {"a", 1L}});
        input.sendBatch(new Object[][] {{"a", 1L}, {"a", 2L}});

        assertThat(rows).containsExactly("null:1", "null:2", "a:1", "a:2", "a:1");
    }

    @Test
    void reportsARowWithSeveralErrorsOnce() {
        List<String> errors = new ArrayList<>();
        Operator filter = FilterOperator.ofErrorChecks(
                List.of(NAME, TIME), input.getScope(), createOutput(), (row, error) -> errors.add(row + ":" + error));
        attachOperator(filter, TIME);

        input.sendBatch(
                new Object[][] {{null, 1L}, {EvaluationError.INVALID_CAST, EvaluationError.OVERFLOW}, {"a", 2L}});

        assertThat(rows).containsExactly("null:1", "a:2");
        assertThat(errors).containsExactly("1:OVERFLOW");
    }

    private void attachOperator(Operator operator, ColumnReference secondColumn) {
        outputs.add(operator.bindOutput(NAME));
        outputs.add(operator.bindOutput(secondColumn));
        input.getScope().addConsumer(operator);
    }

    private void collectRows(int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            rows.add(outputs.getFirst().read().getObject(row) + ":"
                    + outputs.getLast().read().getObject(row));
        }
    }

    private ExpressionScope createOutput() {
        ExpressionScope output = input.getScope().deriveScope(input.getScope());
        output.addConsumer(this::collectRows);
        return output;
    }
}
