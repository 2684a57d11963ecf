package io.bullpen.functions.aggregate;

import java.util.List;

/**
 * What the states of one call share. They belong to one thread.
 *
 * @param domains has an element per argument that is read from rows
 * @param constant the value of the call's constant argument, or 0
 * @param bounded true for a bounded frame, whose state loses rows, and is neither stored nor merged
 * @param scratch is overwritten by any state
 */
public record StateContext(List<ArgumentDomain> domains, double constant, boolean bounded, ExactSum scratch) {
    public StateContext(List<ArgumentDomain> domains, double constant, boolean bounded) {
        this(domains, constant, bounded, new ExactSum());
    }
}
