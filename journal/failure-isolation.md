# Keeping one failure from stopping everything

## A statement that blocked a recovery

A worker was killed inside a transaction, and another table's only query was dropped. All output and SQL stalled for 61 s. The leader ran one
operation at a time. The drop read the position topic to its end, which the dead writer's transaction hid, and the recovery that would have
fenced that writer waited behind the drop. Two recoveries could block each other in the same way, and so could any statement that waited for Kafka.

| Option | Outcome |
| --- | --- |
| Fence failed writers outside the queue, and keep the queue | Rejected. It fixes this trace, but `ADVANCE WATERMARK` on an unreachable source still blocks recovery. |
| A timeout on operations | Rejected. The recovery still waits that long. |
| A position partition per dataflow | Rejected. It changes stored data, and has the same gap as the first. |
| Queue only the appends | Chosen. |

A generation change is now two transactions with an unlocked wait between them, per dataflow. An update that waits for its hold or its changes is
abandoned when such a transaction is due, and starts again. That needed no new message, because any transaction already ends a hold.

## Failing one query

All queries of a task commit in one transaction, so one refused topic aborts the others' rows too, and a new generation is unavoidable.
The question was where the failed query ends.

| Option | Outcome |
| --- | --- |
| At a cut above all committed output, like a suspension | Rejected. It would have to write the rows up to that cut, or run the operator that throws. |
| The same, with a flag that drops its rows and its operators | Rejected. Its state at the cut would not exist, and every reader of the plan would need the flag. |
| At the checkpoint, with the committed position of each of its outputs | Chosen. The state is in the checkpoint, and `RESUME` is the ordinary one. |

The positions stay out of the successor's `Recovery`. There they would claim that its readers had reached them, which the truncation check relies on.

For a deleted topic, keeping the positions would start the new topic with partial windows, because outputs stop at different steps. It starts at the
checkpoint instead, at the price of repeating a few seconds for a consumer of the old one.

An exception is attributed by a wrapper around each operator, which costs one call per batch. Bisecting the queries with trial generations would also
separate those that share an operator, but needs nine restarts for 300 queries. Neither was timed.

## Backoff

Waiting before the fence would leave the failed transactions open, which blocks the position topic for every dataflow. So a backoff is a generation without
tasks. The interval counts from the previous start: a generation that took a minute to fail, as in a broker outage, has waited enough.

Each failure used to count against a worker, and two exclude it. A dataflow that failed for its own reasons thus restarted all the others. A failure that names
a topic or an operator now counts against none.

## The end of a failed query

Ending at the checkpoint leaves each partition committed to another time. A drop kept that, so a window could have the results of
only some keys. Another definition skipped what each partition had, which loses or repeats rows if its keys or windows differ.

| Option | Outcome |
| --- | --- |
| Start the successor at the latest position, and report a gap | Rejected. The missing rows can be computed. |
| Let the next generation write them | Rejected. A writer committed that step, so no operator throws below it, but a refusing topic would stop the other queries again. |
| Let the statement add a version of the old definition that ends at the latest position | Chosen. It is an ordinary resumption with a recorded end, in a dataflow of its own. |

A statement that follows `RESUME` closely had the same fault, so no cut of that query lies below the position either. The verifier
computes a failed query up to there, and requires only the rows below the checkpoint.

## A missing node

Comparing the checkpoint's node IDs with the previous plan would need that plan, and would miss a plan change that loses a node. Instead,
after all restores, no node of a query that started before the cut may be new.

## Believing a deletion

A client retried a missing partition for 5 s, because brokers learn of a new topic one by one. But a writer uses only topics whose
creation has waited for every broker, so 0.1 s of retries suffice. Dropping the deleted topic's rows inside the transaction would avoid
the restart too. It was rejected, because a consumer that follows the query to its new topic would miss them.

The coordinator also waited 0.6 s to see whether a worker had died. A failure that names a topic no longer waits.
Four deletions among 304 queries then stalled the others for a median of 2.0 s and at most 6.2 s, in one run on a shared machine.
The leader also looked up each of the 304 topics on a connection of its own, and now sends one request. The fence, the restore and the replay remain.

