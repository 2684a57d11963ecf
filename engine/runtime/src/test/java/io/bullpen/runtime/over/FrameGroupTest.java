package io.bullpen.runtime.over;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Hashing;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.StartedCall;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.state.RandomValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares operators with random filters and calls with {@link NaiveFrames}, across restores, plan changes and key moves. */
class FrameGroupTest {

    private static final String DEMANDED_KEY = "a";
    private static final Expression DEMAND = new Call(
            ScalarFunction.EQUAL, List.of(OverPlans.KEY, Literal.of(DEMANDED_KEY, SqlType.VARCHAR)), SqlType.BOOLEAN);
    private static final double[] SELECTIVITIES = {1, 0.5, 0.1, 0.02};

    enum Shape {
        SHORT_RUNS(250, 3, 1),
        LONG_RUNS(40, 3, 1),
        /** Has frames of up to 2,000 rows. */
        LONG_FRAMES(24, 3, 100),
        /** Has short frames and many rows, so that chunks are discarded and merged. */
        MANY_ROWS(24, 4, 40),
        /** Most calls have one argument, and so share a history. */
        MANY_FILTERS(12, 20, 20),
        /** Has many steps with so few rows per hour that keys keep their chunks, which are discarded and merged. */
        RARE_KEYS(6, 4, 10),
        /** A tile has several blocks of runs. */
        MANY_KEYS(8, 3, 10);

        private final int seedCount;
        private final int maxOperatorCount;
        private final int rowsPerComparedRow;

        Shape(int seedCount, int maxOperatorCount, int rowsPerComparedRow) {
            this.seedCount = seedCount;
            this.maxOperatorCount = maxOperatorCount;
            this.rowsPerComparedRow = rowsPerComparedRow;
        }
    }

    @ParameterizedTest
    @EnumSource
    void matchesNaiveFrames(Shape shape) {
        for (int seed = 0; seed < shape.seedCount; seed++) {
            new Scenario(seed, shape).runSteps();
        }
    }

    /** The calls of one filter, and the rows of each key that have passed it. */
    private static final class Filter {
        final ColumnReference column;
        final double selectivity;
        final Set<StartedCall> calls = new LinkedHashSet<>();
        final Map<String, Expression> demands = new HashMap<>();
        final Map<String, List<Map<String, Object>>> rowsByKey = new HashMap<>();

        Filter(int index, double selectivity) {
            column = new ColumnReference("filter " + index, SqlType.BOOLEAN);
            this.selectivity = selectivity;
        }

        GroupHarness.Member toMember() {
            return new GroupHarness.Member(
                    new PhysicalOperator.Over(
                            List.of(OverPlans.KEY),
                            List.copyOf(calls),
                            null,
                            Long.MAX_VALUE,
                            "group",
                            Map.copyOf(demands)),
                    List.of(column));
        }
    }

    private static final class Scenario {
        private final int seed;
        private final Shape shape;
        private final Random random;
        private final List<Filter> filters = new ArrayList<>();
        private List<GroupHarness> shards = List.of();
        private int createdFilterCount;
        private long timeNanos;

        /** Only the rates of keys depend on it. Every fifth step follows an hour without rows, so that keys lose their rings. */
        private long stepEndNanos;

        private double nullProbability;
        private double extremeProbability;

        Scenario(int seed, Shape shape) {
            this.shape = shape;
            this.seed = seed;
            random = new Random(Hashing.mixWord(seed));
        }

        void runSteps() {
            for (int step = 0; step < (shape == Shape.RARE_KEYS ? 120 : 16); step++) {
                stepEndNanos += TimeUnit.SECONDS.toNanos(shape == Shape.RARE_KEYS || (seed + step) % 5 == 0 ? 3600 : 1);
                if (step == 0 || random.nextInt(shape == Shape.RARE_KEYS ? 40 : 4) == 0) {
                    changeCalls();
                    replaceShards();
                } else if (random.nextInt(6) == 0) {
                    replaceShards();
                }
                if (random.nextInt(6) == 0) {
                    nullProbability = random.nextInt(3) * 0.4;
                    extremeProbability = random.nextInt(2) * random.nextDouble();
                }
                List<String> keys =
                        new ArrayList<>(Arrays.asList(shape == Shape.SHORT_RUNS ? null : "d", DEMANDED_KEY, "b", "c"));
                for (int index = 0; shape == Shape.MANY_KEYS && index < 3 * RowSelection.BLOCK_RUNS; index++) {
                    keys.add(Integer.toString(index));
                }
                Collections.shuffle(keys, random);
                long startNanos = timeNanos;
                long endNanos = startNanos;
                List<List<Map<String, Object>>> rowsByShard = Stream.<List<Map<String, Object>>>generate(ArrayList::new)
                        .limit(shards.size())
                        .toList();
                for (String key : keys) {
                    timeNanos = startNanos;
                    Stream.generate(() -> drawRow(key))
                            .limit(drawRunLength())
                            .forEach(rowsByShard.get(getOwner(key))::add);
                    endNanos = Math.max(endNanos, timeNanos);
                }
                timeNanos = endNanos + 1;
                IntStream.range(0, shards.size())
                        .forEach(shard -> runStep(shards.get(shard), keys, rowsByShard.get(shard)));
            }
        }

