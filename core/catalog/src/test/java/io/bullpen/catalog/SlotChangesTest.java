package io.bullpen.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlotChangesTest {
    @Test
    void movesOnlyTheLastSlotIntoTheIndexOfALostOne() {
        List<Generation.TaskSlot> previous = createSlots("a", "b", "c", "d");

        SlotChanges changes = SlotChanges.computeChanges(previous, createSlots("a", "c", "d"));

        assertThat(changes.slotsByTask()).containsOnlyKeys(1);
        assertThat(changes.applyTo(previous)).isEqualTo(createSlots("a", "d", "c"));
    }

    @Test
    void givesNewSlotsTheVacantIndexesFirst() {
        List<Generation.TaskSlot> previous = createSlots("c", "d", "e");

        SlotChanges changes = SlotChanges.computeChanges(previous, createSlots("a", "b", "c", "e"));

        assertThat(changes.slotsByTask()).containsOnlyKeys(1, 3);
        assertThat(changes.applyTo(previous)).isEqualTo(createSlots("c", "a", "e", "b"));
    }

    @Test
    void assignsEveryUsableSlotOnce() {
        Random random = new Random(1);
        List<Generation.TaskSlot> slots = List.of();
        for (int round = 0; round < 500; round++) {
            List<Generation.TaskSlot> usable = createSlots("abcdefgh".split("")).stream()
                    .filter(_ -> random.nextBoolean())
                    .toList();

            slots = SlotChanges.computeChanges(slots, usable).applyTo(slots);

            assertThat(slots).containsExactlyInAnyOrderElementsOf(usable);
        }
    }

    private static List<Generation.TaskSlot> createSlots(String... workerIds) {
        return Stream.of(workerIds)
                .map(id -> new Generation.TaskSlot(id, 1, id + ":1", 1))
                .toList();
    }
}
