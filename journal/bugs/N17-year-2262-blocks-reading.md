# N17: A result with a timestamp in 2262 makes its query unreadable in SQL

- State: fixed
- Test: `RowEncoderTest.readsBackTimestampsOutsideTheRangeOfInput`
- Found by: a test of clients

Arithmetic and `COPY` yield any 64-bit timestamp, but the decoders of results applied the range of input, the years 1678 to 2261. They now
accept every value that the encoders write, in all formats. That also covers previews. Narrowing the writers instead would have changed
committed results, and left existing topics unreadable.

Nearby, `ValueText.parseValue` wrapped around to 2262 when it rounded down a time of 21 September 1677, such as pandas' minimum. It now refuses
that (`ValueTextTest.refusesATimestampThatRoundsBelowTheRange`).

The script passes after the fix: both queries can be read.