        private void runStep(GroupHarness shard, List<String> keys, List<Map<String, Object>> input) {
            List<String> readKeys = keys.subList(0, seed % 3 == 0 ? keys.size() : random.nextInt(keys.size() + 1));
            shard.getHarness().setRowFilter(readKeys.equals(keys) ? null : readKeys::contains);
            if (random.nextInt(20) == 0) {
                shard.getGroup().clearCaches();
            }
            List<List<Object>> output =
                    shard.runStep(new Step(Position.BEGINNING, Position.atTime(stepEndNanos), false), input);
            int firstResult = GroupHarness.FIRST_RESULT_INDEX;
            for (int index = 0; index < filters.size(); index++) {
                Filter filter = filters.get(index);
                Long operatorIndex = (long) index;
                List<Map<String, Object>> passed = input.stream()
                        .filter(row -> (Boolean) row.get(filter.column.name()))
                        .toList();
                Map<String, Integer> nextIndexes = new HashMap<>();
                for (Map<String, Object> row : passed) {
                    List<Map<String, Object>> keyRows =
                            filter.rowsByKey.computeIfAbsent(getKey(row), _ -> new ArrayList<>());
                    nextIndexes.putIfAbsent(getKey(row), keyRows.size());
                    keyRows.add(row);
                }
                List<List<Object>> actual = output.stream()
                        .filter(row -> row.get(1).equals(operatorIndex))
                        .toList();
                assertThat(actual.stream().map(List::getFirst).toList())
                        .isEqualTo(passed.stream()
                                .map(Scenario::getKey)
                                .filter(readKeys::contains)
                                .toList());
                for (List<Object> row : actual) {
                    int keyIndex = nextIndexes.merge((String) row.getFirst(), 1, Integer::sum) - 1;
                    if (random.nextDouble() * shape.rowsPerComparedRow * filter.selectivity < 1) {
                        checkResults(filter, (String) row.getFirst(), keyIndex, row.subList(firstResult, row.size()));
                    }
                }
                firstResult += filter.calls.size();
            }
        }

        private void checkResults(Filter filter, String key, int keyIndex, List<Object> results) {
            int index = 0;
            for (StartedCall call : filter.calls) {
                if (DEMANDED_KEY.equals(key)
                        || !filter.demands.containsKey(call.call().aggregate().name())) {
                    assertThat(results.get(index))
                            .as(() -> "seed %d, row %d of key %s, %s".formatted(seed, keyIndex, key, call))
                            .isEqualTo(NaiveFrames.evaluateCall(call, filter.rowsByKey.get(key), keyIndex));
                }
                index++;
            }
        }

        private static String getKey(Map<String, Object> row) {
            return (String) row.get(OverPlans.KEY.name());
        }

        private int drawRunLength() {
            return switch (shape) {
                case SHORT_RUNS -> random.nextInt(random.nextInt(6) == 0 ? 30 : 4);
                case MANY_KEYS -> random.nextInt(random.nextInt(20) == 0 ? 20 : 3);
                case RARE_KEYS -> random.nextInt(16);
                case LONG_RUNS -> random.nextInt(120);
                case LONG_FRAMES, MANY_ROWS -> random.nextInt(random.nextBoolean() ? 600 : 8);
                case MANY_FILTERS -> random.nextInt(random.nextBoolean() ? 200 : 4);
            };
        }

