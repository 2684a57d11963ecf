package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;

/** The value of an input column. Names are unique within the output of a plan node. */
public record ColumnReference(String name, SqlType type) implements Expression {}
