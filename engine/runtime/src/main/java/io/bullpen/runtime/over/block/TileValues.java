package io.bullpen.runtime.over.block;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads an expression of a {@link Tile} as a {@link ValueArray}, which is encoded once for all large selections. */
public final class TileValues {
    /** A selection with fewer than one in this many rows of its tile does not cause work on the whole tile. */
    private static final int MAX_TILE_ROWS_PER_ROW = 16;

    private final Tile tile;
    private final ColumnReader column;
    private final Supplier<ValueArray> tileBuffer;
    private final Supplier<ValueBounds> tileBounds;
    private final BufferPool.Borrower borrower;
    private final Supplier<Vector> gatherBuffer;
    private final BatchConsumer evaluation;

    /** The rows that {@code evaluation} computes, or null for all. */
    private int @Nullable [] requestedRows;

    private @Nullable Vector evaluated;
    private long encodedTileNumber;

    /** {@code guard} attributes the failures of the evaluation to the queries that need {@code expression}. */
    public TileValues(Tile tile, Expression expression, UnaryOperator<BatchConsumer> guard) {
        this.tile = tile;
        column = tile.getScope().bind(expression);
        tileBuffer = tile.getScope().getBorrower().bindBuffer(ValueArray.class, ValueArray::new);
        tileBounds = tile.getScope()
                .cachePerBatch(
                        () -> ValueBounds.measureValues(tileBuffer.get(), tile.getRowCount(), expression.type()));
        borrower = tile.getScope().getPool().createBorrower();
        gatherBuffer = borrower.bindVector(expression.type());
        evaluation = guard.apply(this::evaluateRows);
    }

    /** Returns the values of {@code selection}, in {@code buffer} or in a read-only array that is valid until the tile ends. */
    ValueArray readValues(RowSelection selection, ValueEncoder encoder, Supplier<ValueArray> buffer) {
        int count = selection.getRowCount();
        if (!tryEncodeTile(count, encoder)) {
            encodeRows(selection.getTileRows(), count, encoder, buffer.get());
            return buffer.get();
        }
        if (selection.isComplete()) {
            return tileBuffer.get();
        }
        buffer.get().gatherValues(tileBuffer.get(), selection.getTileRows(), count);
        return buffer.get();
    }

    /** Returns all rows of the tile, or null if it is not worth encoding for {@code neededCount} of them. */
    @Nullable
    ValueArray findTileValues(int neededCount, ValueEncoder encoder) {
        return tryEncodeTile(neededCount, encoder) ? tileBuffer.get() : null;
    }

    /** Returns the bounds of all rows of the tile, or null if it is not worth encoding for {@code neededCount} of them. */
    @Nullable
    ValueBounds findTileBounds(int neededCount, ValueEncoder encoder) {
        return tryEncodeTile(neededCount, encoder) ? tileBounds.get() : null;
    }

    private boolean tryEncodeTile(int neededCount, ValueEncoder encoder) {
        if (encodedTileNumber != tile.getNumber() && neededCount * MAX_TILE_ROWS_PER_ROW >= tile.getRowCount()) {
            encodeRows(null, tile.getRowCount(), encoder, tileBuffer.get());
            encodedTileNumber = tile.getNumber();
        }
        return encodedTileNumber == tile.getNumber();
    }

    private void encodeRows(int @Nullable [] rows, int count, ValueEncoder encoder, ValueArray target) {
        requestedRows = rows;
        evaluation.acceptBatch(count);
        encoder.encodeVector(Objects.requireNonNull(evaluated), count, target);
        borrower.returnBuffers();
    }

    private void evaluateRows(int count) {
        if (requestedRows == null) {
            evaluated = column.read();
        } else {
            evaluated = gatherBuffer.get();
            column.gatherRows(requestedRows, count, evaluated);
        }
    }
}