        private void changeCalls() {
            filters.removeIf(_ -> random.nextInt(5) == 0);
            for (int count = random.nextInt(shape.maxOperatorCount) + 1; filters.size() < count; ) {
                filters.add(new Filter(createdFilterCount++, SELECTIVITIES[random.nextInt(SELECTIVITIES.length)]));
            }
            for (Filter filter : filters) {
                List<StartedCall> previous = List.copyOf(filter.calls);
                filter.calls.removeIf(_ -> random.nextInt(3) == 0);
                for (int i = 0; i < (shape == Shape.MANY_FILTERS ? 1 : 3); i++) {
                    filter.calls.add(drawCall(filter));
                    if (i < previous.size()) {
                        OverCall call =
                                previous.get(random.nextInt(previous.size())).call();
                        filter.calls.add(OverPlans.createCall(
                                filter.column.name(),
                                call.aggregate().function(),
                                (ColumnReference) call.aggregate().argument(),
                                call.frame(),
                                timeNanos));
                    }
                }
                // A demand may only narrow, as it does when the query that needed all keys is dropped.
                filter.calls.stream()
                        .filter(_ -> random.nextInt(8) == 0)
                        .forEach(call ->
                                filter.demands.put(call.call().aggregate().name(), DEMAND));
            }
        }

        private void replaceShards() {
            List<GroupHarness.Member> members =
                    filters.stream().map(Filter::toMember).toList();
            List<GroupHarness> writers = shards;
            if (!writers.isEmpty() && random.nextInt(3) > 0) {
                shards = writers.stream()
                        .map(writer -> new GroupHarness(
                                random, members, random.nextBoolean() ? writer.takeState() : writer.copyState()))
                        .toList();
                return;
            }
            shards = Stream.generate(() -> new GroupHarness(random, members, null))
                    .limit(random.nextInt(1, 3))
                    .toList();
            IntStream.range(0, shards.size()).forEach(shard -> {
                KeyFilter filter = (keys, keyCount) -> IntStream.range(0, keyCount)
                        .filter(row -> getOwner(keys[0].getObject(row)) == shard)
                        .toArray();
                writers.forEach(writer -> shards.get(shard).copyKeys(writer, filter));
            });
        }

        private int getOwner(Object key) {
            return Objects.hashCode(key) % shards.size();
        }

        private StartedCall drawCall(Filter filter) {
            List<ColumnReference> arguments = OverPlans.ARGUMENTS;
            boolean sharesArgument = shape == Shape.MANY_FILTERS || random.nextBoolean();
            AggregateFunction function = NaiveFrames.FUNCTIONS.get(random.nextInt(NaiveFrames.FUNCTIONS.size()));
            ColumnReference number =
                    arguments.get((seed + (sharesArgument ? 0 : 1)) % OverPlans.NUMERIC_ARGUMENT_COUNT);
            ColumnReference argument = switch (function) {
                case EMA -> arguments.getFirst();
                case SUM, AVG, VAR_POP, VAR_SAMP -> number;
                case COUNT -> random.nextBoolean() ? null : arguments.get(seed % arguments.size());
                default -> sharesArgument ? number : arguments.get(random.nextInt(arguments.size()));
            };
            boolean lag = function == AggregateFunction.LAG;
            Frame.Unit unit = lag || seed % 2 == 0 || random.nextBoolean() ? Frame.Unit.ROWS : Frame.Unit.RANGE;
            boolean unbounded = function == AggregateFunction.EMA || (!lag && random.nextInt(5) == 0);
            int maxPreceding = 1 << (random.nextInt(7) + (shape == Shape.LONG_FRAMES ? 5 : 0));
            Frame frame = new Frame(unit, unbounded ? Frame.UNBOUNDED : random.nextInt(maxPreceding));
            return OverPlans.createCall(filter.column.name(), function, argument, frame, timeNanos);
        }

        private Map<String, Object> drawRow(String key) {
            timeNanos += random.nextInt(2);
            Map<String, Object> row = new HashMap<>();
            row.put(OverPlans.KEY.name(), key);
            row.put(PhysicalOperator.TIME.name(), timeNanos);
            filters.forEach(filter -> row.put(filter.column.name(), random.nextDouble() < filter.selectivity));
            for (ColumnReference argument : OverPlans.ARGUMENTS) {
                if (random.nextDouble() >= nullProbability) {
                    row.put(argument.name(), RandomValues.drawValue(random, argument.type(), extremeProbability));
                }
            }
            return row;
        }
    }
}
