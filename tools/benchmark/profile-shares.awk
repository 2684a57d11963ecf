# Prints the percentage of a worker's CPU time in each row of the roofline in journal/earlier-measurements.md.
# The arguments are async-profiler's collapsed stacks for consecutive intervals. Only the intervals between 50% and 92% of
# all samples count, which excludes the warm-up and the closing of the last windows.

BEGIN {
    add_stage("output_lz4", "Lz4Payload|RecordFramer|LZ4_compress")
    add_stage("source_lz4", "BatchDecompressor|Lz4BlockInputStream|LZ4_decompress")
    add_stage("kafka", "^io/bullpen/kafka/|^org/apache/kafka/")
    add_stage("decoding", "RowDecoder")
    add_stage("encoding", "RowEncoder|RecordPrefixes|ResultOutput|OutputBuffers|SharedPrefixes")
    add_stage("checkpoints", "Snapshots|StateFiles|Checkpoint(Store|Collector)|HistoryCodec|GroupCodec")
    add_stage("over", "^io/bullpen/runtime/over/")
    add_stage("windows", "^io/bullpen/runtime/window/")
    add_stage("expressions", "^io/bullpen/runtime/(expression|stateless)/")
    add_stage("exchange", "^io/bullpen/exchange/|^io/netty/")
    add_stage("readers", "SourceReader|SourcePartition|RecordClassifier|RowBuffer|RowChunk|SourceScan")
    add_stage("steps", "^io/bullpen/dataflow/")
    add_stage("jit", "CompilerThre")
    add_stage("gc", "GC Thread|VM Thread")
    add_stage("other", "")
}

function add_stage(name, pattern) {
    names[++stage_count] = name
    patterns[stage_count] = pattern
}

# The innermost frame that has a stage decides, so vectors and key tables count for the operator that calls them.
function find_stage(stack,    frames, depth, frame, stage) {
    for (depth = split(stack, frames, ";"); depth > 0; depth--) {
        frame = frames[depth]
        if (!(frame in stages_by_frame)) {
            for (stage = 1; frame !~ patterns[stage]; stage++) {}
            stages_by_frame[frame] = stage
        }
        if (stages_by_frame[frame] < stage_count) return stages_by_frame[frame]
    }
    return stage_count
}

FNR == 1 { interval_starts[++interval_count] = total }

{
    samples[interval_count, find_stage($0)] += $NF
    total += $NF
    interval_ends[interval_count] = total
}

END {
    for (interval = 1; interval <= interval_count; interval++) {
        if (interval_starts[interval] < 0.5 * total || interval_ends[interval] > 0.92 * total) continue
        selected_total += interval_ends[interval] - interval_starts[interval]
        for (stage = 1; stage <= stage_count; stage++) selected[stage] += samples[interval, stage]
    }
    printf "samples=%d", selected_total
    for (stage = 1; stage <= stage_count && selected_total > 0; stage++) {
        printf " %s=%.1f", names[stage], 100 * selected[stage] / selected_total
    }
    print ""
}
