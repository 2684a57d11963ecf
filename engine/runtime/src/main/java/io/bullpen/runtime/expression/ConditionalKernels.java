package io.bullpen.runtime.expression;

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
        for (int row = 0; row < rowCount; row++) {
            VectorRows.copyRow(chooseBranch(arguments, row), row, result, row);
        }
    }

    static void computeCoalesce(Vector[] arguments, int rowCount, Vector result) {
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
}
