package io.bullpen.runtime.expression;

/** What a generated loop computes for each row. It holds no name and no literal, so many expressions have one shape. */
sealed interface Shape {
    /** The row's word in the input column {@code index}. */
    record Input(int index) implements Shape {}

    /** The word of a literal, which is passed to the loop. */
    record Parameter(int index) implements Shape {}

    /** A word that follows from the types, such as a power of ten, and that the JIT compiler can fold. */
    record Constant(long word) implements Shape {}

    /** The result of an operation. */
    record Binary(WordOperation operation, Shape left, Shape right) implements Shape {}
}
