package io.bullpen.faults.process;

import java.io.IOException;

/** Ends a fault. */
@FunctionalInterface
interface Repair {
    Repair NONE = () -> {};

    void run() throws IOException, InterruptedException;

    default Repair andThen(Repair next) {
        return () -> {
            run();
            next.run();
        };
    }
}
