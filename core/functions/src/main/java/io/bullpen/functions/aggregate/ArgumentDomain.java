package io.bullpen.functions.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;

/** Interprets the words of one argument. A result that is a string has a code of the first argument's domain. */
public interface ArgumentDomain {
    SqlType getType();

    int compareValues(long high, long low, long otherHigh, long otherLow);

    void writeValue(ByteWriter target, long high, long low);

    /** Returns a reused vector whose row 0 is what {@link #writeValue} wrote. */
    Vector readValue(ByteReader source);
}
