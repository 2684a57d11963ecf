package io.bullpen.catalog;

import io.bullpen.data.Position;
import io.bullpen.data.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The further copies of the tasks of an active generation. A <em>replica</em> computes the shards of one task on another worker, and a
 * <em>promotion</em> makes it the <em>owner</em> of that task, which writes the output and the state files.
 *
 * @param ownerNumbers by task index, the {@link Replica#number} of an owner that has been promoted
 */
public record Replication(
        @Stored("replicas") List<Replica> replicas,
        @Stored("ownerNumbers") Map<Integer, Integer> ownerNumbers) {
    public static final Replication NONE = new Replication(List.of(), Map.of());

    static final String NONE_JSON = "{\"replicas\":[],\"ownerNumbers\":{}}";

    /**
     * One replica of the task with index {@code task}.
     *
     * @param number is drawn from the numbers of generations. It is in the IDs of the replica's writers and in the names of its files.
     * @param checkpoint from which it starts, or null while it only collects its input
     * @param promoted true while the owner is being fenced
     */
    public record Replica(
            @Stored("number") int number,
            @Stored("task") int task,
            @Stored("slot") Generation.TaskSlot slot,
            @Stored("checkpoint") @Nullable Checkpoint checkpoint,
            @Stored("promoted") boolean promoted) {
        public TaskCopy toCopy() {
            return new TaskCopy(number, task, slot);
        }

        /** Returns this replica as a standby with one task, which needs the catalog, the source and the files from its checkpoint on. */
        public Generation toStandby() {
            Checkpoint start =
                    checkpoint == null ? Checkpoint.createInitial(Position.BEGINNING, List.of()) : checkpoint;
            return new Generation(number, false, List.of(slot), Generation.Recovery.ofStandby(number, start));
        }
    }

    public List<Replica> listPromoted() {
        return replicas.stream().filter(Replica::promoted).toList();
    }

    public List<Replica> listReplicas(int task) {
        return replicas.stream().filter(replica -> replica.task() == task).toList();
    }

    public Optional<Replica> findReplica(int number) {
        return replicas.stream().filter(replica -> replica.number() == number).findFirst();
    }

    Replication addReplicas(Map<Integer, Generation.TaskSlot> slotsByTask, int firstNumber) {
        List<Replica> all = new ArrayList<>(replicas);
        new TreeMap<>(slotsByTask)
                .forEach((task, slot) ->
                        all.add(new Replica(firstNumber + all.size() - replicas.size(), task, slot, null, false)));
        return new Replication(all, ownerNumbers);
    }

    Replication startReplicas(List<Integer> numbers, Checkpoint checkpoint) {
        return updateReplicas(
                numbers, replica -> new Replica(replica.number, replica.task, replica.slot, checkpoint, false));
    }

    Replication proposePromotion(List<Integer> numbers) {
        return updateReplicas(
                numbers, replica -> new Replica(replica.number, replica.task, replica.slot, replica.checkpoint, true));
    }

    Replication removeReplicas(Predicate<Replica> condition) {
        return new Replication(replicas.stream().filter(condition.negate()).toList(), ownerNumbers);
    }

    Replication withoutReplicas() {
        return new Replication(List.of(), ownerNumbers);
    }

    /** Returns the state in which the replicas that meet {@code condition} are owners. */
    Replication promoteReplicas(Predicate<Replica> condition) {
        Map<Integer, Integer> numbers = new TreeMap<>(ownerNumbers);
        replicas.stream().filter(condition).forEach(replica -> numbers.put(replica.task, replica.number));
        return new Replication(removeReplicas(condition).replicas, numbers);
    }

    private Replication updateReplicas(List<Integer> numbers, UnaryOperator<Replica> update) {
        return new Replication(
                replicas.stream()
                        .map(replica -> numbers.contains(replica.number) ? update.apply(replica) : replica)
                        .toList(),
                ownerNumbers);
    }
}
