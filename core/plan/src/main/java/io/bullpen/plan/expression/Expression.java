package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;

/** A typed, deterministic scalar expression. Equal expressions have equal values, which is the basis of sharing. */
public sealed interface Expression permits ColumnReference, Literal, Call, Lambda {
    SqlType type();
}
