package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.functions.aggregate.ArgumentDomain;

/** The values of one type, whose strings are codes of one dictionary. */
public final class ValueDomain implements ArgumentDomain {
    private final TypeKind kind;
    private final StringDictionary dictionary;
    private final Vector single;

    public ValueDomain(SqlType type, StringDictionary dictionary) {
        this.dictionary = dictionary;
        kind = type.kind();
        single = new Vector(type);
        single.setDictionary(dictionary);
        single.reset(1);
    }

    @Override
    public SqlType getType() {
        return single.getType();
    }

    @Override
    public int compareValues(long high, long low, long otherHigh, long otherLow) {
        return switch (kind) {
            case VARCHAR -> VectorRows.compareStrings(dictionary, (int) low, dictionary, (int) otherLow);
            case DOUBLE -> Double.compare(Double.longBitsToDouble(low), Double.longBitsToDouble(otherLow));
            default -> high == otherHigh ? Long.compareUnsigned(low, otherLow) : Long.compare(high, otherHigh);
        };
    }

    @Override
    public void writeValue(ByteWriter target, long high, long low) {
        single.setWide(0, high, low);
        VectorCodec.writeRows(target, single, 1);
    }

    @Override
    public Vector readValue(ByteReader source) {
        VectorCodec.readRows(source, single, 1);
        return single;
    }
}
