/**
 * Scalar expressions on boxed values. A value has the class that its {@link io.bullpen.data.TypeKind} names, or is null,
 * or is an {@link io.bullpen.data.EvaluationError}.
 */
package io.bullpen.reference.expression;
