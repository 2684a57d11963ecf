package io.bullpen.plan.physical;

import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.SourcePartitioning;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the result keys of a query to the partitions of its topic. All versions of a query have the same one, so that a
 * key keeps its partition.
 *
 * @param partitioning that of the first version's leftmost stream
 * @param keyIndex the part of the result key that follows {@code partitioning}, or -1 if the whole key is hashed
 * @param keyTypes the type in which each part of the key is routed, which is that of the first version with such a part
 */
public record ResultRouting(
        @Stored("partitioning") @Nullable SourcePartitioning partitioning,
        @Stored("keyIndex") int keyIndex,
        @Stored(value = "keyTypes", defaultJson = "[]") List<SqlType> keyTypes) {
    private static final Set<TypeKind> PARTITIONED_KINDS = Set.of(TypeKind.VARCHAR, TypeKind.INT, TypeKind.BIGINT);

    /** Returns this routing with the types of those {@code keys} that it has none for. */
    public ResultRouting withKeyTypesOf(List<Expression> keys) {
        return new ResultRouting(
                partitioning,
                keyIndex,
                Stream.concat(
                                keyTypes.stream(),
                                keys.stream().skip(keyTypes.size()).map(Expression::type))
                        .toList());
    }

    public Routing toRouting(List<Expression> keys) {
        return partitioning != null
                        && keyIndex >= 0
                        && keyIndex < keys.size()
                        && PARTITIONED_KINDS.contains(keys.get(keyIndex).type().kind())
                ? new Routing.BySourcePartition(keys.get(keyIndex), partitioning)
                : new Routing.ByHash(keys);
    }
}
