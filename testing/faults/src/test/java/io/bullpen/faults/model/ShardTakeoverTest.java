package io.bullpen.faults.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.model.ShardTakeoverModel.Defect;
import io.bullpen.faults.model.ShardTakeoverModel.State;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardTakeoverTest {
    @ParameterizedTest
    @CsvSource({"2, 2", "4, 1"})
    void commitsEachRowOnceAndCanAlwaysFinish(int endTime, int replicaCount) {
        var model = new ShardTakeoverModel(endTime, replicaCount, Defect.NONE);
        StateSpace<State> states = exploreModel(model);

        assertThat(states.getStateCount()).isGreaterThan(10_000);
        assertThat(states.findState(State::corrupt)).isEmpty();
        assertThat(states.findDeadEnd(model::isComplete)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "READS_POSITION_BEFORE_FENCING, 1, true",
        "IDENTIFIES_CHUNKS_BY_START_ALONE, 1, true",
        "FORGETS_COMMITTED_POSITIONS, 2, true",
        "FOLLOWS_REPLACED_SEQUENCER, 1, false",
        "FORGETS_STEPS_OF_SURVIVORS, 1, false",
        "DISCARDS_CHUNKS_BEFORE_CHECKPOINT, 1, false",
        "RESTORES_ONLY_ONCE, 1, false"
    })
    void needsEachRule(Defect defect, int replicaCount, boolean corrupts) {
        var model = new ShardTakeoverModel(2, replicaCount, defect);
        StateSpace<State> states = exploreModel(model);

        assertThat(corrupts ? states.findState(State::corrupt) : states.findDeadEnd(model::isComplete))
                .isPresent();
    }

    private static StateSpace<State> exploreModel(ShardTakeoverModel model) {
        return new StateSpace<>(
                model.createInitialState(), state -> state.corrupt() ? List.of() : model.listTransitions(state));
    }
}
