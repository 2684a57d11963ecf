package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;

/** The value of an input column. Names are unique within the output of a plan node. */
@Stored("ColumnReference")
public record ColumnReference(
        @Stored("name") String name, @Stored("type") SqlType type) implements Expression {}
