package io.bullpen.planner.skew;

import io.bullpen.plan.physical.KeySplit;
import java.util.List;
import java.util.Optional;

/** A part of a plan whose cost one {@link KeySplit} can redistribute. A load is in nanoseconds per event, by shard. */
interface SplittableLoad {
    /** Returns no split, and then ever wider ones. */
    List<Optional<KeySplit>> listCandidates();

    Optional<KeySplit> findCurrentSplit();

    /** Returns the fraction of a shard's load that one thread must bear without a split. With one, it bears all. */
    double getSerialFraction();

    /** Returns true if the current split reserves tasks for a key that is no longer frequent, so that they stay idle. */
    boolean hasVanishedKey();

    /**
     * Adds to {@code loads} all costs but those of sliced rows.
     *
     * @param ignoresNoise true to spread a key evenly if sampling alone can explain that it seems frequent
     */
    void addOwnerLoads(Optional<KeySplit> split, boolean ignoresNoise, double[] loads);

    /** Returns the cost of the sliced rows of {@code split} in all tasks together. */
    double sumSliceLoads(KeySplit split);

    /** Adds the costs of the sliced rows to {@code loads}, by the task weights of {@code split}. */
    void addSliceLoads(KeySplit split, double[] loads);
}