## Resuming a replacement

In simulation seed 49, a query failed while a replacement with `'state' = 'empty'` had committed rows but no checkpoint. `RESUME`
continued it with the old version's state, which gave other rows. It now replays the source from the replacement's own start.

In seed 56, a successor without windows took over the rows of an open window, but skipped those below the failure's positions, which
were in no result. The positions now stop applying once a version has completed them.

## Failing a query without a restart

A refused topic restarted the dataflow, and one without replicas stalled it for 75 s, or for good if a partition had no leader.

| Option | Outcome |
| --- | --- |
| Hold the topic's rows, and commit them in transactions of their own | Rejected. No checkpoint can pass those rows, so the query must fail in the end anyway, and a restart would then replay the whole wait. |
| Divert the rows to a topic of Bullpen's, and forward them later | Rejected. Checkpoints would go on, but `RESUME`, `DROP`, the verifier and every reader of the committed time would need to know that backlog. |
| Let the writer abort and continue under the same ID | Rejected. Kafka omits the abort marker of a partition without a leader, and the next commit of that producer would commit the hanging rows. |
| Let the writer guess the blocked topics from its pending requests | Rejected. A request has all partitions of one broker, and after a broker's failure the writer waits before it sends any. |
| **New writers in the same generation, and the failure at the last checkpoint** | Chosen. The positions come from the position topic and the query resumes in a dataflow of its own, both as after a restart. |

The leader, not each worker, looks up which topics lack replicas, once a second while some commit takes longer than that. During an ordinary election the metadata shows none.

The failure changes the catalog *below* the tasks' position, which nothing else does. Three things would go wrong without a rule:

- Two shards could build the graph of one cut, one before and one after the failure. So the leader waits until a task has committed beyond the last cut.
- A checkpoint that was open could complete without the copies of the query's state. So it is discarded, and no task reports the new epoch while one is being committed.
- Readers would take the dataflow's committed time for that of the omitted query. So that time stands still until the failure is recorded.

**Wrong at first:** the leader waited for the fence of the old writers. That took 10 s with too few replicas, and did not end without a leader, so the query stayed `running` and no checkpoint completed.
The tasks know the outcome of every old transaction, so the fence now only starts the aborts, and `StalledWriterFencer` completes it.

One of three bundled brokers was killed, on three shared cores at 100 records/s, once for each case. The figure is the greatest age of the other query's newest row, sampled each second. It includes the election.

| the first query's topic | before | now |
| --- | --- | --- |
| `min.insync.replicas=3` | 75 s | 5.4 s |
| one replica, on that broker | until the broker returns | 5.3 s |

Not done: a topic that is slow but has its replicas is not recognized. An operator's exception still restarts the dataflow, unless it is [a limit](query-isolation.md).

## Rules in release 0.4.0

### A topic that cannot be written

A result topic that refuses a write, or lacks replicas for a second, stops only its own query:

1. The coordinator records the next **writer epoch**, with that topic. It ends the standbys.
2. Each task abandons its open transaction, and repeats it without the topic under new transactional IDs. No checkpoint completes from now on.
3. The coordinator fences the old IDs, and reads the topic's positions and the last checkpoint.
4. It records that the query has failed at that checkpoint. The shards copy its state from the checkpoint's files, and drop it from their plan.

The dataflow restarts instead if it is catching up, has no other query, or the query is being replaced, dropped or merged.

### A query that delays the others

While a step is late, a task samples which operators run, and **stops** a [costly query](../docs/query-lifecycle.md#isolation): operators that only it uses get no more rows, and one that has yielded does not continue.
The output of every stage then names the query, so each writer omits it before an incomplete result arrives, and no checkpoint completes. When all tasks report that, the coordinator
records step 4 above, and resumes the query in a dataflow of its own. The stop itself needs neither the coordinator nor a cut.
