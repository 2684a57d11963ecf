package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.BatchScope;
import java.util.ArrayList;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.data.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
/** A column with one bit for each of up to 64 masks over a batch, so that an exchange can carry them with the rows. */
public final class SignatureColumn {
private final ColumnReference column;
private final BatchScope scope;
private final Supplier<Vector> buffer;
private final List<Supplier<long[]>> masks = new ArrayList<>();
private final long[][] batchMasks = new long[Long.SIZE][];
private final long[] block = new long[Long.SIZE];

/** Adds the column {@code name} to {@code origin}. */
public SignatureColumn(String name, ExpressionScope origin) {
column = new ColumnReference(name, SqlType.BIGINT);
scope = origin;
buffer = origin.getBorrower().bindVector(SqlType.BIGINT);
origin.defineColumn(column, () -> this::computeSignatures);
}

/** Adds a mask over the origin, and returns the index of its bit. */
public int addMask(Supplier<long[]> mask) {
masks.add(mask);
return masks.size() - 1;
}

/** Returns the filter that selects the rows of the mask at {@code index} in {@code receiver}, which is downstream. */
public RowFilter bindMask(int index, BatchScope receiver) {
return receiver.share(List.of(SignatureMasks.class, column), () -> bindMasks(receiver)).bindBit(index);
}

private SignatureMasks bindMasks(BatchScope receiver) {
ColumnReader received = receiver.bind(column);
return new SignatureMasks(receiver, (firstRow, count, signatures) -> System.arraycopy(received.read().getWords(), firstRow, signatures, 0, count));
}

private Vector computeSignatures() {
for (int index = 0; index < masks.size(); index++) {
batchMasks[index] = masks.get(index).get();
}
int rowCount = scope.getRowCount();
Vector signatures = buffer.get();
signatures.reset(rowCount);
for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
Arrays.fill(block, 0);
for (int index = 0; index < masks.size(); index++) {
block[index] = batchMasks[index][firstRow / Long.SIZE];
}
SignatureMasks.transposeBits(block, Long.SIZE);
System.arraycopy(block, 0, signatures.getWords(), firstRow, Math.min(Long.SIZE, rowCount - firstRow));
}
return signatures;
}
}
