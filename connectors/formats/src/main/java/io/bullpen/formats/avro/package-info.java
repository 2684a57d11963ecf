/**
 * Avro's binary encoding. {@link io.bullpen.formats.avro.AvroResolver} turns a writer schema and the selected paths into a
 * list of steps, and {@link io.bullpen.formats.DecodeRunner} runs them as generated straight-line code.
 */
package io.bullpen.formats.avro;
