package io.bullpen.runtime.expression;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.functions.Kernel;
import java.util.Arrays;

/** Three-valued logic, and the functions that may ignore a NULL or an error in an argument. */
final class ConditionalKernels {
    private ConditionalKernels() {}

    /** Returns AND if the {@code prevailing} condition is 0, and OR if it is 1. */
    static Kernel createConnective(long prevailing) {
        return (arguments, rowCount, result) -> {
            long[] decided = result.getWords();
            Arrays.fill(decided, 0, rowCount, 0);
            for (Vector argument : arguments) {
                long[] words = argument.getWords();
                for (int row = 0; row < rowCount; row++) {
                    decided[row] |= WordFunctions.isEqual((words[row] ^ prevailing) | argument.getMark(row), 0);
                }
            }
            VectorRows.mergeMarks(arguments, rowCount, result);
            if (result.hasMarks()) {
                byte[] marks = result.useMarks();
                for (int row = 0; row < rowCount; row++) {
                    marks[row] = (byte) WordFunctions.keepIf(marks[row], decided[row] ^ 1);
                }
            }
            for (int row = 0; row < rowCount; row++) {
                decided[row] ^= prevailing ^ 1;
            }
        };
    }

    static void computeNot(Vector[] arguments, int rowCount, Vector result) {
        for (int row = 0; row < rowCount; row++) {
            result.getWords()[row] = arguments[0].getWords()[row] ^ 1;
        }
        VectorRows.mergeMarks(arguments, rowCount, result);
    }

    static void computeIsNull(Vector[] arguments, int rowCount, Vector result) {
        for (int row = 0; row < rowCount; row++) {
            byte mark = arguments[0].getMark(row);
            result.getWords()[row] = WordFunctions.isEqual(mark, Vector.NULL);
            if (mark > Vector.NULL) {
                result.setMark(row, mark);
            }
        }
    }

    static void computeCase(Vector[] arguments, int rowCount, Vector result) {
        if (consistOfWords(arguments)) {
            blendBranches(arguments, rowCount, result);
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            VectorRows.copyRow(chooseBranch(arguments, row), row, result, row);
        }
    }

    static void computeCoalesce(Vector[] arguments, int rowCount, Vector result) {
        if (consistOfWords(arguments)) {
            blendPresentValues(arguments, rowCount, result);
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            int index = 0;
            while (index < arguments.length - 1 && arguments[index].getMark(row) == Vector.NULL) {
                index++;
            }
            VectorRows.copyRow(arguments[index], row, result, row);
        }
    }

    /** Returns the result of the first TRUE condition, or an earlier condition that is an error. */
    private static Vector chooseBranch(Vector[] arguments, int row) {
        for (int index = 0; index < arguments.length - 1; index += 2) {
            Vector condition = arguments[index];
            byte mark = condition.getMark(row);
            if (mark > Vector.NULL) {
                return condition;
            }
            if (mark == Vector.PRESENT && condition.getWords()[row] != 0) {
                return arguments[index + 1];
            }
        }
        return arguments[arguments.length - 1];
    }

    private static boolean consistOfWords(Vector[] arguments) {
        return arguments[arguments.length - 1].getType().kind() != TypeKind.VARCHAR
                && Arrays.stream(arguments).noneMatch(Vector::isWide);
    }

    /** Is {@link #computeCase} without a branch per row. Each WHEN overwrites the results of the later ones. */
    private static void blendBranches(Vector[] arguments, int rowCount, Vector result) {
        result.copyFrom(arguments[arguments.length - 1], rowCount);
        long[] words = result.getWords();
        for (int index = arguments.length - 3; index >= 0; index -= 2) {
            Vector condition = arguments[index];
            Vector branch = arguments[index + 1];
            for (int row = 0; row < rowCount; row++) {
                words[row] = blendWords(words[row], branch.getWords()[row], getTrueBit(condition, row));
            }
            if (result.hasMarks() || branch.hasMarks() || condition.hasErrors(rowCount)) {
                for (int row = 0; row < rowCount; row++) {
                    long mark = blendWords(result.getMark(row), branch.getMark(row), getTrueBit(condition, row));
                    result.setMark(row, condition.getMark(row) > Vector.NULL ? condition.getMark(row) : (byte) mark);
                }
            }
        }
    }

    private static void blendPresentValues(Vector[] arguments, int rowCount, Vector result) {
        result.copyFrom(arguments[arguments.length - 1], rowCount);
        long[] words = result.getWords();
        for (int index = arguments.length - 2; index >= 0; index--) {
            Vector argument = arguments[index];
            for (int row = 0; row < rowCount; row++) {
                words[row] = blendWords(argument.getWords()[row], words[row], getNullBit(argument, row));
            }
            if (result.hasMarks() || argument.hasErrors(rowCount)) {
                for (int row = 0; row < rowCount; row++) {
                    long mark = blendWords(argument.getMark(row), result.getMark(row), getNullBit(argument, row));
                    result.setMark(row, (byte) mark);
                }
            }
        }
    }

    private static long getTrueBit(Vector condition, int row) {
        return condition.getWords()[row] & ((condition.getMark(row) - 1L) >>> 63);
    }

    private static long getNullBit(Vector column, int row) {
        return WordFunctions.isEqual(column.getMark(row), Vector.NULL);
    }

    /** Returns {@code replacement} if {@code condition} is 1, and {@code word} if it is 0. */
    private static long blendWords(long word, long replacement, long condition) {
        return word ^ WordFunctions.keepIf(word ^ replacement, condition);
    }
}
