# F23: An Avro decimal whose scale exceeds its precision is read as text

- State: fixed
- Test: `AvroInputTest.readsDecimalWhateverItsPrecision`
- Found by: the independent test of problems reported against similar systems

0.0050 at precision 2 and scale 4 was committed as 2. The Avro library drops an invalid annotation, plain bytes are read as text, and the
unscaled value 50 is the ASCII digit 2.

The scale alone determines the value, so it is now taken from the schema's properties. That also covers an absent precision, a negative or quoted
scale, and a `fixed` that is too short for its precision. Bytes with any other annotation, such as `big-decimal`, Kafka Connect's name alone, or a
`logicalType` on the field instead of its type, reject the record (`neverReadsAnnotatedBytesAsText`).

Records from before an upgrade keep their outcome, as [F22](F22-protobuf-standard-imports.md) describes. The script passes.
