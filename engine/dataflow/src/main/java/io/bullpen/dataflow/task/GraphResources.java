package io.bullpen.dataflow.task;

import io.bullpen.dataflow.graph.OperatorSampler;
import io.bullpen.dataflow.graph.StoppedQueries;
import io.bullpen.exchange.ExchangeResources;

/** What the graphs of all shards of one task share. A task that resumes shards takes it from its predecessor. */
record GraphResources(ExchangeResources exchanges, StoppedQueries stoppedQueries, OperatorSampler sampler) {
    GraphResources() {
        this(new ExchangeResources(), new StoppedQueries(), new OperatorSampler());
    }
}
