package io.bullpen.formats.avro;

import io.bullpen.formats.ArrayReader;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.Selection;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.StreamTable;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The steps that choose, repeat or replace other steps. */
public final class CompositeSteps {
    private CompositeSteps() {}

    /** Reads any union. */
    public static final class Union extends AvroStep {
        private final StepSequence[] branches;

        Union(List<List<AvroStep>> branches) {
            this.branches = branches.stream().map(StepSequence::new).toArray(StepSequence[]::new);
        }

        public int readValue(byte[] source, int index, int end, int row) throws InvalidRecordException {
            int next = skipLong(source, index, end);
            return branches[decodeIndex(source, index, next, branches.length)].readValue(source, next, end, row);
        }
    }

    /** Reads a value without consuming it, because another selection needs it too. */
    public static final class Lookahead extends AvroStep {
        private final StepSequence value;

        Lookahead(List<AvroStep> value) {
            this.value = new StepSequence(value);
        }

        public int readValue(byte[] source, int index, int end, int row) throws InvalidRecordException {
            value.readValue(source, index, end, row);
            return index;
        }
    }

    /** Stands for a null, or for a field that the schema lacks. */
    public static final class Absent extends AvroStep {
        private final FieldReader[] readers;

        Absent(Selection selection) {
            readers = selection.listReaders().toArray(FieldReader[]::new);
        }

        public int readValue(byte[] source, int index, int end, int row) throws InvalidRecordException {
            FieldReader.storeNulls(readers, row);
            return index;
        }
    }

    /** Stands for a value that cannot fill its column. */
    public static final class Mismatch extends AvroStep {
        private final InvalidRecordException problem;

        Mismatch(InvalidRecordException problem) {
            this.problem = problem;
        }

        @SuppressWarnings("DoNotCallSuggester") // Generated code calls it.
        public int readValue(byte[] source, int index, int end, int row) throws InvalidRecordException {
            throw problem;
        }
    }

    /** Reads each element of an array into a row of its own. */
    public static final class EachElement extends AvroStep {
        private final ArrayReader array;
        private final StepSequence element;
        private final boolean emptyElements;

        EachElement(ArrayReader array, List<AvroStep> element, boolean emptyElements) {
            this.emptyElements = emptyElements;
            this.array = array;
            this.element = new StepSequence(element);
        }

        public int readValue(byte[] source, int index, int end, int row) throws InvalidRecordException {
            array.beginArray(row);
            BlockCursor items = new BlockCursor(index, emptyElements, StreamTable.MAX_ARRAY_LENGTH + 1L);
            while (items.findItem(source, end)) {
                items.index = element.readValue(source, items.index, end, array.addElement(row));
            }
            return items.index;
        }
    }

    /** Reads one element of an array, or the value of one key of a map. */
    public static final class OneItem extends AvroStep {
        private final int itemIndex;
        private final byte @Nullable [] key;
        private final SkipStep otherItem;
        private final StepSequence item;
        private final Absent absent;

        /** {@code step} is an element of an array or a member of a map. */
        OneItem(PathStep step, SkipStep otherItem, List<AvroStep> item, Absent absent) {
            itemIndex = step instanceof PathStep.Element(int index) ? index : -1;
            key = step instanceof PathStep.Member member ? member.name().getBytes(StandardCharsets.UTF_8) : null;
            this.otherItem = otherItem;
            this.item = new StepSequence(item);
            this.absent = absent;
        }

        public int readValue(byte[] source, int index, int end, int row) throws InvalidRecordException {
            BlockCursor items = new BlockCursor(index, key == null && otherItem.isEmpty(), itemIndex + 1L);
            int itemStart = -1;
            for (int i = 0; items.findItem(source, end); i++) {
                boolean selected = i == itemIndex;
                if (key != null) {
                    int keyStart = skipLong(source, items.index, end);
                    items.index = otherItem.skipBytes(source, items.index, end, row);
                    selected = Arrays.equals(source, keyStart, items.index, key, 0, key.length);
                }
                itemStart = selected ? items.index : itemStart;
                items.index = otherItem.readValue(source, items.index, end, row);
            }
            if (itemStart < 0) {
                absent.readValue(source, index, end, row);
            } else {
                item.readValue(source, itemStart, end, row);
            }
            return items.index;
        }
    }
}
