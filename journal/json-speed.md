# JSON and 128-bit decimals

## Problem

JSON in and out should cost at most 500 ns per event more than Avro. It cost about 820 more in the second half of a preloaded run. I suspected the
decoder, but the main job writes 2.7 results of 142 bytes for each record that it reads, and most of the difference was in the output. Decimals beyond 64
bits, which the mixes' products and sums often are, went through `BigDecimal`.

## Changes

- A JSON result nearly always has 64 bytes or more, so each was moved by one byte to fit its length. JSON now reserves two bytes.
- A decimal is printed eight digits at a time and the point is inserted, without dividing by a power of ten. Wide ones use long division by 10^8.
- Wide decimals are read as two words: up to 15 bytes in Avro, and up to 18 digits on each side of the point in text.
- A predicted member with a number or a plain ASCII string bypasses the scanner. Any other value, or a problem, is read again by the general code.
- The timestamp parser keeps the last minute instead of the last date, and the formatter copies words instead of calling `arraycopy`.

## Codecs alone

These are ns per source record, as the best pass over 200,000 generated records, in two runs on a busy 32-vCPU AMD EPYC VM. The changes were
not timed one by one, but the Avro rows show wide decimals alone, and the JSON trades everything else.

| records | decoding before | after | encoding before | after |
| --- | --- | --- | --- | --- |
| trades, Avro | 73, 73 | 74, 71 | 59, 56 | 54, 54 |
| trades, JSON | 281, 266 | 189, 195 | 125, 125 | 112, 115 |
| mix 1, Avro | 97, 97 | 97, 96 | 105, 103 | 109, 103 |
| mix 1, JSON | 436, 437 | 372, 294 | 278, 270 | 280, 232 |
| mix 1 with `DECIMAL(38, 18)`, Avro | 173, 164 | 110, 107 | 122, 125 | 124, 121 |
| mix 1 with `DECIMAL(38, 18)`, JSON | 757, 722 | 323, 302 | 761, 830 | 303, 280 |

The libraries ran side by side with the decoder, once. They do less: none of them parses a timestamp, looks up a string in a dictionary or fills a column.

| decoder | trades | mix 1 |
| --- | --- | --- |
| Bullpen | 171 | 281 |
| fastjson2 2.0.66, `JSONReader` with hashed names | 263 | 391 |
| simdjson-java 0.4.0, parsing a copy of each record without visiting it | 275 | 357 |
| Jackson 2.21, streaming | 363 | 543 |

Before these changes, fastjson2 was as fast as the decoder.

## The main job

Several unverified runs shared the VM, as in [the start-up entry](start-up-cost.md). The figures are the worker's ns per event.

| code | events | Avro, whole run | JSON | Avro, second half | JSON |
| --- | --- | --- | --- | --- | --- |
| before | 30M | | 2,740 | | 2,160 |
| a107041, and [the library's lz4 alone](record-path-speed.md#the-compressor-is-removed) | 30M | 1,850 | 2,550 | 1,345 | 2,000 |
| all changes, with more load on the VM | 40M | 1,980, 1,990 | 2,700, 2,690 | 1,680, 1,620 | 2,190, 2,120 |

**The target is missed.** The last row has 710 ns more in the whole run. Its 500 in the second half flatters JSON, because the Avro runs had ended by then.
In the profiles of the middle row, JSON adds 180 ns of decoding, 175 of encoding, 170 of lz4, 75 of garbage collection and 30 in the Kafka client.

## What remains

- Every step allocates and clears its output buffers, and the collector copies those that await a commit. Reusing them would save about 100 ns, but a
  buffer's owner changes with the shuffle, so it needs reference counts. That was wrong, and [they are now reused](record-path-speed.md#reused-arrays-and-classification-in-loops).
- Dispatch on the member's type is about 40% of the decoder. Code generated for the predicted layout might save 60 ns.
