package io.bullpen.runtime.expression;

/** The binary operations of generated loops, each with the name of its method in {@link WordFunctions}. */
enum WordOperation {
    ADD("add"),
    SUBTRACT("subtract"),
    DISTANCE("getDistance"),
    MULTIPLY("multiply"),
    DIVIDE("divide"),
    REMAINDER("getRemainder"),
    ADD_ROUNDING_BIAS("addRoundingBias"),
    DIVIDE_ROUNDING_DOWN("divideRoundingDown"),
    EQUAL("isEqual"),
    LESS("isLess"),
    AND("and"),
    OR("or"),
    XOR("xor"),
    KEEP_IF("keepIf"),
    ADD_DOUBLES("addDoubles"),
    SUBTRACT_DOUBLES("subtractDoubles"),
    DISTANCE_OF_DOUBLES("getDistanceOfDoubles"),
    MULTIPLY_DOUBLES("multiplyDoubles"),
    LESS_DOUBLE("isLessDouble"),
    CONVERT_TO_DOUBLE("convertToDouble");

    private final String methodName;

    WordOperation(String methodName) {
        this.methodName = methodName;
    }

    String getMethodName() {
        return methodName;
    }

    /** Returns the magnitude bound of the result, given those of the operands. */
    double computeBound(double left, double right) {
        if (Double.isNaN(left) || Double.isNaN(right)) {
            return MagnitudeBounds.UNBOUNDED;
        }
        return switch (this) {
            case ADD, SUBTRACT, DISTANCE, ADD_ROUNDING_BIAS ->
                MagnitudeBounds.requireBelow(left + right, MagnitudeBounds.WORD_LIMIT);
            case MULTIPLY -> MagnitudeBounds.requireBelow(left * right, MagnitudeBounds.WORD_LIMIT);
            case ADD_DOUBLES, SUBTRACT_DOUBLES, DISTANCE_OF_DOUBLES ->
                MagnitudeBounds.requireBelow(left + right, Double.MAX_VALUE);
            case MULTIPLY_DOUBLES -> MagnitudeBounds.requireBelow(left * right, Double.MAX_VALUE);
            // A divisor is a constant, whose bound is its exact magnitude.
            case DIVIDE, DIVIDE_ROUNDING_DOWN, CONVERT_TO_DOUBLE -> left / right + 1;
            case REMAINDER, KEEP_IF -> left;
            // The operands are conditions, or one of them is 0.
            case OR -> Math.max(left, right);
            case EQUAL, LESS, LESS_DOUBLE, AND, XOR -> 1;
        };
    }
}
