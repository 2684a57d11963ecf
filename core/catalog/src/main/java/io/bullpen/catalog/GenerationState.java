package io.bullpen.catalog;

import java.util.List;

/**
 * What a {@link Generation} is doing. Only {@link Generation#applyChange} leads from one state to another.
 *
 * <pre>
 *             ProposeGeneration, from any state
 *                           |
 *                           v      ActivateGeneration
 *                       Proposed ----------------------> Stopped, without tasks
 *                           |
 *                           v         RetireWriters
 * AddStandby,       .-> Running  ----------------------> Isolating --. RetireWriters
 * RemoveStandby     '---' |  ^   <---------------------      ^-------'
 *                         |  |      CompleteIsolation
 *         ProposeTakeover v  | CompleteTakeover
 *                      TakingOver
 *
 * AddReplicas,      .->          ProposePromotion
 * StartReplicas,    |   Running  ----------------------> Promoting --. ProposePromotion
 * RemoveReplicas    '--          <---------------------      ^-------'
 *                                CompletePromotion
 * </pre>
 */
public sealed interface GenerationState {
    /** Its number is recorded, and its predecessor is being fenced. No task runs. */
    record Proposed() implements GenerationState {}

    /** Its tasks commit, and each of {@code standbys} computes the same rows. */
    record Running(List<Generation> standbys) implements GenerationState {}

    /** Its tasks commit everything but the topics of {@code failures}, whose queries are about to fail. It has no standby. */
    record Isolating(List<WriteFailure> failures) implements GenerationState {}

    /** The owners of the tasks of {@code replicas} are being fenced, after which those commit. The other tasks commit meanwhile. */
    record Promoting(List<Replication.Replica> replicas) implements GenerationState {}

    /** Its predecessor is being fenced, after which the tasks of {@code successor} commit. */
    record TakingOver(Generation successor) implements GenerationState {}

    /** Its predecessor is fenced, and it has no tasks for now or for good. */
    record Stopped() implements GenerationState {}

    /** It is one of {@link Running#standbys}, or a {@link TakingOver#successor}. */
    record Standby() implements GenerationState {}
}
