package io.bullpen.plan.physical;

import io.bullpen.data.KeyGroups;
import io.bullpen.data.Stored;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.SourcePartitioning;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A query with the recorded decisions from which every task derives the same physical plan.
 *
 * @param id unique in the catalog and never reused
 * @param startNanos the event time of the first row that it sees; {@code Long.MIN_VALUE} for the beginning
 * @param partitionCount the partitions of its result topic
 * @param cohort identifies the dataflow in which it started. Only queries of one cohort share state, so the state of
 *     two dataflows can be combined without a conflict.
 * @param namingCohort if it has resumed from saved state, the cohort from which the column names in that state derive
 * @param schemaId the ID of the schema of its results, if {@code format} uses a registry
 * @param inheritedRouting that of the version which it succeeds, or null if the routing follows from {@code plan}
 * @param usesFormat4Rules false for a query of formats 1 to 3, whose state would lose its identity under these rules: the equalities
 *     in the filters after a join are keys of its state, and an error in a {@code LOCF} value removes its row from later operators
 */
public record StandingQuery(
        @Stored("id") int id,
        @Stored("name") String name,
        @Stored("plan") LogicalPlan plan,
        @Stored("startNanos") long startNanos,
        @Stored("strategy") Strategy strategy,
        @Stored("placement") Placement placement,
        @Stored("format") DataFormat format,
        @Stored("partitionCount") int partitionCount,
        @Stored("cohort") int cohort,

        @Stored(value = "namingCohort", defaultJson = "null") @Nullable
        Integer namingCohort,

        @Stored(value = "schemaId", defaultJson = "0") int schemaId,

        @Stored(value = "inheritedRouting", defaultJson = "null") @Nullable
        ResultRouting inheritedRouting,

        @Stored(value = "usesFormat4Rules", defaultJson = "false")
        boolean usesFormat4Rules) {
    public static final int PRIMARY_COHORT = 0;
    /** The output index of a query's evaluation errors. Result partitions have the indexes from 0. */
    public static final int ERROR_OUTPUT = -1;
    /**
     * The most UTF-8 bytes in the strings of a result row's key and columns together. JSON escapes expand a byte at most
     * sixfold, so the record fits the 8 MiB of a result topic.
     */
    public static final int MAX_RESULT_STRING_BYTES = 1 << 20;

    /** Spreads consecutive integers evenly over the high bits. */
    private static final int GOLDEN_RATIO_MULTIPLIER = 0x9E3779B9;

    public StandingQuery withStrategy(Strategy newStrategy) {
        return copyWith(copy -> copy.strategy = newStrategy);
    }

    /** Creates a query of the primary cohort. */
    public StandingQuery(
            int id,
            String name,
            LogicalPlan plan,
            long startNanos,
            Strategy strategy,
            DataFormat format,
            int partitionCount) {
        this(
                id,
                name,
                plan,
                startNanos,
                strategy,
                Placement.DEFAULT,
                format,
                partitionCount,
                PRIMARY_COHORT,
                null,
                0,
                null,
                /* usesFormat4Rules= */ true);
    }

    public StandingQuery withCohort(int newCohort) {
        return copyWith(copy -> copy.cohort = newCohort);
    }

    /** Returns this query with the column names of the state that {@code saved} has written, in operators of its own cohort. */
    public StandingQuery withColumnNamesOf(StandingQuery saved) {
        return copyWith(copy -> {
            copy.namingCohort = Objects.requireNonNullElse(saved.namingCohort, saved.cohort);
            copy.usesFormat4Rules = saved.usesFormat4Rules;
        });
    }

    /** Returns this query in the operators of {@code other}, as far as their plans agree. */
    public StandingQuery withOperatorsOf(StandingQuery other) {

        return copyWith(copy -> {
            copy.cohort = other.cohort;
            copy.namingCohort = other.namingCohort;
            copy.usesFormat4Rules = other.usesFormat4Rules;
        });
    }

    public StandingQuery withSchemaId(int newSchemaId) {
        return copyWith(copy -> copy.schemaId = newSchemaId);
    }

    public StandingQuery withInheritedRouting(@Nullable ResultRouting routing) {
        return copyWith(copy -> copy.inheritedRouting = routing);
    }

    public StandingQuery withPlan(LogicalPlan newPlan) {
        return copyWith(copy -> copy.plan = newPlan);
    }

    public StandingQuery withPlacement(Placement newPlacement) {
        return copyWith(copy -> copy.placement = newPlacement);
    }

    /**
     * Returns the shard whose task writes {@code output}. All versions of a query have the same writer, because two writers
     * could commit consecutive steps out of order.
     *
     * <p>The name rotates the writers, so that the results of different queries for one hot key have different ones.
     * A partitioned source keeps a writer among the owners of the output's key groups, so that no row changes shard.
     */
    public int getWriterShard(int output, int shardCount) {
        // Similar queries have numbered names, whose hash codes are consecutive, and consecutive shards share a worker.
        long fraction = Integer.toUnsignedLong(name.hashCode() * GOLDEN_RATIO_MULTIPLIER);
        return rotateWriterShard(output, shardCount, limit -> (int) ((fraction * limit) >>> Integer.SIZE));
    }

    /** Is {@link #getWriterShard} in a generation of formats 1 to 3. */
    public int getFormat3WriterShard(int output, int shardCount) {
        return rotateWriterShard(output, shardCount, limit -> Math.floorMod(name.hashCode(), limit));
    }

    /** {@code rotation} returns a number below its argument. */
    private int rotateWriterShard(int output, int shardCount, IntUnaryOperator rotation) {
        if (shardCount <= 1) {
            return 0;
        }
        int firstShard = KeyGroups.getOwner(KeyGroups.getFirst(Math.max(output, 0), partitionCount), shardCount);
        SourcePartitioning partitioning =
                inheritedRouting == null ? plan.findStream().partitioning() : inheritedRouting.partitioning();
        int rotationLimit = partitioning == null ? shardCount : Math.max(1, shardCount / partitionCount);
        return (firstShard + rotation.applyAsInt(rotationLimit)) % shardCount;
    }

    private StandingQuery copyWith(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return new StandingQuery(
                id,
                name,
                copy.plan,
                startNanos,
                copy.strategy,
                copy.placement,
                format,
                partitionCount,
                copy.cohort,
                copy.namingCohort,
                copy.schemaId,
                copy.inheritedRouting,
                copy.usesFormat4Rules);
    }

    /** The components that can change. */
    private final class Copy {
        LogicalPlan plan = plan();
        Strategy strategy = strategy();
        Placement placement = placement();
        int cohort = cohort();

        @Nullable
        Integer namingCohort = namingCohort();

        int schemaId = schemaId();

        @Nullable
        ResultRouting inheritedRouting = inheritedRouting();

        boolean usesFormat4Rules = usesFormat4Rules();
    }
}
