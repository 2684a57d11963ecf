package io.bullpen.runtime.expression;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.tile.TileColumn;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Predicates of one VARCHAR column, whose signature is computed once per distinct value. */
final class StringPredicates extends PredicateGroup {
    /** Is in the signature of each value that has been evaluated. */
    private static final long KNOWN_BIT = Long.MIN_VALUE;

    private final TileColumn forms;
    private final Supplier<CodeMasks> codeMasks;
    private final DistinctStrings strings;
    private final DistinctStrings.Cursor cursor;
    private final List<ColumnReader> predicates = new ArrayList<>();

    /** Is indexed by {@link DistinctStrings#toKey}, so a batch without new values needs no value IDs. */
    private long[] signaturesByKey = {};

    /**
     * A bit for each key whose value satisfies no predicate, as most do for watchlists. Such keys read the signature at index 0, which
     * is no key, so that they miss the cache in a table of 1/64 the size.
     */
    private long[] unselectedKeys = {};

    private final IntArrayList knownKeys = new IntArrayList();
    private @Nullable StringDictionary dictionary;
    private boolean hasErrors;

    /** True if the batch's dictionary is so small that a set of its codes is a word. Such a batch needs no signature per row. */
    private boolean usesCodeSets;

    private long batchCodes;

    StringPredicates(ExpressionScope scope, ColumnReference column, DistinctStrings strings) {
        super(scope, column);
        this.strings = strings;

        forms = TileColumn.shareIn(scope, column);
        Supplier<CodeMasks> maskBuffer = scope.getBorrower().bindBuffer(CodeMasks.class, CodeMasks::new);
        codeMasks = scope.cachePerBatch(() -> {
            maskBuffer.get().loadCodes(operand.read().getWords(), forms.readPresentRows(), scope.getRowCount());
            return maskBuffer.get();
        });
        cursor = strings.openCursor(this::addValues);
    }

    @Override
    void addPredicate(Expression predicate, long bit) {
        predicates.add(strings.bindOverNewValues(predicate));
    }

    @Override
    boolean tryComputeSignatures() {
        StringDictionary current = operand.read().getDictionary();
        signaturesByKey = LongArrays.grow(signaturesByKey, DistinctStrings.countKeys(current));
        signaturesByKey[0] = KNOWN_BIT;
        unselectedKeys = LongArrays.grow(unselectedKeys, RowMask.countWords(signaturesByKey.length));
        usesCodeSets = current.size() <= Long.SIZE && !operand.hasErrors();
        if (!current.equals(dictionary) || !tryLookUpValues()) {
            dictionary = current;
            cursor.readValueIds();
            tryLookUpValues();
        }
        return !hasErrors;
    }

    @Override
    void keepRows(long bit, RowMask mask) {
        if (!usesCodeSets) {
            super.keepRows(bit, mask);
            return;
        }
        long trueCodes = selectCodes(bit);
        long falseCodes = batchCodes & ~trueCodes;
        boolean keepsNulls = (signaturesByKey[Vector.NULL] & bit) != 0;
        if (!keepsNulls && trueCodes == 0) {
            mask.clear();
        } else if (!keepsNulls && Long.bitCount(trueCodes) <= Long.bitCount(falseCodes)) {
            mask.intersectWith(codeMasks.get().selectRows(trueCodes));
        } else {
            if (!keepsNulls && operand.read().hasMarks()) {
                mask.intersectWith(forms.readPresentRows().getWords());
            }
            if (falseCodes != 0) {
                mask.removeRows(codeMasks.get().selectRows(falseCodes));
            }
        }
    }

    /** Returns the codes of the batch whose signatures have {@code bit}. */
    private long selectCodes(long bit) {
        long codes = 0;
        for (long remaining = batchCodes; remaining != 0; remaining &= remaining - 1) {
            long signature =
                    signaturesByKey[DistinctStrings.toKey(Long.numberOfTrailingZeros(remaining), Vector.PRESENT)];
            codes |= (signature & bit) == 0 ? 0 : Long.lowestOneBit(remaining);
        }
        return codes;
    }

    /** Looks up the values of the batch, and returns true if all have been evaluated. */
    private boolean tryLookUpValues() {
        if (!usesCodeSets) {
            return (lookUpBatch() & KNOWN_BIT) != 0;
        }
        RowMask presentRows = forms.readPresentRows();
        batchCodes = MaskKernels.collectMembers(forms.readOrderedWords(), presentRows);
        return selectCodes(KNOWN_BIT) == batchCodes
                && (signaturesByKey[Vector.NULL] != 0 || presentRows.countRows() == scope.getRowCount());
    }

    @Override
    void lookUpSignatures(Vector values, int start, int end, long[] signatures) {
        long[] table = signaturesByKey;
        long[] unselected = unselectedKeys;
        long[] codes = values.getWords();
        for (int row = start; row < end; row++) {
            int key = DistinctStrings.toKey(codes[row], values.getMark(row));
            signatures[row] = table[key & (((int) (unselected[key >> 6] >>> key) & 1) - 1)];
        }
    }

    private void addValues(int firstValueId, int valueCount) {
        if (firstValueId == 0) {
            hasErrors = false;
            knownKeys.forEach((int key) -> {
                signaturesByKey[key] = 0;
                unselectedKeys[key >> 6] = 0;
            });
            knownKeys.clear();
        }
        for (int row = 0; row < valueCount; row++) {
            knownKeys.add(strings.getKey(firstValueId + row));
            signaturesByKey[knownKeys.getInt(firstValueId + row)] = KNOWN_BIT;
        }
        for (int index = 0; index < predicates.size(); index++) {
            Vector conditions = predicates.get(index).read();
            for (int row = 0; row < valueCount; row++) {
                byte mark = conditions.getMark(row);
                hasErrors |= mark > Vector.NULL;
                signaturesByKey[knownKeys.getInt(firstValueId + row)] |=
                        mark == Vector.PRESENT ? conditions.getWords()[row] << index : 0;
            }
        }
        for (int row = 0; row < valueCount; row++) {
            int key = knownKeys.getInt(firstValueId + row);
            unselectedKeys[key >> 6] |= signaturesByKey[key] == KNOWN_BIT ? 1L << key : 0;
        }
    }
}
