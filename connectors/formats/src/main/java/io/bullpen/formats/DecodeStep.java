package io.bullpen.formats;

/**
 * Reads or skips one value of a binary format. The public method that {@link #getMethodName} names has the parameters {@code (byte[] source,
 * int index, int end, int row)}: it takes the value at {@code index} of a record that ends at {@code end}, stores it in
 * {@code row}, and returns the index after it.
 */
public abstract class DecodeStep {
    public String getMethodName() {
        return "readValue";
    }

    /** Returns how many of the following steps are skipped if this one returns a complemented index. */
    public int getGuardedCount() {
        return 0;
    }

    /** Returns {@code cause} with the name of the column or field, unless it has one. */
    public InvalidRecordException describeProblem(InvalidRecordException cause) {
        return cause;
    }
}
