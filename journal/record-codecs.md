# Record codecs

## Problem

The main job decodes 1 record and encodes about 2.6 per event. The budgets were 35 ns to decode and 20 ns to encode
Avro, and 120 ns and 50 ns for JSON. Library decoders return an object per value, so the codecs are our own, and the
tests compare them with the libraries on valid and mutated records.

## Measurements

`FormatsBenchmark` (now in the test classes of `generator`, whose trades it uses) decodes 262,144 trades with 40,000 Zipf symbols and encodes as many
four-column rows with a key, in arrival order. Figures are thread CPU ns per row, as minimum / median of 31 rounds. The
8-core AMD EPYC was shared with several builds, and the same code varied by a factor of two between runs.

| case | run 1 | run 2 | budget |
| --- | --- | --- | --- |
| Avro decode, loop over columns with a switch | 123 / 165 | 74 / 116 | 35 |
| Avro decode, straight-line code for this schema | 99 / 109 | 59 / 69 | |
| Avro encode | 58 / 82 | 37 / 47 | 20 |
| JSON decode | 215 / 347 | 222 / 283 | 120 |
| JSON encode | 96 / 101 | 105 / 142 | 50 |

Every budget is missed by about a factor of two at best.

## Decisions

**Interpreted or generated decoder.** The straight-line variant was a throwaway copy of the decoder with the calls that
a generator would emit for the trade schema. It saved 20% of the minimum and 34 to 41% of the median. The loop is what
is built; generation per schema is worth building next. In a profile the largest single cost was elsewhere: the
dictionary lookup, with about 17% of all samples in both formats, against 8% for the loop and its switch. A lookup reads
a slot, a hash and a length from three arrays. Keeping all three in the slot has not been tried.

**Encoding a column at a time.** 128 rows get regions of their largest possible size, each column is appended to all of
them, and the finished rows are copied out. The type switch then has one outcome per loop, and the lengths that precede
the key and the value are known when they are written. No row-at-a-time or generated encoder was measured.

**No cache of encoded strings.** A cache per encoder and dictionary code could reach 300 x 40,000 entries. A short
string is instead one load from the shared dictionary, tested for escapes within the word. This was reasoned, not
measured.

**Predicting JSON members.** The decoder remembers the raw bytes between two values, such as `, "price": `. Unlike
matching the declared column order, this also serves producers with another order, spacing or case, or with extra
fields. Its own gain was not measured.

## A wrong guess

Skipping unknown JSON values recursively seemed safe with a limit of 1,000 levels. The differential test overflowed the
thread's stack within that limit, so one record could have stopped a reader. The scanner now has an explicit stack.

The encoder and the lookup of strings have since changed: see `frame-and-codec-speed.md` and `record-path-speed.md`.
