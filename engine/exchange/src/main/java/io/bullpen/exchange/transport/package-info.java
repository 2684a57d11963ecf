/**
 * The TCP transport. A connection carries messages in one direction, and numbers are big-endian.
 *
 * <pre>
 * sender:    | magic: int32 | version: int32 | link ID: int64 | connection number: int64 | frames
 * frame:     | length: int32 | message |   or the ping   | -1: int32 |
 * receiver:  a pong of one byte, its protocol version, whenever bytes arrive but at a limited rate
 * </pre>
 *
 * <p>Pongs answer any bytes, not only pings, so a long message on a slow link is not mistaken for a failure.
 */
package io.bullpen.exchange.transport;
