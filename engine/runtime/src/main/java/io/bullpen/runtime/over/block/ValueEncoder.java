package io.bullpen.runtime.over.block;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.functions.aggregate.ArgumentDomain;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.ValueDomain;
import io.bullpen.runtime.state.VectorCodec;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between vectors and {@link ValueArray}s, in which a string is its ID in a table of the group's state. */
public final class ValueEncoder {
    private final @Nullable KeyTable strings;
    private final Vector stringIds = new Vector(SqlType.BIGINT);
    private int[] ids = {};

    /** {@code strings} is null if no argument is a string. */
    public ValueEncoder(@Nullable KeyTable strings) {
        this.strings = strings;
    }

    public static boolean isString(SqlType type) {
        return type.kind() == TypeKind.VARCHAR;
    }

    /** Replaces the values of {@code target} by the first {@code count} rows of {@code source}. An error becomes NULL. */
    public void encodeVector(Vector source, int count, ValueArray target) {
        target.encodeVector(isString(source.getType()) ? internStrings(source, count) : source, count);
    }

    /** Replaces the rows of {@code target} by the first {@code count} of {@code values}. */
    public void decodeValues(ValueArray values, int count, Vector target) {
        values.decodeValues(count, target);
        resolveStrings(target, count);
    }

    /** If {@code results} are strings, replaces their IDs by the codes of a dictionary. */
    public void resolveStrings(Vector results, int count) {
        if (isString(results.getType())) {
            Vector column = getColumn();
            long[] words = results.getWords();
            for (int row = 0; row < count; row++) {
                words[row] = results.getMark(row) == Vector.PRESENT ? column.getWords()[(int) words[row]] : 0;
            }
            results.setDictionary(column.getDictionary());
        }
    }

    public ArgumentDomain createDomain(SqlType type) {
        return isString(type) ? new StringDomain() : new ValueDomain(type, new StringDictionary());
    }

    private Vector getColumn() {
        return Objects.requireNonNull(strings).getColumn(0);
    }

    private Vector internStrings(Vector source, int count) {
        ids = IntArrays.grow(ids, count, 0);
        Objects.requireNonNull(strings).internKeys(new Vector[] {source}, count, ids);
        stringIds.reset(count);
        for (int row = 0; row < count; row++) {
            stringIds.getWords()[row] = ids[row];
            stringIds.setMark(row, source.getMark(row));
        }
        return stringIds;
    }

    private final class StringDomain implements ArgumentDomain {
        private final Vector decoded = new Vector(SqlType.VARCHAR);

        @Override
        public SqlType getType() {
            return SqlType.VARCHAR;
        }

        @Override
        public int compareValues(long high, long low, long otherHigh, long otherLow) {
            return VectorRows.compareValues(getColumn(), (int) low, getColumn(), (int) otherLow);
        }

        @Override
        public void writeValue(ByteWriter target, long high, long low) {
            VectorCodec.writeRows(target, getColumn(), new int[] {(int) low}, 1);
        }

        @Override
        public Vector readValue(ByteReader source) {
            if (decoded.getDictionary().isFull()) {
                decoded.setDictionary(new StringDictionary());
            }
            VectorCodec.readRows(source, decoded, 1);
            return internStrings(decoded, 1);
        }
    }
}
