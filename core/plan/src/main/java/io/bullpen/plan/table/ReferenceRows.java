package io.bullpen.plan.table;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One immutable version of a reference table, as boxed values. */
public record ReferenceRows(Map<List<Object>, List<@Nullable Object>> rowsByPrimaryKey) {}
