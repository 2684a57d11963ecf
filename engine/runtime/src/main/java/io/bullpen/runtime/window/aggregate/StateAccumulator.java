package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.functions.aggregate.ArgumentDomain;
import io.bullpen.functions.aggregate.ArgumentRow;
import io.bullpen.functions.aggregate.StateContext;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.state.ValueDomain;
import java.util.List;
import java.util.function.Function;

/** Runs any aggregate with the {@link AggregateState} of its definition. */
sealed class StateAccumulator extends ObjectAccumulator<AggregateState> {
    private static final long MIN_COMPACTION_BYTES = 1 << 20;

    private final StateFactory factory;

    private final ArgumentRow row = new ArgumentRow();
    private long compactionBytes = MIN_COMPACTION_BYTES;

    /** Creates states whose strings are in a dictionary that outlives those of the input batches. */
    private static final class StateFactory {
        private final Function<StateContext, ? extends AggregateState> constructor;
        private final List<Expression> inputs;
        private StringDictionary dictionary;
        private StateContext context;

        StateFactory(Function<StateContext, ? extends AggregateState> constructor, List<Expression> inputs) {
            this.constructor = constructor;
            this.inputs = inputs;
            replaceDictionary();
        }

        AggregateState createState() {
            return constructor.apply(context);
        }

        private void replaceDictionary() {
            StringDictionary empty = new StringDictionary();
            dictionary = empty;
            List<ArgumentDomain> domains = inputs.stream()
                    .<ArgumentDomain>map(input -> new ValueDomain(input.type(), empty))
                    .toList();
            context = new StateContext(domains, 0, /* bounded= */ false);
        }
    }

    StateAccumulator(List<Expression> inputs, Function<StateContext, ? extends AggregateState> constructor) {
        this(new StateFactory(constructor, inputs));
    }

    private StateAccumulator(StateFactory factory) {
        super(factory.inputs, new GroupObjects<>(factory::createState, AggregateState::getRetainedBytes));
        this.factory = factory;
    }

    @Override
    public void prepareBatch(Vector values) {
        if (factory.dictionary.exceeds(compactionBytes)) {
            removeUnusedStrings();
        }
    }

    @Override
    public void addValues(Vector[] inputs, GroupedRows batch) {
        Vector first = inputs[0];
        Vector last = inputs[inputs.length - 1];
        for (int i = 0; i < batch.size(); i++) {
            int index = batch.rows()[i];
            if (first.getMark(index) == Vector.PRESENT && last.getMark(index) == Vector.PRESENT) {
                row.setFirst(first.getHighWord(index), loadWord(first, index));
                if (inputs.length > 1) {
                    row.setSecond(last.getHighWord(index), loadWord(last, index));
                }
                objects.getOrCreateObject(batch.groups()[i]).addRow(row);
            }
        }
    }

    @Override
    void serializeState(int group, ByteWriter target) {
        objects.getOrCreateObject(group).writeTo(target);
    }

    @Override
    public void addPartials(Vector[] partials, GroupedRows batch) {
        forEachPartial(partials[0], batch, this::addSerialized);
    }

    void addSerialized(int group, ByteSlice partial) {
        objects.getOrCreateObject(group).addFrom(new ByteReader(partial));
    }

    ResultWriter bindResults(AggregateCall call) {
        var function = call.function().getDefinition().resultFactory().apply(call.getConstant());
        return (groups, rowCount, target) -> {
            target.setDictionary(factory.dictionary);
            for (int i = 0; i < rowCount; i++) {
                function.writeResult(objects.getOrCreateObject(groups[i]), target, i);
            }
        };
    }

    @Override
    public void releaseMemory() {
        super.releaseMemory();
        factory.replaceDictionary();
        compactionBytes = MIN_COMPACTION_BYTES;
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + factory.dictionary.getRetainedBytes();
    }

    private long loadWord(Vector values, int index) {
        long word = values.getWords()[index];
        return values.getType().kind() == TypeKind.VARCHAR
                ? factory.dictionary.intern(values.getDictionary(), (int) word)
                : word;
    }

    /** Recreates each state with a new dictionary. The next call waits until new strings have paid for it. */
    private void removeUnusedStrings() {
        factory.replaceDictionary();
        ByteWriter stored = new ByteWriter();
        objects.replaceObjects((state, replacement) -> {
            stored.setLength(0);
            state.writeTo(stored);
            replacement.addFrom(new ByteReader(stored.toSlice()));
        });
        compactionBytes = MIN_COMPACTION_BYTES + factory.dictionary.getRetainedBytes() + getRetainedBytes();
    }

    /** Runs the percentiles, in a tree. */
    static final class OfValues extends StateAccumulator implements ValueSetAccumulator.Incremental {
        /** The stored form of a value is smaller than its node by at least this factor. */
        private static final int MIN_COMPRESSION = 2;

        OfValues(List<Expression> inputs, Function<StateContext, ? extends AggregateState> constructor) {
            super(inputs, constructor);
        }

        @Override
        void addSerialized(int group, ByteSlice partial) {
            objects.getOrCreateObject(group).addFrom(convertPartial(partial));
        }

        @Override
        public void addMultiplicities(Vector partials, GroupedRows batch, int change) {
            prepareBatch(partials);
            forEachPartial(partials, batch, change > 0 ? this::addSerialized : this::subtractSerialized);
        }

        private void subtractSerialized(int group, ByteSlice partial) {
            AggregateState removed = super.factory.createState();
            removed.addFrom(convertPartial(partial));
            objects.getOrCreateObject(group).subtractState(removed);
        }

        private ByteReader convertPartial(ByteSlice partial) {
            return SortedWordsAccumulator.convertPartial(
                    partial, super.factory.context.domains().getFirst());
        }

        @Override
        public long estimateLargestSetBytes() {
            return (long) (getRetainedBytes() * objects.estimateLargestShare()) / MIN_COMPRESSION;
        }
    }
}
