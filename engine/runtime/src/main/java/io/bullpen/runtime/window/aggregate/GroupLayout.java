package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The states of encoded groups, in their order. A state has a name for each call that uses it, so a reader with other calls
 * finds the states that it shares with the writer.
 *
 * <pre>
 * | state count: varint | for each state: name count: varint | names |
 * </pre>
 */
public record GroupLayout(List<List<String>> namesByState) {
    public static GroupLayout readFrom(ByteReader source) {
        return new GroupLayout(Stream.generate(() -> Stream.generate(source::readString)
                        .limit(source.readVarintAsInt())
                        .toList())
                .limit(source.readVarintAsInt())
                .toList());
    }

    public void writeTo(ByteWriter target) {
        target.writeVarint(namesByState.size());
        for (List<String> names : namesByState) {
            target.writeVarint(names.size());
            names.forEach(target::writeString);
        }
    }

    /** Reads the encoded states of one batch of groups. */
    public ByteSlice[] readStates(ByteReader source) {
        var states = new ByteSlice[namesByState.size()];
        Arrays.setAll(states, _ -> source.readSlice());
        return states;
    }

    /** Returns the index of a state that has one of {@code names}, or -1. */
    int findState(List<String> names) {
        return IntStream.range(0, namesByState.size())
                .filter(state -> !Collections.disjoint(namesByState.get(state), names))
                .findFirst()
                .orElse(-1);
    }
}
